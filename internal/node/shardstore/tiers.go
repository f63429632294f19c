package shardstore

import "slices"

// A fold for lack of memory adds a run to the newer run file. How many earlier runs it merges depends on the shard's reads:
// each run costs a read of its blocks one more page, and each merge writes its deltas again. Clients read a shard from one
// replica, so the other two merge lazily. journal/compaction-cost.md compares the policies.
const (
	// A lazy fold merges at least minTierRunCount runs, its own included, whose oldest the others outweigh tierSizeRatio times.
	minTierRunCount = 8
	tierSizeRatio   = 5
	// maxNewerRunCount bounds the pages that one block needs after a failover.
	maxNewerRunCount = 16
	// newerRunsDivisor is the least ratio of a shard to the runs that follow its oldest one.
	newerRunsDivisor = 8
	// reusedFileDivisor is the least ratio of a shard to its run files, if those have gaps.
	reusedFileDivisor = 3
	// ownFileRunSize is the size from which a run that replaces a whole file gets a new one. That costs little beside the merge, and leaves no gap.
	ownFileRunSize = 4 << 20
	// writeBackCost is the bytes that a merge copies in about the time of a small write-back with its flush.
	writeBackCost = 256 << 10
	// readCheckInterval is the number of a shard's reads between two calls of needsMergeForReads.
	readCheckInterval = 256
)

// countRead records a client's read, and requests a merge if the reads have paid for one.
func (s *Store) countRead(shard *shard) {
	if shard.readCount.Add(1)%readCheckInterval == 0 && shard.needsMergeForReads() {
		s.hasManyRuns.Store(true)
		s.requestFolds()
	}
}

// isMergeCheaperThanReads compares a merge of size bytes with one more page for each read since the latest fold.
func (h *shard) isMergeCheaperThanReads(size int64) bool {
	return h.readCount.Load()*runPageSize >= size
}

// needsMergeForReads reports whether a lazily merged shard now serves reads, as after a failover.
func (h *shard) needsMergeForReads() bool {
	runs := h.runIndexes[newerLevel].Load().listRuns()
	return len(runs) > levelCount && h.readCount.Load() >= readCheckInterval && h.isMergeCheaperThanReads(getStoredRunsSize(runs))
}

// planTieredFold is planFold for a shard whose newer run file is absent, or else is file and may be written.
func planTieredFold(state *header, file *runFileIndex, runs []*run, extent slot, isLazy bool) foldPlan {
	// The base is the oldest run. A small one stays in the newer file, so that no merge creates a file.
	stored, baseCount, baseSize := file.listRuns(), 0, state.RunFiles[olderLevel].Size
	if baseSize == 0 && len(stored) > 0 {
		baseCount, baseSize = 1, stored[0].getSize()
	}
	addedSize, shardSize := estimateRunSize(runs, extent), int64(extent)*blockSize
	dueSize := max(int64(getMergeCost(float64(addedSize), float64(baseSize+writeBackCost))), baseSize/maxLevelRatio)
	plan := foldPlan{firstLevel: newerLevel, writesRunFile: true, keptRunCount: baseCount}
	if isLazy {
		dueSize = baseSize + minTierRunCount*writeBackCost/2
		plan.keptRunCount += countKeptRuns(stored[baseCount:], addedSize)
	}
	if getStoredRunsSize(stored[baseCount:])+addedSize >= min(dueSize, shardSize/newerRunsDivisor) {
		plan.firstLevel, plan.keptRunCount, plan.maxRunSize = olderLevel, 0, state.RunFiles[olderLevel].Size
	}
	plan.maxRunSize += alignToPage(addedSize + addedSize/16)
	for _, merged := range stored[plan.keptRunCount:] {
		plan.maxRunSize += merged.IndexEnd - merged.offset
	}
	offset, _ := file.findGap(plan.maxRunSize)
	filesSize := offset + plan.maxRunSize
	if plan.firstLevel == newerLevel {
		filesSize += state.RunFiles[olderLevel].Size
	}
	if plan.keptRunCount == 0 && plan.maxRunSize >= ownFileRunSize || filesSize > shardSize/reusedFileDivisor {
		return foldPlan{firstLevel: plan.firstLevel, writesRunFile: true}
	}
	plan.reusedFile, plan.writesNewerFile = file, true
	return plan
}

// countKeptRuns returns the number of the oldest runs that a lazy fold of addedSize bytes does not merge.
func countKeptRuns(runs []*runIndex, addedSize int64) int {
	keptCount, laterSize := len(runs), addedSize
	for position, stored := range slices.Backward(runs) {
		size := stored.getSize()
		if len(runs)-position+1 >= minTierRunCount && laterSize >= tierSizeRatio*size {
			keptCount = position
		}
		laterSize += size
	}
	// The base and the new run count too.
	if keptCount+2 > maxNewerRunCount {
		return keptCount + 1 - minTierRunCount
	}
	return keptCount
}

// estimateRunSize returns about the size of runs as a stored run of a shard with extent slots, if no block has two deltas.
func estimateRunSize(runs []*run, extent slot) (size int64) {
	const maxStampSize, maxWindowIndexSize, maxFixedSize = 7, 56, 512
	deltaCount := 0
	for _, r := range runs {
		size, deltaCount = size+int64(len(r.deltas)), deltaCount+len(r.index)
	}
	return size + int64(deltaCount*maxStampSize+min(deltaCount, int(extent/windowSize)+1)*maxWindowIndexSize+maxFixedSize)
}
