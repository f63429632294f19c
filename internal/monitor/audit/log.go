package audit

import (
	"slices"
	"sort"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type logCopy struct {
	node placement.NodeID
	*wire.LogSummary
}

// findOriginEpoch returns that of the record at lsn, or 0 if the copy has none.
func (c logCopy) findOriginEpoch(lsn uint64) uint64 {
	index := sort.Search(len(c.Ranges), func(index int) bool { return c.Ranges[index].GetEnd() > lsn })
	if index == len(c.Ranges) || c.Ranges[index].FirstLSN > lsn {
		return 0
	}
	return c.Ranges[index].OriginEpoch
}

// logCopies are the members' parts of one log. A member that has trimmed a record or a chunk counts as a copy of it.
type logCopies []logCopy

// findFewestCopies returns the lowest countCopies of any record or chunk for which the group answers, and the nodes
// that have those copies. It ignores a chunk on fewer than commitCopyCount nodes, which no record can index.
func (l logCopies) findFewestCopies(
	required logRequirement, moved logCopies, commitCopyCount int, countCopies func([]placement.NodeID) int,
) (count int, nodes []placement.NodeID) {
	count = placement.ReplicaCount
	var holders []placement.NodeID
	checkRecord := func(lsn uint64) {
		// A member of a group of three can have a record without its chunks, and after a trim on the others nothing lists those.
		holders = l.appendTrimmedNodes(holders[:0], lsn)
		if needsCheckpoint := len(holders) > 0 && required.isHome && commitCopyCount < placement.ReplicaCount; !needsCheckpoint {
			holders = l.appendRecordHolders(holders[:0], lsn)
		}
		if countCopies(holders) < count && l.isRequired(lsn, required, moved) {
			count, nodes = countCopies(holders), slices.Clone(holders)
		}
	}
	// The number of copies can fall only where one member's records start or end.
	checkRecord(1)
	checkRecord(required.movedTrimLSN + 1)
	for _, log := range slices.Concat(l, moved) {
		checkRecord(log.TrimLSN + 1)
		for _, records := range log.Ranges {
			checkRecord(records.FirstLSN)
			checkRecord(records.GetEnd())
		}
	}
	for _, chunk := range l.listChunks() {
		holders = l.appendTrimmedNodes(chunk.intactNodes, chunk.lsn)
		if len(holders)+chunk.corruptCount >= commitCopyCount && countCopies(holders) < count && l.isRequired(chunk.lsn, required, moved) {
			count, nodes = countCopies(holders), holders
		}
	}
	return count, nodes
}

// isRequired reports whether the group of l answers for lsn. moved holds the parts of the log outside its home group.
func (l logCopies) isRequired(lsn uint64, required logRequirement, moved logCopies) bool {
	hasRecord := func(log logCopy) bool { return log.findOriginEpoch(lsn) != 0 }
	switch {
	case lsn > required.lsn:
		return false
	case lsn <= required.movedTrimLSN:
		return required.isHome
	case required.isHome:
		return !slices.ContainsFunc(moved, func(log logCopy) bool { return log.TrimLSN >= lsn || hasRecord(log) })
	}
	return slices.ContainsFunc(l, hasRecord)
}

func (l logCopies) appendTrimmedNodes(nodes []placement.NodeID, lsn uint64) []placement.NodeID {
	for _, log := range l {
		if log.TrimLSN >= lsn {
			nodes = append(nodes, log.node)
		}
	}
	return nodes
}

// appendRecordHolders selects the most frequent of the records at lsn. The others were never committed.
func (l logCopies) appendRecordHolders(nodes []placement.NodeID, lsn uint64) []placement.NodeID {
	epochs := make([]uint64, 0, placement.MaxMemberCount)
	for _, log := range l {
		epochs = append(epochs, log.findOriginEpoch(lsn))
	}
	nodes = l.appendTrimmedNodes(nodes, lsn)
	trimmedCount, candidates := len(nodes), make([]placement.NodeID, 0, placement.MaxMemberCount)
	for _, epoch := range epochs {
		candidates = candidates[:0]
		for index, other := range epochs {
			if other == epoch && epoch != 0 {
				candidates = append(candidates, l[index].node)
			}
		}
		if trimmedCount+len(candidates) > len(nodes) {
			nodes = append(nodes[:trimmedCount], candidates...)
		}
	}
	return nodes
}

type chunkCopies struct {
	lsn          uint64
	intactNodes  []placement.NodeID
	corruptCount int
}

func (l logCopies) listChunks() (chunks []*chunkCopies) {
	chunksByID := map[wire.ChunkID]*chunkCopies{}
	for _, log := range l {
		for index, id := range slices.Concat(log.IntactChunks, log.CorruptChunks) {
			chunk := chunksByID[id]
			if chunk == nil {
				chunk = &chunkCopies{lsn: id.LSN}
				chunksByID[id], chunks = chunk, append(chunks, chunk)
			}
			if index < len(log.IntactChunks) {
				chunk.intactNodes = append(chunk.intactNodes, log.node)
			} else {
				chunk.corruptCount++
			}
		}
	}
	return chunks
}
