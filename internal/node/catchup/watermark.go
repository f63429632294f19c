package catchup

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Watermark bounds from above what one process of a node has acknowledged. A heartbeat's position bounds it only from below.
type Watermark struct {
	// Registration is that of the process. The zero value describes no process.
	Registration placement.Registration
	// FirstVersion is the BootVersion of the earliest process since whose start the disk has provably lost nothing.
	FirstVersion uint64
	// Position has the commit log and the chunk log.
	Position wire.DiskPosition
}

// CodeFields implements codec.Value. The encoding is a disk format.
func (w *Watermark) CodeFields(c *codec.Codec) {
	w.Registration.CodeFields(c)
	codec.CodeInteger(c, &w.FirstVersion)
	w.Position[0].CodeFields(c)
	w.Position[1].CodeFields(c)
}

// describesPredecessor reports whether no other process can have voted between that of w and the one that self registers.
func (w *Watermark) describesPredecessor(self *placement.Node) bool {
	return w.Registration.BootVersion != 0 && w.Registration == self.Predecessor
}

func (w *Watermark) isReachedBy(position wire.DiskPosition) bool {
	return !position.IsCommitLogBehind(w.Position)
}

// FindFirstVersion returns Watermark.FirstVersion for the process that self registers, whose disk is at position.
// A stored catch-up generation from that version on proves that the disk has all that the node has acknowledged in the group.
// storedGeneration is the highest one on the disk. Only restored monitors assign a version that does not exceed it.
func FindFirstVersion(self *placement.Node, position wire.DiskPosition, storedGeneration uint64, candidates ...Watermark) uint64 {
	for _, candidate := range candidates {
		if candidate.describesPredecessor(self) && candidate.isReachedBy(position) {
			return candidate.FirstVersion
		}
	}
	return max(self.BootVersion, storedGeneration+1)
}
