package volume

import (
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

// maxDiskAttemptCount bounds the attempts of a fetch that the disk cache's own writes can make it repeat.
const maxDiskAttemptCount = 3

var errDiskOvertaken = errors.New("a write of the disk cache has overtaken the read")

// findOnDiskLocked sets f.diskRead if the disk cache has any of the blocks. For StartFetch, which cannot add a request, it must have all missed ones.
// The caller has held committedState.mutex since the snapshot, so the blocks have their content at f.head.
func (f *fetch) findOnDiskLocked() {
	r := f.reader
	// After Close, the next open may change the blocks of the namespace.
	if r.state.disk == nil || f.mode == fetchUncached || f.mode == fetchToDisk || r.isClosed.Load() || len(f.activeChanges) == 0 {
		return
	}
	recordLookup := func(block uint64, isMiss bool) {
		if f.mode != fetchSpeculative {
			r.state.disk.database.RecordLookup(block, isMiss)
		}
	}
	f.diskRead = r.state.disk.database.NewRead(r.state.disk.getViewLocked())
	hasHit, hasMiss := false, false
	for offset := range f.activeChanges {
		block := f.blocks.GetBlock(offset)
		if !f.missed.IncludesBlock(block) && r.IsCached(block) {
			continue
		}
		isHit := f.diskRead.AddBlock(block)
		isMiss := !isHit && f.isRequired(block)
		if hasHit, hasMiss = hasHit || isHit, hasMiss || isMiss; f.blocks.List != nil {
			recordLookup(block, isMiss)
		}
	}
	if f.blocks.List == nil {
		recordLookup(max(f.missed.First, f.blocks.First), hasMiss)
	}
	if hasMiss && (!hasHit || f.mode == fetchToCache) {
		f.releaseDiskRead()
	}
}

// isRequired reports whether block alone is worth a request.
func (f *fetch) isRequired(block uint64) bool {
	return f.missed.IncludesBlock(block) || f.missed == blockset.Range{} && !f.reader.IsCached(block)
}

// readDisk completes the pending blocks that f.diskRead yields, and returns the result of diskcache.Read.VisitBlocks.
func (f *fetch) readDisk() (isOvertaken bool) {
	finished := make(chan struct{})
	if !f.diskRead.Start(func() { close(finished) }) {
		return false
	}
	<-finished
	return f.completeDiskBlocks()
}

// completeDiskBlocks follows the end of f.diskRead. It leaves only required blocks pending.
func (f *fetch) completeDiskBlocks() (isOvertaken bool) {
	isOvertaken = f.diskRead.VisitBlocks(func(block uint64, content []byte) {
		if offset := slices.IndexFunc(f.pending, func(pending pendingBlock) bool { return pending.index == block }); offset >= 0 {
			f.pending = slices.Delete(f.pending, offset, offset+1)
			f.reader.counters.diskCacheHits.Add(1)
			f.deliverBlock(block, content)
		}
	})
	f.pending = slices.DeleteFunc(f.pending, func(pending pendingBlock) bool { return !f.isRequired(pending.index) })
	return isOvertaken
}

func (f *fetch) releaseDiskRead() {
	if f.diskRead != nil {
		f.diskRead.Release()
		f.diskRead = nil
	}
}
