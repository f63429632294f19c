package logwriter

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// chunkTable records which members have acknowledged the chunks of one LSN. It is safe for concurrent use.
type chunkTable struct {
	mutex sync.Mutex
	lsn   uint64
	// firstTime is that of the first acknowledgement.
	firstTime time.Time
	chunks    map[wire.ChunkID]storedChunk
}

type storedChunk struct {
	holders []placement.NodeID
	// bootIDs are the processes that have acknowledged the chunk.
	bootIDs []uint64
	// isConfirmed says that the latest ConfirmChunks has kept this chunk, and has asked for others again.
	isConfirmed bool
}

func (t *chunkTable) addChunk(id wire.ChunkID, holders []placement.NodeID, view *cluster.View) {
	chunk := storedChunk{holders: holders}
	for _, node := range holders {
		chunk.bootIDs = append(chunk.bootIDs, view.GetBootID(node))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lsn != id.LSN || t.chunks == nil {
		t.lsn, t.firstTime, t.chunks = id.LSN, time.Now(), map[wire.ChunkID]storedChunk{}
	}
	t.chunks[id] = chunk
}

func (t *chunkTable) isConfirmed(id wire.ChunkID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.chunks[id].isConfirmed
}

// listOldHolders returns nothing if every acknowledgement is as recent as those of a record can be.
func (t *chunkTable) listOldHolders() []placement.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.firstTime) < timing.FirstAttemptTimeout {
		return nil
	}
	isHolder := map[placement.NodeID]bool{}
	for _, chunk := range t.chunks {
		for _, node := range chunk.holders {
			isHolder[node] = true
		}
	}
	return slices.Sorted(maps.Keys(isHolder))
}

// removeChunks forgets the chunks whose holders among the senders of responses fail isDurable, and reports whether
// there was one. It also forgets a chunk whose holders have all restarted, because a restore of all servers may have lost it.
func (t *chunkTable) removeChunks(responses []fanout.Response, isDurable func([]placement.NodeID) bool) (hasRemoved bool) {
	voters := fanout.ListNodes(responses)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, chunk := range t.chunks {
		chunk.holders = slices.DeleteFunc(chunk.holders, func(node placement.NodeID) bool { return !slices.Contains(voters, node) })
		hasOriginalHolder := slices.ContainsFunc(responses, func(response fanout.Response) bool {
			return slices.Contains(chunk.bootIDs, response.Reply.Clock.BootID)
		})
		if t.chunks[id] = (storedChunk{chunk.holders, chunk.bootIDs, true}); !isDurable(chunk.holders) || !hasOriginalHolder {
			delete(t.chunks, id)
			hasRemoved = true
		}
	}
	return hasRemoved
}

func (t *chunkTable) clearChunks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chunks = nil
}

// WriteChunk stores payload on three members for the next Append to index.
// Concurrent calls are pipelined. A failure commits nothing.
func (w *Writer) WriteChunk(payload []byte) (wire.ChunkID, error) {
	if err := w.lease.CheckLease(); err != nil {
		return wire.ChunkID{}, err
	}
	request := &wire.WriteChunk{Payload: payload}
	deadline := time.Now().Add(timing.OperationTimeout)
	w.lock <- struct{}{}
	err := w.prepareNextLSN(time.Until(deadline))
	request.ID.LSN = w.getCommitted().LSN + 1
	w.chunkLSN.Store(request.ID.LSN)
	stream := w.selectStream()
	part := writePart{writer: w, group: w.group, guard: &request.Guard}
	if w.releaseLock(); err != nil {
		return wire.ChunkID{}, err
	}
	request.ID.Checksum = wire.ComputeChunkChecksum(payload)
	if w.chunks.isConfirmed(request.ID) {
		return request.ID, nil
	}
	var holders []placement.NodeID
	large := write{request: request, parts: []writePart{part}, signal: transport.NewSignal(w.client.Network), holders: &holders}
	if err := stream.replicateLargeWrite(large, len(payload)); err != nil {
		return wire.ChunkID{}, fmt.Errorf("%w: write a chunk for LSN %d: %w", cluster.ErrUnavailable, request.ID.LSN, err)
	}
	w.chunks.addChunk(request.ID, holders, w.client.GetView())
	return request.ID, nil
}

// ConfirmChunks precedes the Append that indexes the chunks, whose acknowledgements may be hours old. It reports whether
// each is still durable on members that vote: a restarted one has copied its chunks back by then.
// Otherwise the caller repeats every WriteChunk, which sends only the chunks that lack a copy.
func (w *Writer) ConfirmChunks(ctx context.Context) (isComplete bool, err error) {
	holders := w.chunks.listOldHolders()
	if len(holders) == 0 {
		w.chunks.clearChunks()
		return true, nil
	}
	err = w.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		address := w.getLogAddress()
		group, probes := view.GetLogGroup(address), w.client.ProbeMembers(view, address)
		if err := probes.AwaitSuccesses(ctx, group.CountMajority()); err != nil {
			return err
		}
		probes.AwaitCondition(ctx, func() bool {
			voters := fanout.ListNodes(probes.Successes)
			return !slices.ContainsFunc(holders, func(node placement.NodeID) bool { return !slices.Contains(voters, node) })
		})
		if probes.HasFailure(wire.StatusStaleGeneration) {
			return wire.StatusStaleGeneration
		}
		isComplete = !w.chunks.removeChunks(probes.Successes, func(holders []placement.NodeID) bool { return view.GetCopyRule().AllowsCommit(group, holders) })
		return nil
	})
	if err != nil {
		return false, fmt.Errorf("confirm the chunks of %q: %w", w.lease.Name, err)
	}
	if isComplete {
		w.chunks.clearChunks()
	}
	return isComplete, nil
}

// ReleaseChunks follows the end of a transaction, and of all its calls of WriteChunk. No later Append may index those chunks.
// Members keep them until a checkpoint reaches their LSN, so without a commit the writer provides the record and the checkpoint.
func (w *Writer) ReleaseChunks() {
	if lsn := w.chunkLSN.Swap(0); lsn > w.getCommitted().LSN {
		w.discardedLSN.Store(lsn)
	}
}

// hasDiscardedChunks reports whether a checkpoint would free chunks that ReleaseChunks has discarded.
func (w *Writer) hasDiscardedChunks() bool {
	lsn := w.discardedLSN.Load()
	return lsn > w.GetStoredCheckpointLSN() && w.chunkLSN.Load() != lsn
}
