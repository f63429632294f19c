package volume

import (
	"bytes"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// replicaBlock is a replica's copy of a block. It has the content of some LSN in [minLSN, maxLSN].
type replicaBlock struct {
	content        []byte
	checksum       uint64
	minLSN, maxLSN uint64
}

// countChangesAfter returns the number of changes of h above lsn.
func (h history) countChangesAfter(lsn uint64) int {
	if index := slices.IndexFunc(h, func(c *change) bool { return c.lsn <= lsn }); index >= 0 {
		return index
	}
	return len(h)
}

// findCandidates reports for each count from minCount on whether stored can be the content that lacks the newest count changes.
// It then has that checksum, and every byte that the older changes have determined.
func (h history) findCandidates(stored replicaBlock, minCount int) []bool {
	isCandidate := make([]bool, len(h)+1)
	isCandidate[len(h)] = true
	// A byte is determined where both have the same value.
	zeros, ones := make([]byte, blockSize), bytes.Repeat([]byte{0xff}, blockSize)
	for count := len(h) - 1; count >= minCount; count-- {
		h[count].Apply(zeros)
		h[count].Apply(ones)
		isCandidate[count] = h[count].Checksum == stored.checksum
		for offset := 0; isCandidate[count] && offset < blockSize; offset++ {
			isCandidate[count] = zeros[offset] != ones[offset] || zeros[offset] == stored.content[offset]
		}
	}
	return isCandidate
}

// buildBlock stores the content after h in result, and reports whether that is certain and has the expected checksum.
//
// A copy must be applied exactly once. The replica's versions tell which changes stored has. During a batch they leave a choice,
// in which a checksum only excludes a candidate: the others must all give the same bytes.
func (h history) buildBlock(result []byte, stored replicaBlock, checksumSeed uint64) bool {
	applyNewest := func(content []byte, count int) bool {
		copy(content, stored.content)
		h[:count].applyChanges(content)
		return delta.ComputeChecksum(checksumSeed, h[0].Index, content) == h[0].Checksum
	}
	if h.isComplete() || !h.hasCopies() {
		return applyNewest(result, len(h))
	}
	minCount, count := h.countChangesAfter(stored.maxLSN), h.countChangesAfter(stored.minLSN)
	if count == minCount {
		return applyNewest(result, count)
	}
	isCandidate := h.findCandidates(stored, minCount)
	for count >= minCount && (!isCandidate[count] || !applyNewest(result, count)) {
		count--
	}
	if count <= minCount {
		return count == minCount
	}
	// A later candidate needs no replay if the first one passes through the stored content there.
	replayed, other := bytes.Clone(stored.content), make([]byte, blockSize)
	for count--; count >= minCount; count-- {
		h[count].Apply(replayed)
		if isCandidate[count] && !bytes.Equal(replayed, stored.content) && applyNewest(other, count) && !bytes.Equal(other, result) {
			return false
		}
	}
	return true
}
