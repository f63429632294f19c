package volume

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/readahead"
)

// headBlockCount is the size of a fetch from block 0. The header is read first, and the roots of the first tables follow it.
const headBlockCount = 4

// reader serves reads of the committed content: from the cache, or else from the stripes and the memtable.
type reader struct {
	*database
	state     *committedState
	readAhead *readahead.Tracker
}

func newReader(d *database, state *committedState) *reader {
	r := &reader{database: d, state: state}
	r.readAhead = d.manager.readAhead.NewTracker(readahead.Options{Source: r, Name: d.name, Layout: d.layout, Meter: &d.meter, ChangedBlocks: state.memtable.listChangedBlocks()})
	return r
}

func (r *reader) readCommitted(p []byte, offset int64) error {
	if err := r.checkOpen(); err != nil {
		return err
	}
	var missing []segment
	awaitsRequests := true
	for part := range splitSegments(p, offset) {
		if !r.readCached(part, &awaitsRequests) {
			missing = append(missing, part)
		}
	}
	// After a concurrent Close, the next open may have changed the cached blocks.
	if err := r.checkOpen(); err != nil {
		return err
	}
	return r.fetchSegments(missing, fetchOnDemand)
}

func (r *reader) readUncached(p []byte, offset int64) error {
	if err := r.checkOpen(); err != nil {
		return err
	}
	return r.fetchSegments(slices.Collect(splitSegments(p, offset)), fetchUncached)
}

// fetchSegments fills the ascending segments in missing, one request after another.
func (r *reader) fetchSegments(missing []segment, mode fetchMode) error {
	for len(missing) > 0 {
		limit := r.findTransfer(missing[0].block).End
		count := 1
		for count < len(missing) && missing[count].block == missing[count-1].block+1 && missing[count].block < limit {
			count++
		}
		if err := r.readMissing(missing[:count], mode); err != nil {
			return fmt.Errorf("read database %q at block %d: %w", r.name, missing[0].block, err)
		}
		missing = missing[count:]
	}
	return nil
}

// readCached fills part from the cache, or from a read-ahead request in flight. It clears awaitsRequests
// if that has not brought the block, so that one read does not wait for the timeouts of many.
func (r *reader) readCached(part segment, awaitsRequests *bool) bool {
	key := r.state.getKey(part.block)
	priority, isFound := r.state.cache.Visit(key, part.copyFrom)
	if !isFound && *awaitsRequests && r.readAhead.WaitForBlock(part.block) {
		priority, isFound = r.state.cache.Visit(key, part.copyFrom)
		*awaitsRequests = isFound
	}
	if !isFound {
		if r.counters.cacheMisses.Add(1); r.state.readerGroup == nil {
			return false
		}
		r.revalidateStripe(part.block)
		return r.state.cache.Inspect(key, part.copyFrom)
	}
	r.counters.cacheHits.Add(1)
	if priority == blockcache.Prefetched {
		r.readAhead.RecordPrefetchedRead(part.block)
	}
	return true
}

// readMissing fills the segments of consecutive blocks that one request can fetch.
func (r *reader) readMissing(parts []segment, mode fetchMode) error {
	defer r.meter.StartRead().FinishFetch()
	missed := blockset.Range{First: parts[0].block, End: parts[0].block + uint64(len(parts))}
	blocks := missed
	if mode != fetchUncached {
		blocks = r.readAhead.RecordMiss(missed)
		defer r.readAhead.WaitForHotBlocks()
	}
	for _, part := range parts {
		clear(part.data) // A concurrent commit can truncate the block.
	}
	if missed.First == 0 {
		blocks.End = max(blocks.End, min(headBlockCount, r.findTransfer(0).End))
		missed = blocks
	}
	err := r.fetchBlocks(blockset.Set{Range: blocks}, missed, mode, func(block uint64, content []byte) {
		if index := int(block - missed.First); 0 <= index && index < len(parts) {
			parts[index].copyFrom(content)
			parts[index].data = nil
		}
	})
	if !slices.ContainsFunc(parts, func(part segment) bool { return part.data != nil }) {
		return nil // Any error concerns a block that was not requested.
	}
	return err
}
