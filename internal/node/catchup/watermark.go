package catchup

import (
	"cmp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Watermark bounds from above what one process of a node has acknowledged. A heartbeat's position bounds it only from below.
type Watermark struct {
	// BootVersion is placement.Node.BootVersion of that process. The zero value describes no process.
	BootVersion uint64
	// FirstVersion is the BootVersion of the earliest process since whose start the disk has provably lost nothing.
	FirstVersion uint64
	// Position has the commit log and the chunk log.
	Position wire.DiskPosition
}

// CodeFields implements codec.Value. The encoding is a disk format.
func (w *Watermark) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &w.BootVersion)
	codec.CodeInteger(c, &w.FirstVersion)
	w.Position[0].CodeFields(c)
	w.Position[1].CodeFields(c)
}

// describesPredecessor reports whether no other process can have voted between that of w and the one that self registers.
func (w *Watermark) describesPredecessor(self *placement.Node) bool {
	return w.BootVersion != 0 && w.BootVersion == self.PreviousBootVersion
}

func (w *Watermark) isReachedBy(position wire.DiskPosition) bool {
	return !position.IsCommitLogBehind(w.Position)
}

// FindFirstVersion returns Watermark.FirstVersion for the process that self registers, whose disk is at position.
// A stored catch-up generation from that version on proves that the disk has all that the node has acknowledged in the group.
func FindFirstVersion(self *placement.Node, position wire.DiskPosition, candidates ...Watermark) uint64 {
	// Only restored monitors can name an earlier one as the predecessor.
	latest := slices.MaxFunc(candidates, func(left, right Watermark) int { return cmp.Compare(left.BootVersion, right.BootVersion) })
	if latest.describesPredecessor(self) && latest.isReachedBy(position) {
		return latest.FirstVersion
	}
	return self.BootVersion
}
