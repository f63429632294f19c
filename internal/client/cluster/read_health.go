package cluster

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// requiredAnswerCount is the number of reads that a node must answer after a missed one to count as healthy again.
	requiredAnswerCount = 4
	// avoidanceGrowth is the ratio of an avoidance to the one before, and to the latency of the missed read.
	avoidanceGrowth = 4
	// From maxToleratedLatency on, one missed read starts the avoidance, because a second would cost as much again.
	maxToleratedLatency = timing.ChunkHedgeDelay
)

// readHealth tracks whether reads avoid a node. A node misses a read if a later node answers in its place.
// The other replicas have cold caches and longer delta chains, so only a node that keeps missing reads is avoided.
// Concurrent updates may be lost. The times count from Client.startTime.
type readHealth struct {
	avoidanceEnd, avoidanceDuration atomic.Int64
	// remainingAnswerCount is 0 or less for a healthy node.
	remainingAnswerCount atomic.Int32
	// overdueCount is the number of requests of StartRead that are unanswered after their hedge delay.
	overdueCount atomic.Int32
}

func (h *readHealth) getRemainingAvoidance(now time.Duration) time.Duration {
	return max(time.Duration(h.avoidanceEnd.Load())-now, 0)
}

func (h *readHealth) recordAnswer() {
	if h.remainingAnswerCount.Load() > 0 {
		h.remainingAnswerCount.Add(-1)
	}
}

func (h *readHealth) recordMiss(startTime, now time.Duration) {
	if h.getRemainingAvoidance(startTime) > 0 {
		return // One pause of the node delays all reads in flight, and counts once.
	}
	duration := time.Duration(0)
	if h.remainingAnswerCount.Swap(requiredAnswerCount) > 0 || now-startTime >= maxToleratedLatency {
		duration = min(avoidanceGrowth*max(time.Duration(h.avoidanceDuration.Load()), now-startTime, timing.ReadHedgeDelay), timing.ReadAvoidanceDuration)
	}
	h.avoidanceDuration.Store(int64(duration))
	h.avoidanceEnd.Store(int64(now + duration))
}

// sortForRead moves the nodes that are avoided, down or in another zone to the end, and otherwise keeps the order.
func (v *View) sortForRead(nodes []placement.NodeID, now time.Duration) {
	getDistance := func(node placement.NodeID) int {
		switch {
		case !v.GetNode(node).IsUp:
			return 2
		case !v.IsLocal(node):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(left, right placement.NodeID) int {
		return cmp.Or(
			cmp.Compare(v.GetPeer(left).reads.getRemainingAvoidance(now), v.GetPeer(right).reads.getRemainingAvoidance(now)),
			cmp.Compare(getDistance(left), getDistance(right)))
	})
}

// recordRead counts a missed read for each of nodes that was asked before responder.
func (v *View) recordRead(nodes []placement.NodeID, responder placement.NodeID, startTime, now time.Duration) {
	for _, node := range nodes[:slices.Index(nodes, responder)] {
		v.GetPeer(node).reads.recordMiss(startTime, now)
	}
	v.GetPeer(responder).reads.recordAnswer()
}
