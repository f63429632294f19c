package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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
		// Nodes ask each other for an empty range to learn a checkpoint, and for headers. Both are in memory.
		if priority := getLogReadPriority(&request.Route); request.LastLSN > 0 && (priority == admission.Recovery || !request.OmitsPayloads) {
			return priority
		}
	case *wire.ReadChunk:
		return getLogReadPriority(&request.Route)
	case *wire.ReadBlocks, *wire.ReadPinnedBlocks, *wire.ListRecentBlocks, *wire.ListChecksums:
		return admission.Read
	case *wire.WriteShard, *wire.WriteHint:
		return admission.Checkpoint
	case *wire.ReadChanges, *wire.ReadHint:
		return admission.Repair
	case *wire.ListChangedBlocks:
		return admission.ChangeList
	}
	return admission.Unlimited
}

// getLogReadPriority relies on the rule that only a node that copies a log names no generation.
func getLogReadPriority(route *wire.Route) admission.Priority {
	if route.Generation == 0 {
		return admission.CatchUp
	}
	return admission.Recovery
}

// IsAbandoned reports whether the caller has gone, and the request is of no use without it. A late
// write still saves a repair, but a late grant or renewal would lock a database for a whole lease.
func (c *call) IsAbandoned() bool {
	if !c.responder.IsAbandoned() {
		return false
	}
	switch c.request.(type) {
	case *wire.Acquire, *wire.Renew, *wire.GetMap, *wire.ListLocks, *wire.ReadLog, *wire.ReadChunk, *wire.ReadBlocks, *wire.ReadChanges,
		*wire.ReadPinnedBlocks, *wire.ListChecksums, *wire.ListChangedBlocks:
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
	if read := findSpeculativeRead(c.request); read != nil {
		c.node.submitSpeculativeRead(read, backgroundCall{c, handle})
		return
	}
	c.node.admission.SubmitTask(getPriority(c.request), backgroundCall{c, handle})
}

// backgroundCall implements admission.Task.
type backgroundCall struct {
	*call
	handle func() (wire.Message, error)
}

func (c backgroundCall) GetDatabaseName() string {
	if request, hasRoute := c.request.(interface{ GetRoute() *wire.Route }); hasRoute {
		return placement.GetDatabaseName(request.GetRoute().Name)
	}
	return ""
}

func (c backgroundCall) RunTask() {
	heapgoal.GrowStack()
	c.queueReply(c.handle())
	c.responder.FlushReplies()
}

func (c backgroundCall) DropTask() {
	c.dropRequest()
	c.responder.FlushReplies()
}
