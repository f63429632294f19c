package lease

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// selectRecoverableMajority returns at least majority of the lock states that collector has or soon receives.
//
// A recovery must give the last record that it reads a quorum, which full disks may refuse. If a majority
// lacks that record, it is not committed, and the result omits its holders, as if they had answered late.
func selectRecoverableMajority(ctx context.Context, collector *fanout.Collector, majority int) []fanout.Response {
	var lacking []fanout.Response
	hasSpaceForQuorum := func() bool {
		lacking = listLackingMembers(collector.Successes)
		return len(collector.Successes)-countFullDisks(lacking) >= majority
	}
	if countFullDisks(collector.Successes) == 0 || hasSpaceForQuorum() {
		return collector.Successes
	}
	ctx, cancel := cluster.WithLazyTimeout(ctx, timing.FullDiskProbeTimeout)
	defer cancel()
	collector.AwaitCondition(ctx, func() bool { return hasSpaceForQuorum() || len(lacking) >= majority })
	if len(lacking) >= majority {
		return lacking
	}
	return collector.Successes
}

// listLackingMembers returns the responses whose log ends before the last record of any of responses.
func listLackingMembers(responses []fanout.Response) []fanout.Response {
	merged := MergeStates(ListStates(responses))
	return slices.DeleteFunc(slices.Clone(responses), func(response fanout.Response) bool {
		return merged.Last.LSN <= merged.Checkpoint.LSN || response.Reply.Body.(*wire.LockState).Last.LSN >= merged.Last.LSN
	})
}

func countFullDisks(responses []fanout.Response) (count int) {
	for _, response := range responses {
		if response.Reply.IsDiskFull {
			count++
		}
	}
	return count
}
