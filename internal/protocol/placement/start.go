package placement

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Start is the position of a node's commit log when map version BootVersion registered a process. That process votes in
// an incarnation from MinIncarnation on, so the disk has lost every position between the two.
// Incarnation is 0 for a disk that is known to be old or empty. That one skips nothing, because it catches up from current disks.
type Start struct {
	BootVersion      uint64
	Incarnation, End uint64
	MinIncarnation   uint64
	// IsRetained says that the start may be the first after a restore of the monitors, and that some node has not reported since.
	IsRetained bool
}

// CodeFields implements codec.Value.
func (s *Start) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &s.BootVersion)
	codec.CodeInteger(c, &s.Incarnation)
	codec.CodeInteger(c, &s.End)
	codec.CodeInteger(c, &s.MinIncarnation)
	codec.CodeBool(c, &s.IsRetained)
}

// SkipsPosition reports whether the position is after s, and before every incarnation that the process of s can begin.
func (s Start) SkipsPosition(incarnation, end uint64) bool {
	return s.Incarnation != 0 && (incarnation == s.Incarnation && end > s.End || incarnation > s.Incarnation && incarnation < s.MinIncarnation)
}

// RecentStartCount is the number of a node's latest starts that a StartHistory has even without IsRetained.
const RecentStartCount = 8

// StartHistory has a node's latest starts and its retained ones, newest first. Unused elements are zero.
type StartHistory [2 * RecentStartCount]Start

// CodeFields implements codec.Value.
func (h *StartHistory) CodeFields(c *codec.Codec) {
	starts := slices.DeleteFunc(slices.Clone(h[:]), func(start Start) bool { return start.BootVersion == 0 })
	if codec.CodeValues(c, &starts); c.IsDecoding() {
		*h = StartHistory{}
		copy(h[:], starts)
	}
}

// AddStart returns h with start, and without the starts that have its position or that its position disproves.
// If too many are retained, it keeps the oldest and the newest of those.
func (h StartHistory) AddStart(start Start) StartHistory {
	starts := []Start{start}
	for _, earlier := range h {
		switch {
		case earlier.BootVersion == 0 || earlier.SkipsPosition(start.Incarnation, start.End):
		case earlier.Incarnation == start.Incarnation && earlier.End == start.End:
			starts[0].IsRetained = starts[0].IsRetained || earlier.IsRetained
		case len(starts) < RecentStartCount || earlier.IsRetained:
			starts = append(starts, earlier)
		}
	}
	if middleIndex := (RecentStartCount + len(h)) / 2; len(starts) > len(h) {
		starts = slices.Delete(starts, middleIndex, middleIndex+1)
	}
	var next StartHistory
	copy(next[:], starts)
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
