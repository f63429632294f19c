package volume

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// FindOwner is that of the manager's client.
func (m *Manager) FindOwner(ctx context.Context, name string) (*quorum.LockedError, error) {
	return m.client.FindOwner(ctx, name)
}

// HandOver releases the lease to an open that has requested it, and calls beforeRelease first. It reports whether that has ended the ownership,
// and then closes v. The memtable stays in the commit log, so the time does not depend on a checkpoint. No commit may be running.
func (v *Volume) HandOver(ctx context.Context, beforeRelease func()) bool {
	owner, isOwner := v.session.(quorumSession)
	if !isOwner {
		return false
	}
	if err := owner.AcceptHandover(ctx); err != nil {
		v.manager.logger.Debug("cannot accept a handover", "database", v.name, "error", err)
		return false
	}
	if beforeRelease(); !owner.HandOver(ctx) {
		return false
	}
	v.cancel()
	_ = v.Close(ctx) // It reports the canceled checkpoint.
	return true
}
