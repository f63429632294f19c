package forwarder

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

const testChunkSize = 1 << 20

// stageChunks adds chunkCount chunks to queue, and returns the record that indexes them.
func stageChunks(queue *Queue, lsn uint64, chunkCount int) *wire.Record {
	references := make([]wire.ChunkReference, chunkCount)
	for index := range references {
		references[index].ID = wire.ChunkID{LSN: lsn, Checksum: uint64(index)}
		queue.AddChunk(references[index].ID, make([]byte, testChunkSize))
	}
	payload := codec.AppendValue([]byte{byte(wire.RecordChunkIndex)}, &wire.ChunkIndex{ChunksByShard: [][]wire.ChunkReference{references}})
	return &wire.Record{Position: wire.Position{LSN: lsn, Exists: true}, Payload: payload}
}

func TestRecordIsForwardedOnlyWithAllItsChunks(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		queue.AddRecord(stageChunks(queue, 1, 4), false)
		queue.AddRecord(stageChunks(queue, 2, wire.MaxForwardedSize/testChunkSize), false)
		queue.AddRecord(stageChunks(queue, 3, 20), false)
		released := stageChunks(queue, 4, 4)
		queue.ReleaseChunks()
		queue.AddRecord(released, false)
		queue.AddRecord(stageChunks(queue, 5, 4), false)
		advanceClock(wire.ForwardInterval)
		require.Equal(t, map[string][]uint64{"first orders": {1, 5}}, network.lsns)
		require.Zero(t, f.queuedSize.Load())
	})
}

func TestRecordWithChunksHasALogOfItsOwn(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, _ *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		queue.AddChunk(wire.ChunkID{LSN: 2}, []byte{1})
		queue.AddRecord(stageChunks(queue, 2, 1), false)
		addRecord(queue, 3, 10)
		var hasChunks []bool
		for _, queued := range queue.takeBatches() {
			hasChunks = append(hasChunks, queued.HasChunks())
		}
		require.Equal(t, []bool{false, true, false}, hasChunks)
	})
}

func TestChunksThatTimeOutBlockNoOtherRecord(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "slow")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		large := f.NewQueue("large")
		large.AddRecord(stageChunks(large, 1, 4), false)
		addRecord(f.NewQueue("small"), 1, 10)
		advanceClock(2 * transport.CallTimeout)
		require.Equal(t, map[string][]uint64{"slow small": {1}}, network.lsns)
	})
}

func TestChunksDisplaceNoOtherRecord(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "full")}, func(t *testing.T, f *Forwarder, _ *fakeNetwork) {
		small, large := f.NewQueue("small"), f.NewQueue("large")
		uncommitted := make([]*Queue, 2*maxQueuedSize/testChunkSize)
		for index := range uncommitted {
			uncommitted[index] = f.NewQueue("uncommitted")
			stageChunks(uncommitted[index], 1, 1)
		}
		require.EqualValues(t, maxStagingSize, f.queuedSize.Load())
		addRecord(small, 1, 10)
		for _, queue := range uncommitted {
			queue.ReleaseChunks()
		}
		for lsn := range uint64(2 * maxQueuedSize / testChunkSize) {
			large.AddRecord(stageChunks(large, lsn, 4), false)
			synctest.Wait()
			require.LessOrEqual(t, f.destinations[0].getSize(), maxQueuedSize)
		}
		require.EqualValues(t, 1, small.unsentCount.Load())
	})
}

func TestRefusedChunksAreDropped(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "full")}, func(t *testing.T, f *Forwarder, _ *fakeNetwork) {
		small, large := f.NewQueue("small"), f.NewQueue("large")
		addRecord(small, 1, 10)
		advanceClock(time.Second)
		large.AddRecord(stageChunks(large, 1, 4), false)
		advanceClock(time.Second)
		require.Zero(t, large.unsentCount.Load())
		require.EqualValues(t, 1, small.unsentCount.Load())
	})
}

// runChunkBacklogTest starts with three records with chunks and a small one of database "large". The first takes 2 s, and each later request of chunks too.
func runChunkBacklogTest(t *testing.T, test func(*testing.T, *Queue, *fakeNetwork)) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		network.chunkDelay = 2 * time.Second
		large := f.NewQueue("large")
		for lsn := range uint64(3) {
			large.AddRecord(stageChunks(large, lsn, 4), false)
		}
		addRecord(large, 3, 10)
		advanceClock(time.Second)
		small := f.NewQueue("small")
		addRecord(small, 1, 10)
		test(t, small, network)
	})
}

func TestRecordsOvertakeOnlyTheChunksOfOtherDatabases(t *testing.T) {
	runChunkBacklogTest(t, func(t *testing.T, small *Queue, network *fakeNetwork) {
		advanceClock(network.chunkDelay)
		require.Zero(t, small.unsentCount.Load())
		advanceClock(3 * network.chunkDelay)
		require.Equal(t, map[string][]uint64{"first small": {1}, "first large": {0, 1, 2, 3}}, network.lsns)
	})
}

func TestKnownBugChunksInFlightOutlastTheCloseOfAnotherDatabase(t *testing.T) {
	var failure error
	runChunkBacklogTest(t, func(t *testing.T, small *Queue, _ *fakeNetwork) {
		small.StartFlush()
		if small.AwaitFlush(t.Context()); small.unsentCount.Load() > 0 {
			failure = errors.New("AwaitFlush has returned before the service had the record")
		}
	})
	knownbug.ExpectFailure(t, "a process that exits while it sends chunks leaves a gap in the logs of its other databases", failure)
}
