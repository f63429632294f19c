package node

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// readReactor runs the point reads of one poller; see journal/node-read-path.md.
type readReactor struct {
	*shardstore.PointReader
	// waiting has the requests that have found the reader full, oldest first.
	waiting []*call
	// answered has the requests whose replies are queued, so that the replies to one client share a packet.
	answered []transport.Responder
}

// OpenReactor implements transport.ReactorOpener.
func (n *Node) OpenReactor(wakePoller func()) transport.Reactor {
	return &readReactor{PointReader: n.shards.OpenPointReader(wakePoller)}
}

// Poll implements transport.Reactor.
func (r *readReactor) Poll() (isRunning bool) {
	isRunning = r.PointReader.Poll()
	for r.startWaitingReads() {
		isRunning = r.PointReader.Poll()
	}
	for _, responder := range r.answered {
		responder.FlushReplies()
	}
	clear(r.answered)
	r.answered = r.answered[:0]
	return isRunning
}

// startWaitingReads also drops the requests whose callers have given up. It reports whether it has started any.
func (r *readReactor) startWaitingReads() (hasStarted bool) {
	for ; len(r.waiting) > 0; r.waiting[0], r.waiting = nil, r.waiting[1:] {
		switch c := r.waiting[0]; {
		case c.IsAbandoned() || time.Since(c.node.startTime)-c.startUptime > servertiming.MaxAdmissionWait:
			r.answered = append(r.answered, c.responder)
			c.dropRequest()
		case r.IsFull():
			return hasStarted
		default:
			hasStarted = true
			r.StartRead(c.request.(*wire.ReadBlocks), c)
		}
	}
	return hasStarted
}

// FinishPointRead implements shardstore.PointReceiver.
func (c *call) FinishPointRead(blocks *wire.BlockRange) {
	if blocks == nil {
		c.readBlocksInBackground()
		return
	}
	c.reactor.answered = append(c.reactor.answered, c.responder)
	c.queueReply(blocks, nil)
}

// startBlockRead leaves a request to the reactor of its poller, or else to a goroutine.
func (n *Node) startBlockRead(c *call, request *wire.ReadBlocks) {
	if err := n.checkShardReads(); err != nil {
		c.queueReply(nil, err)
		return
	}
	if responder, mayHaveReactor := c.responder.(transport.ReactorResponder); mayHaveReactor && !request.IsSpeculative {
		if reactor, hasReactor := responder.GetReactor(n).(*readReactor); hasReactor {
			if c.reactor = reactor; reactor.IsFull() {
				reactor.waiting = append(reactor.waiting, c)
			} else {
				reactor.StartRead(request, c)
			}
			return
		}
	}
	c.readBlocksInBackground()
}

func (c *call) readBlocksInBackground() {
	c.replyInBackground(func() (wire.Message, error) {
		request, shards := c.request.(*wire.ReadBlocks), c.node.shards
		if blocks := shards.ReadPointBlocks(request); blocks != nil {
			return blocks, nil
		}
		return gatherBlocks(request, shards.ReadBlocks)
	})
}
