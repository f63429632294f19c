package sqlitevfs

import (
	"errors"
	"sync"
)

// errBusy reports a lock that another connection of this process holds.
var errBusy = errors.New("the lock is held by another connection")

type lockLevel int

// fileLocks implements SQLite's five lock levels among the connections to one database.
type fileLocks struct {
	mutex       sync.Mutex
	readerCount int       // Connections at lockShared or above.
	writerLevel lockLevel // The level of the one connection above lockShared, or lockNone.
}

// raiseLevel returns the level that a connection at current holds after requesting
// requested. A failed request for lockExclusive can leave it at lockPending.
func (l *fileLocks) raiseLevel(current, requested lockLevel) (lockLevel, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case requested <= current:
		return current, nil
	case requested == lockShared:
		if l.writerLevel >= lockPending {
			return current, errBusy
		}
		l.readerCount++
		return lockShared, nil
	case current == lockShared && l.writerLevel != lockNone:
		return current, errBusy
	case requested == lockExclusive && l.readerCount > 1:
		if current == lockShared {
			return current, errBusy
		}
		l.writerLevel = lockPending
		return lockPending, errBusy
	default:
		l.writerLevel = requested
		return requested, nil
	}
}

// lowerLevel moves a connection from current to requested, which is lockShared or lockNone.
func (l *fileLocks) lowerLevel(current, requested lockLevel) lockLevel {
	if current <= requested {
		return current
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current > lockShared {
		l.writerLevel = lockNone
	}
	if requested == lockNone {
		l.readerCount--
	}
	return requested
}

func (l *fileLocks) isReserved() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writerLevel != lockNone
}
