package volume

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

var seedCount = flag.Uint64("seeds", 120, "number of seeds for TestVolumeMatchesModel; every second run of 60 has bulk loads")

const maxModelSize = 48 * blockSize

// modelRun applies random operations to a volume and to a byte slice.
type modelRun struct {
	t        *testing.T
	random   *rand.Rand
	cluster  *modelCluster
	managers [2]*Manager
	volume   *Volume
	readers  sync.WaitGroup
	// positions has one element for each operation. Only a bulk load may leave one of the last 32 unproven.
	positions    []recordedPosition
	hasBulkLoads bool

	mutex sync.Mutex
	// versions lists the committed contents. Its last element may be a commit in flight.
	versions [][]byte
	// committedIndex is the index in versions of the last acknowledged commit.
	committedIndex int
}

func TestVolumeMatchesModel(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runModel(t, seed) })
		})
	}
}

func generateLimits(random *rand.Rand) Limits {
	memtableSize := int64(blockSize << random.IntN(8))
	return Limits{
		CacheSize:         int64(blockSize << random.IntN(8)),
		TotalMemtableSize: 2 * memtableSize, MemtableSize: memtableSize, CheckpointSize: memtableSize / 2,
		ChunkedBlockCount:     1 << random.IntN(8),
		ReservationBlockCount: 1 + random.IntN(4), TotalBufferedBlockCount: 1 << random.IntN(6), BufferedBlockCount: 4 << random.IntN(5),
		InlinePayloadSize:  blockSize << random.IntN(6),
		TransferBlockCount: 1 + random.IntN(8), TransferCount: 1 + random.Int64N(4),
	}
}

func runModel(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	layout := placement.Layout{GroupCount: 1, StripeBlockCount: 1 + random.Uint32N(9), ShardCount: uint8(1 + random.IntN(4))}
	r := &modelRun{t: t, random: random, cluster: newModelCluster(t, seed, layout), versions: [][]byte{nil}, hasBulkLoads: seed/60%2 == 1}
	r.cluster.maxLatency = 4 * time.Millisecond
	r.cluster.failureRate = []float64{0, 0.02, 0.1}[random.IntN(3)]
	cacheDisk := diskcachetest.NewDisk(seed, diskcachetest.DrawFaults(seed, float64(seed%3-1)/5))
	for index := range r.managers {
		var diskCache *diskcache.Cache
		if seed%3 > 0 {
			diskCache = cacheDisk.NewCache(t.Context(), diskcache.Options{Size: diskcache.MinSize << (seed % 4), IsPersistent: seed%5 > 1})
		}
		r.managers[index] = startManagerWithDiskCache(t, generateLimits(random), diskCache)
	}
	r.volume = r.cluster.openVolume(r.managers[0])
	defer func() { _ = r.volume.Close(t.Context()) }()
	defer r.readers.Wait()
	for range 80 {
		switch choice := random.IntN(20); {
		case choice < 2 && r.hasBulkLoads:
			r.runBulkLoad()
		case choice < 13:
			r.runTransaction()
		case choice < 16:
			r.startReader()
		case choice < 18:
			r.reopenVolume(random.IntN(2) == 0)
		default:
			time.Sleep(time.Millisecond << random.IntN(14))
		}
		r.checkPositions()
	}
	r.checkFinalState()
}

// checkFinalState checks that the stripes alone hold the last commit, and no other block.
func (r *modelRun) checkFinalState() {
	r.readers.Wait()
	r.cluster.update(func() { r.cluster.failureRate = 0 })
	r.reopenVolume(true)
	closeVolume(r.t, r.volume)
	if count := len(r.cluster.records) + len(r.cluster.chunks); count > 0 {
		r.t.Errorf("%d records and chunks remain after Close", count)
	}
	r.volume = r.cluster.openVolume(startManager(r.t, ComputeLimits(0)))
	expected := r.versions[r.committedIndex]
	checkContent(r.t, r.volume, expected)
	r.isSuccess(r.checkRead(uncachedReader{r.volume}, expected, r.random.IntN(blockSize), maxModelSize))
	if count := r.cluster.takeCallCounts()["ReportCorruption"]; count > 0 {
		r.t.Errorf("%d intact replicas were reported as corrupt", count)
	}
	for _, manager := range r.managers {
		if size, count := manager.memtableSize.Load(), manager.memtableCount.Load(); size != 0 || count != 0 {
			r.t.Errorf("a manager with no volume counts %d memtables of %d bytes", count, size)
		}
		if !manager.bufferedBlocks.TryAcquire(manager.limits.TotalBufferedBlockCount) {
			r.t.Error("a manager with no transaction has reserved memory")
		}
	}
}

// isSuccess fails the test for any error that the model cluster did not inject.
func (r *modelRun) isSuccess(err error) bool {
	if err != nil && !errors.Is(err, quorum.ErrUnavailable) && !errors.Is(err, quorum.ErrFailed) {
		r.t.Errorf("unexpected error: %v", err)
	}
	return err == nil
}

func (r *modelRun) reopenVolume(isCrash bool) {
	if isCrash {
		r.cluster.update(func() { r.cluster.epoch++ })
	}
	r.isSuccess(r.volume.Close(r.t.Context()))
	r.volume = r.cluster.openVolume(r.managers[r.random.IntN(len(r.managers))])
}

