package forwarder

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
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
