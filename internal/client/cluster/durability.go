package cluster

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ExplainShortfall returns the error of a write that placement.CopyRule has not found durable.
func ExplainShortfall(shortfall *fanout.ShortfallError) error {
	if shortfall.SuccessCount < shortfall.RequiredCount {
		return shortfall
	}
	return fmt.Errorf("all copies are in one zone or host, expected two: %w", shortfall)
}

// AwaitDurability waits until the members of group that have succeeded in collector make its write durable.
// It waits for a second rack for at most timing.TwoCopyTimeout.
func (v *View) AwaitDurability(ctx context.Context, group *placement.Group, collector *fanout.Collector) error {
	if err := collector.AwaitSuccesses(ctx, group.CountMajority()); err != nil {
		return err
	}
	rule := v.GetCopyRule()
	if collector.AwaitCondition(ctx, func() bool { return rule.AllowsCommit(group, fanout.ListNodes(collector.Successes)) }) {
		if isDurable := func() bool { return rule.IsDurable(group, fanout.ListNodes(collector.Successes)) }; !isDurable() {
			rackContext, cancel := context.WithTimeout(ctx, timing.TwoCopyTimeout)
			defer cancel()
			collector.AwaitCondition(rackContext, isDurable)
		}
		return nil
	}
	return ExplainShortfall(&fanout.ShortfallError{
		SuccessCount: len(collector.Successes), RequiredCount: placement.ReplicaCount, SpareCount: len(group.Members) - group.CountMajority(), Failures: collector.Failures,
	})
}
