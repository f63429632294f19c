package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func getRecoveryDirectory(id uint64) string { return fmt.Sprintf("recovery-%016x", id) }

// storeRecoveryID uses the name of a directory, which damaged content cannot erase.
func (n *Node) storeRecoveryID(id uint64) error {
	return errors.Join(n.options.FileSystem.CreateDirectory(getRecoveryDirectory(id)), n.options.FileSystem.SyncDirectory("."))
}

// checkRecoveryID wraps ErrLostHistory if the last recovery in history has not surveyed the disk, unless that is empty.
func (n *Node) checkRecoveryID(history *placement.History) error {
	for _, timeline := range slices.Backward(history.Timelines) {
		if !timeline.IsRecovery {
			continue
		}
		names, err := n.options.FileSystem.ListDirectory(".")
		if err != nil || slices.Contains(names, getRecoveryDirectory(timeline.ID)) {
			return err
		}
		if !slices.Contains(names, shardDirectory) {
			return n.storeRecoveryID(timeline.ID)
		}
		return fmt.Errorf("%w: it has missed a `picket node abandon` or `accept-old-disk`; start %s on the disk that it had then, or on an empty directory",
			ErrLostHistory, n.options.ID.GetName())
	}
	return nil
}
