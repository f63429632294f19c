package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/dutycycle"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// The measurements behind these limits are in journal/fleet-plans.md.
const (
	// minBusyRecordRate is the records per second from which a node counts as busy. An import's own records stay below it.
	minBusyRecordRate = 1000
	// minPacedTransferSize exempts small databases, whose transfers consist mostly of round trips.
	minPacedTransferSize = 512 << 10
	// The pause after a paced transfer is transferPauseFactor times its latency.
	transferPauseFactor = 1
)

// transferPacer spaces the large transfers to busy nodes. At full speed they would fill the
// network interface of a machine that may also run an application, and delay each of its commits.
type transferPacer struct {
	limiter *dutycycle.Limiter
	// getLoad returns the records per second that a node has last reported.
	getLoad func(placement.NodeID) float64
}

// DeprioritizeTransfers makes the client's large transfers yield to the commits of other processes. It must precede all requests.
func (c *Client) DeprioritizeTransfers() {
	pacer := &transferPacer{dutycycle.NewLimiter(transferPauseFactor), func(node placement.NodeID) float64 { return c.GetView().GetLoad(node) }}
	c.StripeTransfers.pacer, c.CommitTransfers.pacer = pacer, pacer
}

// runTransfer calls operation at once if p is nil.
func (p *transferPacer) runTransfer(ctx context.Context, nodes []placement.NodeID, size int, operation func() error) error {
	if p != nil && size >= minPacedTransferSize && slices.ContainsFunc(nodes, func(node placement.NodeID) bool { return p.getLoad(node) >= minBusyRecordRate }) {
		if err := p.limiter.WaitForStart(ctx); err != nil {
			return err
		}
		defer p.limiter.FinishRequest(time.Now())
	}
	return operation()
}
