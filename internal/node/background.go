package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var (
	errDropped      = fmt.Errorf("%w: the request has waited for longer than its caller", wire.StatusOverloaded)
	errShuttingDown = fmt.Errorf("%w: it is shutting down", wire.StatusNotReady)
)

func getPriority(request wire.Message) admission.Priority {
	switch request := request.(type) {
	case *wire.WriteChunk:
		return admission.Commit
	case *wire.ReadLog:
		// Only a node that catches up names no generation. The headers that it reads are in memory.
		if request.Generation != 0 {
			return admission.Recovery
		} else if !request.OmitsPayloads {
			return admission.CatchUp
		}
	case *wire.ReadChunk:
		return admission.Recovery
	case *wire.ReadBlocks, *wire.ReadPinnedBlocks, *wire.ListRecentBlocks:
		return admission.Read
	case *wire.WriteShard, *wire.WriteHint:
		return admission.Checkpoint
	case *wire.ReadChanges, *wire.ReadHint:
		return admission.Repair
	}
	return admission.Unlimited
}

// IsAbandoned reports whether the caller has gone, and the request is of no use without it. A late
// write still saves a repair, but a late grant or renewal would lock a database for a whole lease.
func (c *call) IsAbandoned() bool {
	if !c.responder.IsAbandoned() {
		return false
	}
	switch c.request.(type) {
	case *wire.Acquire, *wire.Renew, *wire.GetMap, *wire.ListLocks, *wire.ReadLog, *wire.ReadChunk, *wire.ReadBlocks, *wire.ReadChanges,
		*wire.ReadPinnedBlocks:
		return true
	}
	return false
}

func (c *call) dropRequest() {
	if c.node.ctx.Err() != nil {
		c.queueReply(nil, errShuttingDown)
		return
	}
	c.node.counters.droppedRequests.Add(1)
	c.queueReply(nil, errDropped)
}

func (c *call) replyInBackground(handle func() (wire.Message, error)) {
	c.node.admission.SubmitTask(getPriority(c.request), backgroundCall{c, handle})
}

// backgroundCall implements admission.Task.
type backgroundCall struct {
	*call
	handle func() (wire.Message, error)
}

func (c backgroundCall) RunTask() {
	c.queueReply(c.handle())
	c.responder.FlushReplies()
}

func (c backgroundCall) DropTask() {
	c.dropRequest()
	c.responder.FlushReplies()
}
