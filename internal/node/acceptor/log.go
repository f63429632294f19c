package acceptor

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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

// SelectTrimPosition returns the highest position that a durable set of the home members has reached, or else the zero position.
// checkpoints has the position of each of members. Such a set is a majority, so its checkpoint is final, and a trim needs no epoch.
func SelectTrimPosition(members []placement.NodeID, checkpoints []wire.Position, isDurable func([]placement.NodeID) bool) (selected wire.Position) {
	for _, candidate := range checkpoints {
		var holders []placement.NodeID
		for index, checkpoint := range checkpoints {
			if checkpoint.LSN >= candidate.LSN {
				holders = append(holders, members[index])
			}
		}
		if candidate.LSN > selected.LSN && isDurable(holders) {
			selected = candidate
		}
	}
	return selected
}
