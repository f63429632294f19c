package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// A read is not hedged before hedgeLatencyFactor times the median latency of small reads. On an
	// overloaded machine or a slow network, every read would otherwise go to all three replicas.
	hedgeLatencyFactor = 3
	// The estimate of the median moves by 1/medianStepDivisor with each read, between these bounds.
	medianStepDivisor    = 16
	minMedianReadLatency = readHedgeDelay / hedgeLatencyFactor
	maxMedianReadLatency = 30 * time.Millisecond
)

// medianLatency follows the median of its samples. An outlier moves it no further than any other sample.
type medianLatency struct{ excess atomic.Int64 }

func (m *medianLatency) getEstimate() time.Duration {
	return minMedianReadLatency + time.Duration(m.excess.Load())
}

// addSample may lose a concurrent sample. It writes nothing while reads are fast.
func (m *medianLatency) addSample(latency time.Duration) {
	estimate := m.getEstimate()
	step := time.Duration(cmp.Compare(latency, estimate)) * estimate / medianStepDivisor
	if next := min(max(estimate+step, minMedianReadLatency), maxMedianReadLatency); next != estimate {
		m.excess.Store(int64(next - minMedianReadLatency))
	}
}

// hedgedRead is a request that any one of nodes can answer.
type hedgedRead struct {
	nodes        []placement.NodeID
	lane         transport.Lane
	hedgeDelay   time.Duration
	isPrefetch   bool
	buildRequest func(placement.NodeID) wire.Message
	check        func(*fanout.Response) error
	// isSuperseded reports whether a failure shows that a later checkpoint has replaced the data.
	isSuperseded func(fanout.Response) bool
}

// readFromAny asks one node after another, each after a failure or the hedge delay, until an answer passes the check.
func (c *Client) readFromAny(ctx context.Context, view *clusterView, read hedgedRead) error {
	now, startTime := c.options.Clock(), time.Now()
	getRank := func(node placement.NodeID) time.Duration {
		p := view.getPeer(node)
		return max(time.Duration(p.readAvoidanceEnd.Load())-now, 0) + p.appends.getPenalty()/pollInterval*pollInterval
	}
	slices.SortStableFunc(read.nodes, func(left, right placement.NodeID) int { return cmp.Compare(getRank(left), getRank(right)) })
	collector := fanout.NewCollector(len(read.nodes))
	collector.Check = read.check
	// The caller is usually locked to its thread, for which a signal is cheaper than the collector's channel.
	var signal transport.Signal
	if read.isPrefetch {
		signal = transport.NewChannelSignal()
	} else {
		signal = transport.NewSignal(c.options.Network)
	}
	read.hedgeDelay = max(read.hedgeDelay, hedgeLatencyFactor*c.readLatency.getEstimate())
	isDecided := func() bool {
		return len(collector.Successes) > 0 || slices.ContainsFunc(collector.Failures, read.isSuperseded)
	}
	for index, node := range read.nodes {
		completion := collector.AddRequest(node)
		c.sendRequest(view, node, read.lane, read.buildRequest(node), transport.CompletionFunc(func(reply *wire.Reply, err error) {
			completion.Complete(reply, err)
			signal.Notify()
		}))
		if index == 0 {
			transport.AwaitReplies(view.endpoints[node-1:node], read.lane, signal, read.hedgeDelay)
		} else {
			signal.Wait(read.hedgeDelay)
		}
		if collector.ReceiveReadyResponses(); isDecided() || ctx.Err() != nil {
			break
		}
	}
	for !isDecided() && collector.CountPending() > 0 {
		if collector.ReceiveResponse(ctx) != nil {
			break
		}
	}
	if len(collector.Successes) > 0 {
		if read.lane == transport.LaneRead {
			c.readLatency.addSample(time.Since(startTime))
		}
		for _, node := range read.nodes[:slices.Index(read.nodes, collector.Successes[0].Node)] {
			view.getPeer(node).readAvoidanceEnd.Store(int64(c.options.Clock() + readAvoidanceDuration))
		}
		return nil
	}
	isFinal := func(failure fanout.Response) bool {
		return errors.Is(failure.Err, wire.StatusCorrupt) || errors.Is(failure.Err, wire.StatusNotFound)
	}
	// If ctx has ended, some nodes may not have been asked.
	hasOnlyFinalFailures := len(collector.Failures) == len(read.nodes) &&
		!slices.ContainsFunc(collector.Failures, func(failure fanout.Response) bool { return !isFinal(failure) })
	err := &fanout.ShortfallError{RequiredCount: 1, Failures: collector.Failures}
	if hasOnlyFinalFailures || isDecided() {
		return permanentError{err}
	}
	return err
}
