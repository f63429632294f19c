package shardstore

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxBlockCount limits a database to 8 TiB, so that any shard fits in one ext4 file.
const maxBlockCount = 1 << 31

// Key identifies a shard.
type Key struct {
	Name  string
	Shard placement.ShardIndex
}

// GetKey returns the key of the shard that state describes.
func GetKey(state *wire.ShardState) Key { return Key{state.Name, state.Shard} }

// Compare orders keys by name, then by shard.
func (k Key) Compare(other Key) int {
	return cmp.Or(strings.Compare(k.Name, other.Name), cmp.Compare(k.Shard, other.Shard))
}

func (k Key) String() string { return fmt.Sprintf("shard %d of %q", k.Shard, k.Name) }

// slot numbers the blocks of one shard consecutively.
type slot uint32

// shard is one replica. Its locks are acquired in the order of their declaration.
type shard struct {
	key    Key
	layout placement.Layout
	seed   uint64

	// fileLock is held to modify the file.
	fileLock ioLock
	// fileWaiterCount, while positive, suspends the pauses of the fold that holds fileLock.
	fileWaiterCount atomic.Int32
	// reusableRunFile, unless it is nil, is the newer run file that the latest fold of this process has written and committed,
	// and that no fork shares. No other existing run file is ever written. fileLock guards it.
	reusableRunFile *runFileIndex
	// foldSequence is that of the latest entry for whose flush commitFold has not waited. fileLock guards it.
	foldSequence wal.Sequence
	// readCount counts the clients' reads since the start of the latest fold.
	readCount atomic.Int64

	// writeLock is held from the validation of a change until it is durable and published.
	writeLock ioLock
	stream    stream
	// delaysFlush is set while the holder of writeLock writes a part that may wait for others; see partFlushes.
	delaysFlush bool
	// headerLocation is the log entry that holds header, if that is not the entry of a run.
	headerLocation *wal.Location
	// deltaLocations are the entries with deltas, folded or not, that may still be in the log, oldest first.
	deltaLocations []wal.Location

	// mutex is held for reading during a whole read. Changes to the following
	// fields need both mutex and writeLock.
	mutex  sync.RWMutex
	header header
	// runs hold the deltas of the unfolded parts, oldest first. The elements are never overwritten.
	runs  []*run
	parts []loggedPart
	// pendingSize is the memory of runs, and firstRunCount is Store.runCount when they began to accumulate.
	pendingSize   int64
	firstRunCount uint64
	// extent is the end of the slots that hold the version or a stream in progress.
	extent slot
	// oldestSegment is the first log segment with a live entry of the shard.
	oldestSegment uint64

	// pointFiles is nil unless they are open. descriptorCache.mutex guards isInDescriptorCache.
	pointFiles          atomic.Pointer[pointFiles]
	isInDescriptorCache bool

	tableStamps tableStamps
	// runIndexes caches the index of each file of header.RunFiles from its first use on.
	runIndexes [levelCount]atomic.Pointer[runFileIndex]
	// unpublishedRunIndex is that of the file which a fold has written, until a header names it.
	unpublishedRunIndex atomic.Pointer[runFileIndex]

	// isScheduled is set from the selection of the shard for a background fold until the end of that.
	isScheduled atomic.Bool
	// replacedSerial, unless it is 0, is a run up to which parts have replaced every block. The older
	// content may be that of a database whose deletion the replica has missed, and is erased. It needs writeLock.
	replacedSerial atomic.Uint64
	refusedTarget  atomic.Uint64
	// wasTruncated is set by noteTruncation.
	wasTruncated atomic.Bool
	// blockingWindow is nil unless the latest fold has failed on an unreadable block. It is then the first slot of that window.
	blockingWindow atomic.Pointer[slot]
	// isStalled says that the shard has runs, and that its latest fold has failed. A change needs mutex.
	isStalled atomic.Bool
	// unreadableSince is nil unless reportOpenError has marked the shard.
	unreadableSince atomic.Pointer[time.Time]
	// damage is sorted and has at most one span per window. Store.mutex guards it.
	damage []span
	// fenceTime is when adoptEpoch last raised the epoch. writeLock guards it.
	fenceTime time.Time
}

// stream is the sequence of parts that a replica is receiving. It does not survive a restart.
type stream struct {
	// transfer is set if the parts come from a peer; the other fields describe an owner's batch.
	transfer     *Transfer
	id           uint64
	target       uint64
	nextIndex    uint32
	lastPartTime time.Time
	// definedEnd is the result of extendDefinedSlots.
	definedEnd slot
}

func newShard(key Key, layout placement.Layout) *shard {
	return &shard{
		key:       key,
		layout:    layout,
		seed:      delta.GetSeed(key.Name),
		fileLock:  make(ioLock, 1),
		writeLock: make(ioLock, 1),
		header:    header{ShardState: wire.ShardState{Name: key.Name, Shard: key.Shard}},
	}
}

func (h *shard) getHeader() header {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.header
}

// lockFile acquires fileLock without waiting for the pauses of a fold.
func (h *shard) lockFile() {
	h.fileWaiterCount.Add(1)
	h.fileLock.acquire()
	h.fileWaiterCount.Add(-1)
}

// countSlots returns the number of the shard's blocks with an index below
// blockCount. For a block of the shard, that is its slot.
func (h *shard) countSlots(blockCount uint64) slot {
	blockCount = min(blockCount, maxBlockCount)
	stripeSize := uint64(h.layout.StripeBlockCount)
	rowSize := stripeSize * uint64(h.layout.ShardCount)
	start := uint64(h.key.Shard) * stripeSize
	inLastRow := min(max(blockCount%rowSize, start)-start, stripeSize)
	return slot(blockCount/rowSize*stripeSize + inLastRow)
}

// getBlockIndex returns the index within the database of the block in a slot.
func (h *shard) getBlockIndex(index slot) uint64 {
	stripeSize := uint64(h.layout.StripeBlockCount)
	stripe := uint64(index)/stripeSize*uint64(h.layout.ShardCount) + uint64(h.key.Shard)
	return stripe*stripeSize + uint64(index)%stripeSize
}

// ioLock is a mutex that may be held across a flush, also under testing/synctest.
type ioLock chan struct{}

func (l ioLock) acquire() { l <- struct{}{} }
func (l ioLock) release() { <-l }

func (l ioLock) isHeld() bool { return len(l) > 0 }

func (l ioLock) tryAcquire() bool { return channels.TrySend(l, struct{}{}) }
