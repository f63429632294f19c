package placement

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Start is the position of a node's commit log when map version BootVersion registered a process. That process votes in
// an incarnation from MinIncarnation on, so the disk has lost every position between the two.
type Start struct {
	BootVersion      uint64
	Incarnation, End uint64
	MinIncarnation   uint64
}

// CodeFields implements codec.Value.
func (s *Start) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &s.BootVersion)
	codec.CodeInteger(c, &s.Incarnation)
	codec.CodeInteger(c, &s.End)
	codec.CodeInteger(c, &s.MinIncarnation)
}

// SkipsPosition reports whether the position is after s, and before every incarnation that the process of s can begin.
func (s Start) SkipsPosition(incarnation, end uint64) bool {
	return s.BootVersion != 0 && (incarnation == s.Incarnation && end > s.End || incarnation > s.Incarnation && incarnation < s.MinIncarnation)
}

// StartHistory has a node's latest starts, newest first. Unused elements are zero.
type StartHistory [8]Start

// CodeFields implements codec.Value.
func (h *StartHistory) CodeFields(c *codec.Codec) {
	starts := slices.DeleteFunc(slices.Clone(h[:]), func(start Start) bool { return start.BootVersion == 0 })
	if codec.CodeValues(c, &starts); c.IsDecoding() {
		*h = StartHistory{}
		copy(h[:], starts)
	}
}

// AddStart returns h with start, and without the starts that have its position or that its position disproves.
func (h StartHistory) AddStart(start Start) StartHistory {
	next := StartHistory{start}
	copy(next[1:], slices.DeleteFunc(h[:], func(earlier Start) bool {
		return earlier.Incarnation == start.Incarnation && earlier.End == start.End || earlier.SkipsPosition(start.Incarnation, start.End)
	}))
	return next
}

// ListMinMapVersions returns, indexed like m.Nodes, the latest version from which ReplicaCount members of one of the node's groups have
// been registered after the node, or 0. A process with an earlier map may have missed a restore of those members, and their later commits.
func (m *Map) ListMinMapVersions() []uint64 {
	minVersions := make([]uint64, len(m.Nodes))
	var bootVersions []uint64
	for _, group := range m.Groups {
		bootVersions = bootVersions[:0]
		for _, member := range group.Members {
			bootVersions = append(bootVersions, m.GetNode(member.Node).BootVersion)
		}
		slices.Sort(bootVersions)
		version := bootVersions[max(len(bootVersions)-ReplicaCount, 0)]
		for _, member := range group.Members {
			if version > m.GetNode(member.Node).BootVersion {
				minVersions[member.Node-1] = max(minVersions[member.Node-1], version)
			}
		}
	}
	return minVersions
}
