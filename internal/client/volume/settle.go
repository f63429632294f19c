package volume

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SettleCommit fixes, forever, the outcome of the commit that has failed with quorum.ErrUnknownOutcome. The volume then has
// exactly the stored content, and works again. It rolls back the open transaction. Without such a commit it does nothing.
func (v *Volume) SettleCommit() (isStored bool, err error) {
	if err := v.checkOpen(); err != nil || !v.committer.hasUnknownOutcome {
		return false, err
	}
	if _, isIntent := v.state.getHead(); isIntent {
		return false, fmt.Errorf("%w: %q: only an open settles the record after the intent of a bulk load", quorum.ErrFailed, v.name)
	}
	v.AbortTransaction()
	err = v.session.SettleCommit(v.ctx, func(record wire.Record) error {
		isStored = true
		return v.committer.installSettledRecord(record)
	})
	if err != nil {
		// This error can replace that of the commit, if SQLite's rollback is delayed.
		return false, fmt.Errorf("the outcome of the last commit to database %q is unknown, and settling it has failed: %w", v.name, err)
	}
	v.committer.hasUnknownOutcome = false
	v.manager.logger.Warn("the outcome of a failed commit is settled", "database", v.name, "is_stored", isStored)
	return isStored, nil
}

// installSettledRecord is installRecord for a transaction whose blocks are gone.
func (c *committer) installSettledRecord(record wire.Record) error {
	content, err := decodePayload(record.Payload, c.layout, nil)
	if err != nil {
		return err
	}
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	if err := c.checkOpen(); err != nil {
		return err
	}
	if content.chunks != nil {
		c.state.dropCacheLocked()
	}
	for _, changed := range content.changes {
		c.state.cache.Remove(c.state.getKey(changed.Index))
	}
	c.checkpointer.notifyRecordLocked(c.state.addRecordLocked(record.Position, content))
	return nil
}
