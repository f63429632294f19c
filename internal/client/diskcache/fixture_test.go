package diskcache_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize        = placement.BlockSize
	extentBlockCount = 256
)

var lastID atomic.Uint64

// state is the content of a database at one position. A block without a version has version 0.
type state struct {
	position diskcache.Position
	versions map[uint64]uint64
}

func (s *state) countBlocks() uint64 { return s.position.Size / blockSize }

func (s *state) generateBlock(block uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, block), s.versions[block]), blockSize/16)
}

// database is the cluster's view of one name.
type database struct {
	name    string
	mutex   sync.Mutex
	history []*state
}

func createDatabase(name string, blockCount uint64) *database {
	return &database{name: name, history: []*state{{diskcache.Position{LSN: 1, Checksum: lastID.Add(1), Size: blockCount * blockSize}, map[uint64]uint64{}}}}
}

func (d *database) getHead() *state { return d.history[len(d.history)-1] }

// buildCommit also changes each added block. It returns the next state and its changed blocks.
func (d *database) buildCommit(blockCount uint64, blocks []uint64) (*state, []uint64) {
	head := d.getHead()
	next := &state{diskcache.Position{LSN: head.position.LSN + 1, Checksum: lastID.Add(1), Size: blockCount * blockSize}, maps.Clone(head.versions)}
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(block uint64) bool { return block >= min(blockCount, head.countBlocks()) })
	for block := head.countBlocks(); block < blockCount; block++ {
		blocks = append(blocks, block)
	}
	for _, block := range blocks {
		next.versions[block] = next.position.Checksum
	}
	return next, blocks
}

// findChanges returns nil unless since is in the history.
func (d *database) findChanges(since diskcache.Position) diskcache.Changes {
	index, head := slices.IndexFunc(d.history, func(s *state) bool { return s.position == since }), d.getHead()
	if index < 0 {
		return nil
	}
	earlier := d.history[index]
	return func(yield func(blockset.Range) bool) {
		for block := range max(earlier.countBlocks(), head.countBlocks()) {
			if earlier.versions[block] != head.versions[block] && !yield(blockset.Range{First: block, End: block + 1}) {
				return
			}
		}
	}
}

// owner uses a cache as a volume does.
type owner struct {
	*database
	cache        *diskcache.Cache
	blocks       *diskcache.Database
	view         diskcache.View
	fetchedCount atomic.Uint64
	isReplaced   atomic.Bool
}

func attachOwner(cache *diskcache.Cache, d *database) *owner {
	o := &owner{database: d, cache: cache, blocks: cache.AcquireDatabase(d.name), view: diskcache.View{OwnerNamespace: lastID.Add(1)}}
	o.blocks.AttachOwner(o.view.OwnerNamespace, o)
	return o
}

// resume calls interleave between the search for the changes and their use.
func (o *owner) resume(interleave func()) bool {
	if !o.blocks.Load(context.Background(), o.view.OwnerNamespace) {
		return false
	}
	since, _ := o.blocks.GetPosition()
	changes := o.findChanges(since)
	interleave()
	return o.blocks.ResumeOwner(o.view.OwnerNamespace, since, o.getHead().position, changes)
}

// commit calls interleave after the changes of the blocks, which the memory evicts at once if isEvicted.
func (o *owner) commit(blockCount uint64, blocks []uint64, isEvicted bool, interleave func()) {
	next, blocks := o.buildCommit(blockCount, blocks)
	o.mutex.Lock()
	o.history = append(o.history, next)
	for _, block := range blocks {
		key := blockcache.Key{Namespace: o.view.OwnerNamespace, Block: block}
		if o.cache.RemoveBlock(key); isEvicted {
			o.cache.StoreBlock(key, next.generateBlock(block))
		}
	}
	o.mutex.Unlock()
	interleave()
	o.blocks.SetPosition(o.view.OwnerNamespace, next.position)
}

func (o *owner) close() {
	o.blocks.DetachOwner(o.view.OwnerNamespace)
	o.blocks.Release()
}

func (o *owner) HasLease() bool { return !o.isReplaced.Load() }

func (o *owner) StartFill(context.Context) (func(context.Context, []uint64) error, func(), error) {
	return func(_ context.Context, blocks []uint64) error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, block := range blocks {
			o.blocks.StoreBlock(o.view, block, o.getHead().generateBlock(block), true)
		}
		o.fetchedCount.Add(uint64(len(blocks)))
		return nil
	}, func() {}, nil
}

// readBlocks returns the number of hits among the ascending blocks, and that of wrong contents among them.
func readBlocks(cached *diskcache.Database, view diskcache.View, expected *state, blocks ...uint64) (hitCount, wrongCount int) {
	read, finished := cached.NewRead(view), make(chan struct{})
	defer read.Release()
	for _, block := range blocks {
		read.AddBlock(block)
	}
	if read.Start(func() { close(finished) }) {
		<-finished
		read.VisitBlocks(func(block uint64, content []byte) {
			if hitCount++; !bytes.Equal(content, expected.generateBlock(block)) {
				wrongCount++
			}
		})
	}
	cached.RecordLookup(blocks[0], hitCount < len(blocks))
	return hitCount, wrongCount
}
