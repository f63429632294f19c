package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// minDiskSizeDivisor is the largest ratio of the expected size of a node's file system to that of an empty replacement.
const minDiskSizeDivisor = 4

// ErrSmallDisk is the fatal error of a registered node whose empty data directory is on a far smaller file system than before.
var ErrSmallDisk = errors.New("the data directory is probably not mounted")

// checkDiskSize keeps a node from rebuilding its data onto the file system below a missing mount. self may be nil.
// It precedes the registration, which records the new size.
func (n *Node) checkDiskSize(self *placement.Node) error {
	if self == nil || !self.IsInitialized || n.isTrial || n.disk.HasStoredCatchUp() {
		return nil
	}
	expectedSize := cmp.Or(n.options.ExpectedDiskSize, self.GetDiskSize(n.options.Weight))
	capacity, _, err := n.options.FileSystem.GetSpace()
	if err != nil || capacity >= expectedSize/minDiskSizeDivisor {
		return err
	}
	const gibibyte = 1 << 30
	return fmt.Errorf("%w: it is empty, and its file system has %.1f GiB, expected about the %.1f GiB that %s had; "+
		"mount the disk, or set disk_size_gib to %.2f in the node's configuration if this smaller disk replaces it",
		ErrSmallDisk, float64(capacity)/gibibyte, float64(expectedSize)/gibibyte, self.ID.GetName(), float64(capacity)/gibibyte)
}
