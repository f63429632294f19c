package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// A read is not hedged before hedgeLatencyFactor times the median latency of small reads. On an
	// overloaded machine or a slow network, every read would otherwise go to all three replicas.
	hedgeLatencyFactor = 3
	// The estimate of the median moves by 1/medianStepDivisor with each read, between minMedianReadLatency and timing.MaxMedianReadLatency.
	medianStepDivisor    = 16
	minMedianReadLatency = timing.ReadHedgeDelay / hedgeLatencyFactor
)

// ErrNoCopy reports that every node of a HedgedRead has answered, and that each copy is corrupt or missing.
var ErrNoCopy = errors.New("no node has an intact copy")

// medianLatency follows the median of its samples. An outlier moves it no further than any other sample.
type medianLatency struct{ excess atomic.Int64 }

func (m *medianLatency) getEstimate() time.Duration {
	return minMedianReadLatency + time.Duration(m.excess.Load())
}

// addSample may lose a concurrent sample. It writes nothing while reads are fast.
func (m *medianLatency) addSample(latency time.Duration) {
	estimate := m.getEstimate()
	step := time.Duration(cmp.Compare(latency, estimate)) * estimate / medianStepDivisor
	if next := min(max(estimate+step, minMedianReadLatency), timing.MaxMedianReadLatency); next != estimate {
		m.excess.Store(int64(next - minMedianReadLatency))
	}
}

func (c *Client) adaptHedgeDelay(minDelay time.Duration) time.Duration {
	return max(minDelay, hedgeLatencyFactor*c.readLatency.getEstimate())
}

// HedgedRead is a request that any one of nodes can answer.
type HedgedRead struct {
	// Nodes is in the order of preference. ReadFromAny reorders it.
	Nodes        []placement.NodeID
	TrafficClass transport.TrafficClass
	HedgeDelay   time.Duration
	IsPrefetch   bool
	BuildRequest func(placement.NodeID) wire.Message
	Check        func(*fanout.Response) error
	// IsSuperseded reports whether a failure shows that a later checkpoint has replaced the data.
	IsSuperseded func(fanout.Response) bool
}

// ReadFromAny asks one node after another, each after a failure or the hedge delay, until an answer passes the check.
func (c *Client) ReadFromAny(ctx context.Context, view *View, read HedgedRead) error {
	startTime := time.Since(c.startTime)
	view.sortForRead(read.Nodes, startTime)
	collector := fanout.NewCollector(len(read.Nodes))
	collector.Check = read.Check
	// The caller is usually locked to its thread, for which a signal is cheaper than the collector's channel.
	var signal transport.Signal
	if read.IsPrefetch {
		signal = transport.NewChannelSignal()
	} else {
		signal = transport.NewSignal(c.Network)
	}
	read.HedgeDelay = c.adaptHedgeDelay(read.HedgeDelay)
	isDecided := func() bool {
		return len(collector.Successes) > 0 || slices.ContainsFunc(collector.Failures, read.IsSuperseded)
	}
	for index, node := range read.Nodes {
		completion := collector.AddRequest(node)
		c.SendRequest(view, node, read.TrafficClass, read.BuildRequest(node), transport.CompletionFunc(func(reply *wire.Reply, err error) {
			completion.Complete(reply, err)
			signal.Notify()
		}))
		if delay := read.HedgeDelay + view.GetZoneBaseline(node); index > 0 {
			signal.Wait(delay)
		} else if read.IsPrefetch || view.GetPeer(node).reads.overdueCount.Load() == 0 {
			transport.AwaitReplies(view.endpoints[node-1:node], read.TrafficClass, signal, delay)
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
		now := time.Since(c.startTime)
		if read.TrafficClass == transport.ClassRead {
			c.readLatency.addSample(now - startTime)
		}
		view.recordRead(read.Nodes, collector.Successes[0].Node, startTime, now)
		return nil
	}
	isFinal := func(failure fanout.Response) bool {
		return errors.Is(failure.Err, wire.StatusCorrupt) || errors.Is(failure.Err, wire.StatusNotFound)
	}
	// If ctx has ended, some nodes may not have been asked.
	hasOnlyFinalFailures := len(collector.Failures) == len(read.Nodes) &&
		!slices.ContainsFunc(collector.Failures, func(failure fanout.Response) bool { return !isFinal(failure) })
	err := &fanout.ShortfallError{RequiredCount: 1, SpareCount: len(read.Nodes) - 1, Failures: collector.Failures}
	switch {
	case hasOnlyFinalFailures:
		return permanentError{fmt.Errorf("%w: %w", ErrNoCopy, err)}
	case isDecided():
		return permanentError{err}
	}
	return err
}
