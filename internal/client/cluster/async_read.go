package cluster

import (
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// ReadReceiver takes the outcome of StartRead.
type ReadReceiver interface {
	// ReceiveReply is called exactly once, possibly before StartRead returns, and must not block.
	// reply is nil if the node has failed, refused, or not answered within the hedge delay.
	ReceiveReply(reply *wire.Reply)
}

// asyncRead is the transport.Completion of StartRead.
type asyncRead struct {
	client    *Client
	view      *View
	node      placement.NodeID
	startTime time.Time
	deadline  time.Time
	request   wire.ReadBlocks

	// asyncReads.mutex guards the remaining fields. receiver is nil once the read is overdue.
	receiver     ReadReceiver
	pendingIndex int
}

// asyncReads shares one timer among all reads in flight. Starting a timer for each would often wake a thread.
type asyncReads struct {
	mutex         sync.Mutex
	pending, free []*asyncRead
	timer         *time.Timer
	// timerDeadline is zero while timer is stopped, and else at most the deadline of each pending read.
	timerDeadline time.Time
}

// StartRead is the first request of ReadFromAny on transport.ClassRead, without a goroutine that waits. It reorders nodes.
// A receiver that gets no usable reply continues with ReadFromAny, which hedges at once while this read is overdue.
func (c *Client) StartRead(view *View, nodes []placement.NodeID, request wire.ReadBlocks, hedgeDelay time.Duration, receiver ReadReceiver, batch *transport.SendBatch) {
	now := time.Now()
	view.sortForRead(nodes, now.Sub(c.startTime))
	node, reads := nodes[0], &c.asyncReads
	deadline := now.Add(c.adaptHedgeDelay(hedgeDelay) + view.GetZoneBaseline(node))

	reads.mutex.Lock()
	if len(reads.free) == 0 {
		reads.free = append(reads.free, new(asyncRead))
	}
	read := reads.free[len(reads.free)-1]
	*read = asyncRead{client: c, view: view, node: node, startTime: now, deadline: deadline, request: request, receiver: receiver, pendingIndex: len(reads.pending)}
	reads.free, reads.pending = reads.free[:len(reads.free)-1], append(reads.pending, read)
	c.scheduleOverdueCheckLocked(deadline)
	reads.mutex.Unlock()

	batch.Send(c.Network, view.endpoints[node-1], transport.ClassRead, &read.request, read)
}

func (c *Client) scheduleOverdueCheckLocked(deadline time.Time) {
	reads := &c.asyncReads
	if !reads.timerDeadline.IsZero() && !deadline.Before(reads.timerDeadline) {
		return
	}
	if reads.timerDeadline = deadline; reads.timer == nil {
		reads.timer = time.AfterFunc(time.Until(deadline), c.endOverdueReads)
	} else {
		reads.timer.Reset(time.Until(deadline))
	}
}

// takeReceiverLocked ends a pending read.
func (r *asyncReads) takeReceiverLocked(read *asyncRead) (receiver ReadReceiver) {
	last := r.pending[len(r.pending)-1]
	r.pending[read.pendingIndex], last.pendingIndex = last, read.pendingIndex
	r.pending = r.pending[:len(r.pending)-1]
	receiver, read.receiver = read.receiver, nil
	return receiver
}

func (c *Client) endOverdueReads() {
	reads, now := &c.asyncReads, time.Now()
	var receivers []ReadReceiver
	reads.mutex.Lock()
	reads.timerDeadline = time.Time{}
	for _, read := range slices.Backward(reads.pending) {
		if now.Before(read.deadline) {
			c.scheduleOverdueCheckLocked(read.deadline)
		} else {
			read.view.GetPeer(read.node).reads.overdueCount.Add(1)
			receivers = append(receivers, reads.takeReceiverLocked(read))
		}
	}
	reads.mutex.Unlock()
	for _, receiver := range receivers {
		func() {
			defer panics.Recover(func(err error) { c.Logger.Error("cannot end an overdue read", "error", err) })
			receiver.ReceiveReply(nil)
		}()
	}
}

// Complete implements transport.Completion.
func (r *asyncRead) Complete(reply *wire.Reply, err error) {
	c, view, node, latency := r.client, r.view, r.node, time.Since(r.startTime)
	reads, health := &c.asyncReads, &view.GetPeer(node).reads
	var receiver ReadReceiver
	reads.mutex.Lock()
	if r.receiver != nil {
		receiver = reads.takeReceiverLocked(r)
	}
	r.view, reads.free = nil, append(reads.free, r)
	reads.mutex.Unlock()

	// ObserveClock would take a system call and an allocation, and the renewals of leases supply those readings.
	if c.ObserveReply(node, reply, err); err == nil {
		view.ObserveRoundTrip(node, latency)
	}
	switch {
	case receiver == nil:
		health.overdueCount.Add(-1)
	case err != nil || reply.Status != wire.StatusOK:
		receiver.ReceiveReply(nil)
	default:
		c.readLatency.addSample(latency)
		health.recordAnswer()
		receiver.ReceiveReply(reply)
	}
}
