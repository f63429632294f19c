package wal

// Position is the durable end of a log.
type Position struct {
	// Incarnation is the latest argument of BeginIncarnation. It is 0, and End too, before the first call.
	Incarnation uint64
	End         uint64
}

// GetPosition returns a position that no later call returns less than, unless the disk loses flushed writes.
//
// From Open until BeginIncarnation it stays where the previous incarnation ended, also across restarts.
// So appends cannot make an old copy of the log look current before the caller has compared its position.
func (l *Log) GetPosition() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return completePosition(l.position, l.durableEnd)
}

// completePosition returns position with end as its End if its incarnation has not ended.
func completePosition(position Position, end uint64) Position {
	if position.Incarnation != 0 && position.End == 0 {
		position.End = end
	}
	return position
}

// BeginIncarnation durably makes the position follow the flushes. incarnation must exceed that of GetPosition.
func (l *Log) BeginIncarnation(incarnation uint64) error {
	return l.runInMaintenance(func() error { return l.stopMaintenance(l.saveIncarnation(incarnation)) })
}

func (l *Log) saveIncarnation(incarnation uint64) error {
	l.manifestPosition = Position{Incarnation: incarnation}
	if err := l.saveManifest(nil); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.position = l.manifestPosition
	l.updateMirrorLocked()
	return nil
}

// AddFlushWaiter notifies waiter when the next flush ends, or the log stops. It does nothing if the log has stopped.
func (l *Log) AddFlushWaiter(waiter Waiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.flushing != nil {
		l.flushing.waiters = append(l.flushing.waiters, waiter)
	} else if l.err == nil {
		l.pending.waiters = append(l.pending.waiters, waiter)
	}
}
