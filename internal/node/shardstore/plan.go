package shardstore

import "math"

// FoldMode selects where folds put small deltas. journal/run-files.md compares the modes.
type FoldMode int

const (
	// FoldByCost starts to use run files for a shard when that costs less than block writes.
	FoldByCost FoldMode = iota
	// FoldInPlace writes every delta to the shard file, as every mode does on a full disk.
	// It needs no space, and several times the I/O. Tests and benchmarks set it.
	FoldInPlace
	// FoldToRunFiles uses run files even for shards that are too small to gain from them. Tests set it.
	FoldToRunFiles
	// FoldEagerly is FoldByCost that merges as if every shard served reads. It saves the further pages that reads need just after
	// a failover. It is off because it writes each delta twice as often. Benchmarks set it; see journal/compaction-cost.md.
	FoldEagerly
	// foldAllRunFiles is FoldToRunFiles that always replaces both run files, with foldPlan.writesWholeWindows.
	foldAllRunFiles
)

const (
	// blockWriteCost and runFileCost are the bytes that a merge copies in about the time of
	// one scattered block's read and write, and of the creation and removal of a file.
	blockWriteCost = 16 << 10
	runFileCost    = 256 << 10
	// largeDeltaSize is the size from which one block write costs less than the merges that would copy the delta.
	largeDeltaSize = blockSize / 2
	// olderRunShare is the mean size of an older run file in the steady state, relative to its shard.
	olderRunShare = 0.1
	// maxLevelRatio keeps one unusually small fold from rewriting a large older run file.
	maxLevelRatio = 64
)

// foldPlan says what a fold does with a shard's run files.
type foldPlan struct {
	// firstLevel is the oldest level whose file the fold replaces, or levelCount for none.
	firstLevel int
	// writesRunFile permits a new run. Otherwise all deltas go to the shard file.
	writesRunFile bool
	// writesNewerFile puts that run at newerLevel instead of firstLevel.
	writesNewerFile bool
	// reusedFile, unless it is nil, is the newer run file, which stays. The fold replaces all but its first keptRunCount
	// runs by one of at most maxRunSize bytes.
	reusedFile   *runFileIndex
	keptRunCount int
	maxRunSize   int64
	// writesWholeWindows keeps the deltas of a window together, in the shard file if one of them is due.
	writesWholeWindows bool
	// servesReads makes the merge use the read cache for its inputs, and put its run there.
	servesReads bool
	// isAppend says that the shard may have blocks beyond the written ones, whose table entries must stay.
	isAppend bool
	// isCopy says that the appended blocks come from another node.
	isCopy bool
}

func (p *foldPlan) getOutputLevel() int {
	if p.writesNewerFile {
		return newerLevel
	}
	return p.firstLevel
}

// listKeptRuns returns the stored runs of file that the fold does not merge. They precede all others.
func (p *foldPlan) listKeptRuns(file *shardFile) (runs []*runIndex) {
	for _, opened := range file.runFiles[:p.firstLevel] {
		runs = append(runs, opened.index.listRuns()...)
	}
	return append(runs, p.reusedFile.listRuns()[:p.keptRunCount]...)
}

// selectPlan chooses the plan for a fold of runs into the shard, which has state and extent. The caller holds fileLock.
func (h *shard) selectPlan(mode FoldMode, state *header, runs []*run, extent slot, isIncremental bool) foldPlan {
	plan, needsMerge := planFold(mode, state, runs, extent), h.needsMergeForReads()
	newer := state.RunFiles[newerLevel]
	if needsMerge && plan.firstLevel == levelCount && newer.ID != 0 {
		plan = foldPlan{firstLevel: newerLevel, writesRunFile: true}
	}
	servesReads := needsMerge || h.isMergeCheaperThanReads(estimateRunSize(runs, extent))
	isLazy := !servesReads && mode != FoldEagerly
	switch {
	case !plan.writesRunFile || mode == foldAllRunFiles || state.RunFiles.getEnd() > extent:
	case state.Image != nil && state.FoldedVersion == 0:
		plan.firstLevel = newerLevel // A snapshot never folds again, so its older run file can stay shared.
	case !isIncremental:
	case newer.ID == 0:
		plan = planTieredFold(state, nil, runs, extent, isLazy)
	case h.reusableRunFile != nil && h.reusableRunFile.reference == newer:
		plan = planTieredFold(state, h.reusableRunFile, runs, extent, isLazy)
	}
	plan.servesReads = servesReads
	return plan
}

// planFold returns a plan that writes no existing run file.
func planFold(mode FoldMode, state *header, runs []*run, extent slot) foldPlan {
	var addedSize float64
	for _, r := range runs {
		addedSize += float64(len(r.deltas))
	}
	files := &state.RunFiles
	olderSize, newerSize := float64(files[olderLevel].Size), float64(files[newerLevel].Size)
	switch {
	case files.isEmpty() && (mode == FoldInPlace || (mode == FoldByCost || mode == FoldEagerly) && !isRunFileCheaper(runs, addedSize, min(extent, state.FileExtent))):
		return foldPlan{firstLevel: levelCount}
	case mode == FoldInPlace:
		return foldPlan{firstLevel: olderLevel}
	case files.getEnd() > extent || mode == foldAllRunFiles:
		return foldPlan{firstLevel: olderLevel, writesRunFile: true, writesWholeWindows: mode == foldAllRunFiles}
	case len(runs) == 0:
		return foldPlan{firstLevel: levelCount}
	case newerSize+addedSize >= max(getMergeCost(addedSize, olderSize), olderSize/maxLevelRatio):
		return foldPlan{firstLevel: olderLevel, writesRunFile: true}
	}
	return foldPlan{firstLevel: newerLevel, writesRunFile: true}
}

// getMergeCost returns the least mean number of bytes that folds of addedSize bytes copy. If the newer file is merged
// into the older one at size n, a fold copies n/2 + olderSize*addedSize/n. The minimum equals the n that attains it.
func getMergeCost(addedSize, olderSize float64) float64 { return math.Sqrt(2 * addedSize * olderSize) }

// isRunFileCheaper compares the steady states of folds like that of runs, for a shard file of extent blocks.
func isRunFileCheaper(runs []*run, addedSize float64, extent slot) bool {
	if extent < windowSize {
		return false
	}
	minBlockCount := int((runFileCost + getMergeCost(addedSize, olderRunShare*float64(extent)*blockSize)) / blockWriteCost)
	changed := make(slotSet)
	for _, r := range runs {
		for _, element := range r.index {
			if element.slot < extent {
				changed[element.slot] = true
			}
			if len(changed) > minBlockCount {
				return true
			}
		}
	}
	return false
}

// getWriteBackSize returns the size of deltas at which the window that ends with blocks is written to the shard file: from an
// eighth to a quarter of the window. It varies, so that uniform updates do not make all windows due in the same fold.
func getWriteBackSize(blocks span) int {
	const stepCount = 16
	size := (int(blocks.first%windowSize) + blocks.getSize()) * blockSize
	return size/4 - size/8*int(blocks.first/windowSize%stepCount)/stepCount
}
