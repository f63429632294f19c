package logstore

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// PinChunks keeps the chunks of lsn readable for timeout, also if a checkpoint passes them. A pin does not survive a restart,
// and is not renewed while its space is needed.
func (d *Database) PinChunks(lsn uint64, timeout time.Duration) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	needsSpace := lsn <= d.checkpoint.LSN && (d.store.chunkLog.IsDiskFull() || d.store.commitLog.IsDiskFull())
	if timer := d.chunkPins[lsn]; timer != nil && !needsSpace && timer.Stop() {
		timer.Reset(timeout)
		return nil
	} else if timer != nil || lsn <= d.checkpoint.LSN {
		return fmt.Errorf("%w: the chunks of LSN %d of database %q are freed", wire.StatusPinLost, lsn, d.name)
	}
	for id := range d.chunks {
		if id.LSN != lsn {
			continue
		}
		if d.chunkPins == nil {
			d.chunkPins = map[uint64]*time.Timer{}
		}
		d.chunkPins[lsn] = time.AfterFunc(timeout, func() { d.unpinChunks(lsn) })
		break
	}
	return nil
}

func (d *Database) unpinChunks(lsn uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.chunkPins, lsn)
	d.store.commitLog.AddWaiter(d.sequence, d.trimChunksLocked(d.checkpoint.LSN))
}
