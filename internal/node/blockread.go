package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// pointReadBatch holds the point reads of the current batch of transport.ClassRead. A miss of the page cache
// starts its disk read at once, so the misses of a batch overlap although one thread waits for
// them all. A goroutine for each would wake two more threads; see journal/shard-storage.md.
type pointReadBatch struct {
	hasReads atomic.Bool

	mutex sync.Mutex
	// hits have a queued reply.
	hits   []*call
	misses []pointRead
}

type pointRead struct {
	call    *call
	request *wire.ReadBlocks
}

// startBlockRead answers a request from the page cache, or leaves it to finishPointReads or a goroutine.
func (n *Node) startBlockRead(c *call, request *wire.ReadBlocks) {
	if err := n.checkShardReads(); err != nil {
		c.queueReply(nil, err)
		return
	}
	if len(request.Blocks) > 0 {
		c.replyInBackground(func() (wire.Message, error) { return n.readBlockList(request) })
		return
	}
	if request.BlockCount > shardstore.MaxPointReadBlockCount {
		n.readBlocksInBackground(c, request)
		return
	}
	blocks := n.shards.ReadCachedBlocks(request)
	if blocks != nil {
		c.queuePointReply(blocks)
	}
	if c.responder.GetTrafficClass() != transport.ClassRead {
		if blocks == nil {
			n.readBlocksInBackground(c, request)
		}
		return
	}
	batch := &n.pointReads
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if blocks != nil {
		batch.hits = append(batch.hits, c)
	} else {
		batch.misses = append(batch.misses, pointRead{c, request})
	}
	batch.hasReads.Store(true)
}

func (c *call) queuePointReply(blocks *wire.BlockRange) {
	c.queueReply(blocks, nil)
	c.node.shards.RecyclePointRead(blocks)
}

func (n *Node) readBlocksInBackground(c *call, request *wire.ReadBlocks) {
	c.replyInBackground(func() (wire.Message, error) { return n.shards.ReadBlocks(request) })
}

// finishPointReads answers the misses. Only a poller of transport.ClassRead touches the batch.
func (n *Node) finishPointReads(class transport.TrafficClass) {
	batch := &n.pointReads
	if class != transport.ClassRead || !batch.hasReads.Load() {
		return
	}
	batch.mutex.Lock()
	hits, misses := batch.hits, batch.misses
	batch.hits, batch.misses = nil, nil
	batch.hasReads.Store(false)
	batch.mutex.Unlock()
	if len(misses) == 0 {
		return
	}
	for _, hit := range hits {
		hit.responder.FlushReplies()
	}
	// The last read ends last, so the thread mostly sleeps once, and the replies to one client share a packet.
	answered := hits[:0]
	for _, miss := range slices.Backward(misses) {
		if blocks := n.shards.ReadPointBlocks(miss.request); blocks == nil {
			n.readBlocksInBackground(miss.call, miss.request)
		} else {
			miss.call.queuePointReply(blocks)
			answered = append(answered, miss.call)
		}
	}
	for _, c := range answered {
		c.responder.FlushReplies()
	}
}
