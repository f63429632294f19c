package acceptor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// CheckSeal refuses an epoch below the one at which the log of name is sealed outside its home group.
func CheckSeal(name string, sealedEpoch, epoch uint64) error {
	if epoch < sealedEpoch {
		return fmt.Errorf("%w: epoch %d of %q; its log is sealed at epoch %d", wire.StatusStaleEpoch, epoch, name, sealedEpoch)
	}
	return nil
}

// Slot is what a member holds for one LSN of a log.
type Slot struct {
	// Trimmed is the position up to which the log is trimmed.
	Trimmed   wire.Position
	HasRecord bool
	// Epoch and Checksum are those of the record.
	Epoch, Checksum uint64
}

// CheckConflict refuses the record at position if the log of name would keep another one at its LSN.
func CheckConflict(name string, slot Slot, epoch uint64, position wire.Position) error {
	if slot.HasRecord && slot.Epoch >= epoch && slot.Checksum != position.Checksum ||
		position.LSN <= slot.Trimmed.LSN && position != slot.Trimmed {
		return fmt.Errorf("%w: LSN %d of %q under epoch %d", wire.StatusConflict, position.LSN, name, epoch)
	}
	return nil
}

// SelectTrimPosition returns the highest position that majority of the home members' checkpoints have
// reached, or the zero position if there are fewer. Such a checkpoint is final, so a trim needs no epoch.
func SelectTrimPosition(checkpoints []wire.Position, majority int) wire.Position {
	if len(checkpoints) < majority {
		return wire.Position{}
	}
	return slices.SortedFunc(slices.Values(checkpoints), func(left, right wire.Position) int { return cmp.Compare(right.LSN, left.LSN) })[majority-1]
}