func (r *modelRun) generateExtent() (offset, length int) {
	offset, length = r.random.IntN(maxModelSize), 1+r.random.IntN(1<<r.random.IntN(18))
	if r.random.IntN(2) == 0 {
		offset, length = offset/blockSize*blockSize, (length/blockSize+1)*blockSize
	}
	return offset, min(length, maxModelSize-offset)
}

func resizeBytes(content []byte, size int) []byte {
	return append(content[:min(size, len(content))], make([]byte, max(size-len(content), 0))...)
}

// generateData returns zeros, random bytes, or the bytes of an earlier version with few changes, which may be shifted.
func (r *modelRun) generateData(offset, length int) []byte {
	data := make([]byte, length)
	switch r.random.IntN(4) {
	case 0:
	case 1:
		data = generateBytes(r.random.Uint64(), length)
	default:
		earlier := r.versions[max(r.committedIndex-r.random.IntN(3), 0)]
		copy(data, earlier[min(offset+2*r.random.IntN(2), len(earlier)):])
		for range r.random.IntN(4) {
			data[r.random.IntN(length)]++
		}
	}
	return data
}

func (r *modelRun) runTransaction() {
	transaction := r.volume.Begin()
	defer transaction.Rollback()
	content := slices.Clone(r.versions[r.committedIndex])
	for range 1 + r.random.IntN(6) {
		offset, length := r.generateExtent()
		var err error
		switch choice := r.random.IntN(12); {
		case choice < 8:
			data := r.generateData(offset, length)
			content = resizeBytes(content, max(len(content), offset+length))
			copy(content[offset:], data)
			_, err = transaction.WriteAt(data, int64(offset))
		case choice < 9:
			content = resizeBytes(content, offset)
			err = transaction.Truncate(int64(offset))
		default:
			err = r.checkRead(transaction, content, offset, length)
		}
		if !r.isSuccess(err) {
			return
		}
	}
	if size := transaction.GetSize(); size != int64(len(content)) {
		r.t.Errorf("transaction has size %d, expected %d", size, len(content))
	}
	if r.random.IntN(8) > 0 {
		r.commitContent(transaction.Commit, content)
	}
}

// runBulkLoad empties the volume first, and abandons a third of its bulk loads.
func (r *modelRun) runBulkLoad() {
	transaction := r.volume.Begin()
	defer transaction.Rollback()
	if r.isSuccess(transaction.Truncate(0)) {
		r.commitContent(transaction.Commit, nil)
	}
	if r.volume.GetSize() > 0 {
		return
	}
	content := generateBytes(r.random.Uint64(), 1+r.random.IntN(maxModelSize))
	load, err := r.volume.StageBulkLoad(r.t.Context(), bytes.NewReader(content), int64(len(content)))
	time.Sleep(time.Millisecond << r.random.IntN(18))
	if r.isSuccess(err) && r.random.IntN(3) > 0 {
		r.commitContent(load.Commit, content)
	}
}

func (r *modelRun) checkRead(reader io.ReaderAt, content []byte, offset, length int) error {
	expected := content[min(offset, len(content)):min(offset+length, len(content))]
	actual := bytes.Repeat([]byte{0xff}, length)
	count, err := reader.ReadAt(actual, int64(offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Equal(actual[:count], expected) || (err != nil) != (count < length) {
		r.t.Errorf("read of %d bytes at %d returned %d bytes and %v, which differs from the model", length, offset, count, err)
	}
	return nil
}

func (r *modelRun) commitContent(commit func() error, content []byte) {
	r.mutex.Lock()
	r.versions = append(r.versions, content)
	r.mutex.Unlock()
	err := commit()
	if !r.isSuccess(err) && r.random.IntN(2) == 0 && !errors.Is(err, quorum.ErrFailed) {
		err = commit()
	}
	if errors.Is(err, quorum.ErrFailed) {
		r.reopenVolume(true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil || errors.Is(err, errCommittedWithoutReply) {
		r.committedIndex++
	}
	r.versions = r.versions[:r.committedIndex+1]
}

// startReader scans the volume while commits, checkpoints and takeovers continue.
func (r *modelRun) startReader() {
	v, firstBlock := r.volume, r.random.IntN(maxModelSize/blockSize)
	step := []int{blockSize, -blockSize}[r.random.IntN(2)]
	r.readers.Go(func() {
		for offset := firstBlock * blockSize; 0 <= offset && offset < maxModelSize; offset += step {
			r.mutex.Lock()
			firstIndex := r.committedIndex
			r.mutex.Unlock()
			actual := make([]byte, blockSize)
			_, err := v.ReadAt(actual, int64(offset))
			if v.isClosed.Load() || !errors.Is(err, io.EOF) && !r.isSuccess(err) {
				return
			}
			r.checkConcurrentRead(firstIndex, offset, actual)
		}
	})
}

func (r *modelRun) checkConcurrentRead(firstIndex, offset int, actual []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The size and the block can come from different versions, so each version's size can cut the block short.
	for _, content := range r.versions[firstIndex:] {
		for _, sizeSource := range r.versions[firstIndex:] {
			expected := make([]byte, blockSize)
			copy(expected, content[min(offset, len(content)):max(min(offset, len(content)), min(len(content), len(sizeSource)))])
			if bytes.Equal(actual, expected) {
				return
			}
		}
	}
	r.t.Errorf("the block at offset %d matches none of versions %d to %d", offset, firstIndex, len(r.versions)-1)
}
