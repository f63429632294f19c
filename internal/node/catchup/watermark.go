package catchup

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// MaxSuccessorCount allows for the processes that end while their requests for a registration are in flight.
const MaxSuccessorCount = 4

// Watermark bounds from above what one process of a node has acknowledged. A heartbeat's position bounds it only from below.
type Watermark struct {
	// Registration is that of the process. The zero value describes no process.
	Registration placement.Registration
	// FirstVersion is the BootVersion of the earliest process since whose start the disk has provably lost nothing.
	FirstVersion uint64
	// Position has the commit log and the chunk log.
	Position wire.DiskPosition
	// Successors has the boot IDs of the latest processes that may have been registered without learning of it, and so have never voted.
	Successors [MaxSuccessorCount]uint64
}

// CodeFields implements codec.Value. The encoding is a disk format.
func (w *Watermark) CodeFields(c *codec.Codec) {
	w.CodeFormat1Fields(c)
	for index := range w.Successors {
		codec.CodeFixed64(c, &w.Successors[index])
	}
}

// CodeFormat1Fields codes the fields that version 1 of the disk format has.
func (w *Watermark) CodeFormat1Fields(c *codec.Codec) {
	w.Registration.CodeFields(c)
	codec.CodeInteger(c, &w.FirstVersion)
	w.Position[0].CodeFields(c)
	w.Position[1].CodeFields(c)
}

// NamesProcess reports whether bootID is the process of w or a successor.
func (w *Watermark) NamesProcess(bootID uint64) bool {
	return bootID != 0 && (w.Registration.BootID == bootID || slices.Contains(w.Successors[:], bootID))
}

// AddSuccessor makes w the watermark of the process that self registers, with the unregistered process bootID as a successor.
// It returns false if w does not cover that process.
func (w *Watermark) AddSuccessor(self *placement.Node, bootID uint64) bool {
	if w.describesPredecessor(self) && slices.Contains(w.Successors[:], self.BootID) {
		w.Registration = self.GetRegistration()
	}
	if !slices.Contains(w.Successors[:], bootID) {
		copy(w.Successors[1:], w.Successors[:])
		w.Successors[0] = bootID
	}
	return w.Registration.BootVersion != 0 && w.Registration == self.GetRegistration()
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
