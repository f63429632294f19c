package acceptor

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// CheckConfirmation returns nil if a member that is at memberEpoch holds the record of request, and would accept it now.
// A copy alone proves nothing, because a catch-up also copies the records that a takeover discards.
func CheckConfirmation(memberEpoch uint64, slot Slot, request *wire.ConfirmRecord) error {
	switch {
	case slot.Trimmed == request.Position:
		return nil
	case !slot.HasRecord && slot.Trimmed.LSN < request.Position.LSN:
		return wire.StatusNotFound
	case !slot.HasRecord || slot.Epoch != request.Epoch || slot.Checksum != request.Position.Checksum:
		return fmt.Errorf("%w: LSN %d of %q is trimmed or has another entry", wire.StatusStaleEpoch, request.Position.LSN, request.Name)
	}
	return CheckSeal(request.Name, memberEpoch, request.Epoch)
}
