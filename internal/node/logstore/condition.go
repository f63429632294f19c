package logstore

import (
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
)

// payloadCondition is what the reads of a record or a chunk have found.
type payloadCondition struct {
	// isLost says that the payload counts as no copy, and that a peer's replaces it.
	isLost bool
	// isUnreadable says that isLost rests only on a failed read. The entry may be intact, so later reads try it, and a compaction waits for it.
	isUnreadable bool
}

func (c *payloadCondition) isCorrupt() bool { return c.isLost && !c.isUnreadable }

// noteRead takes the result of a read, and reports whether the payload has become lost.
func (c *payloadCondition) noteRead(err error) (isNewLoss bool) {
	wasLost := c.isLost
	switch {
	case c.isCorrupt():
	case err == nil:
		*c = payloadCondition{}
	case errors.Is(err, wal.ErrCorrupt), errors.Is(err, wal.ErrUnreadable):
		*c = payloadCondition{isLost: true, isUnreadable: errors.Is(err, wal.ErrUnreadable)}
	}
	return c.isLost && !wasLost
}

// HasUnreadablePayload reports whether a record or a chunk needs a peer's copy before a compaction can pass it.
func (d *Database) HasUnreadablePayload() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, chunk := range d.chunks {
		if chunk.isUnreadable {
			return true
		}
	}
	return slices.ContainsFunc(d.records, func(record indexedRecord) bool { return record.isUnreadable })
}
