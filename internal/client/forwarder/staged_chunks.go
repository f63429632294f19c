package forwarder

import (
	"bytes"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxStagingSize is the Forwarder.queuedSize above which no chunk is staged, so that open transactions leave memory for committed records.
const maxStagingSize = maxQueuedSize / 2

// stagedChunks has copies of the chunks of the running transaction. They count toward Forwarder.queuedSize.
type stagedChunks struct {
	mutex    sync.Mutex
	payloads map[wire.ChunkID][]byte
	size     int
	// isOverLimit says that a chunk of this transaction did not fit, so that none is kept.
	isOverLimit bool
}

// AddChunk copies a chunk for the record that will index it, or drops it. It never waits for a service. ReleaseChunks must follow.
func (q *Queue) AddChunk(id wire.ChunkID, payload []byte) {
	if !q.forwarder.isEnabled() {
		return
	}
	staged := &q.staged
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	if staged.isOverLimit || staged.payloads[id] != nil {
		return
	}
	staged.size += len(payload)
	if q.forwarder.queuedSize.Add(int64(len(payload))) > maxStagingSize || staged.size > wire.MaxForwardedSize {
		q.removeChunksLocked()
		staged.isOverLimit = true
		return
	}
	if staged.payloads == nil {
		staged.payloads = map[wire.ChunkID][]byte{}
	}
	staged.payloads[id] = bytes.Clone(payload)
}

// ReleaseChunks follows the end of a transaction, and of all its calls of AddChunk.
func (q *Queue) ReleaseChunks() { q.removeChunks() }

func (q *Queue) removeChunks() map[wire.ChunkID][]byte {
	q.staged.mutex.Lock()
	defer q.staged.mutex.Unlock()
	return q.removeChunksLocked()
}

func (q *Queue) removeChunksLocked() (payloads map[wire.ChunkID][]byte) {
	staged := &q.staged
	if staged.size > 0 {
		q.forwarder.queuedSize.Add(-int64(staged.size))
	}
	payloads, staged.payloads, staged.size, staged.isOverLimit = staged.payloads, nil, 0, false
	return payloads
}

// takeChunks returns wire.TimedRecord.Chunks for record, or nil unless every chunk that it indexes is staged.
func (q *Queue) takeChunks(record *wire.Record) (chunks [][]byte) {
	payloads := q.removeChunks()
	ids, err := record.ListChunks()
	for _, id := range ids {
		if err != nil || payloads[id] == nil {
			return nil
		}
		chunks = append(chunks, payloads[id])
	}
	return chunks
}
