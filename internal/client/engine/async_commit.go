package engine

import (
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// IsCommit reports whether c usually commits a transaction, and so gains from Call.Coroutine.
func (c Call) IsCommit() bool {
	return c.Operation == engineabi.OpCommit || c.Operation == engineabi.OpConfirmCommit || c.Operation == engineabi.OpConfirmWALCommit ||
		c.Operation == engineabi.OpWriteWAL && c.Frame.CommitPageCount > 0
}

// offerCoroutineLocked lets a poller run the part of the call that follows the commit of transaction, unless that
// part can block: by reading the schema, or by closing a spill file. The caller holds commitMutex.
func (f *file) offerCoroutineLocked(transaction *volume.Transaction) {
	if d := f.database; !d.tracksSchema.Load() && !d.versions.HasSpillFile() {
		transaction.SetCoroutine(f.caller)
	}
}
