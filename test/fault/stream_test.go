package fault

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var (
	streamDatabaseCount = flag.Int("stream-databases", 16, "number of databases for which the two processes of TestStreamsUnderFaults compete")
	streamNodeCount     = flag.Int("stream-nodes", 7, "number of storage nodes in TestStreamsUnderFaults; only above 5 do groups have different members")
)

// The least traffic per contended database in one round of nodeFaults.
const (
	minStreamCommitCount = 100
	minMoveCount         = 2
	// minSharedFrameCount counts a frame of several records once for each receiver.
	minSharedFrameCount = 20
)

var sampledCounterNames = []string{
	"appended_records", "appended_frames", "shared_frames", "partially_refused_frames",
	"hint_parts", "repair_replayed_hints", "shard_folds", "shard_run_written_bytes", "shard_file_written_bytes",
}

func TestStreamsUnderFaults(t *testing.T) {
	cluster, network := startFaultCluster(t, *streamNodeCount)
	stopSampling := startCounterSampling(t, cluster)
	// A process needs about a second to choose a group, so its sessions are longer.
	options := recorder.Options{PicketPath: harness.BuildPicket(t), UsesStreams: true, DatabaseCount: *streamDatabaseCount, TimeScale: max(getTimeScale(), 2*time.Second)}
	events, roundCount := recordHistory(t, cluster, network, append([]fault{longOutage}, nodeFaults...), options)
	counters, scale := stopSampling(), *streamDatabaseCount*roundCount
	checkHistory(t, events, history.Options{
		Lease: *lease, TimeScale: options.TimeScale, HasThreeNodes: *streamNodeCount == 3,
		MinCommitCount: minStreamCommitCount * scale, MinTakeoverCount: scale,
		MinMoveCount: minMoveCount * scale, MinMovedTakeoverCount: scale / 4,
		MinSettlementCount: roundCount, MinHandoverCount: roundCount,
	})
	t.Logf("node counters: %v", counters)
	require.GreaterOrEqual(t, counters["shared_frames"], uint64(minSharedFrameCount*scale), "shared_frames")
}

// startCounterSampling sums sampledCounterNames over all nodes and their restarts. The sums lack the time between a sample and a kill.
func startCounterSampling(t *testing.T, cluster *harness.Cluster) (stopSampling func() map[string]uint64) {
	ctx, cancel := context.WithCancel(t.Context())
	sums, previousSamples := map[string]uint64{}, map[placement.NodeID]status.Node{}
	var sampler sync.WaitGroup
	t.Cleanup(sampler.Wait)
	sampler.Go(func() {
		for clock.Sleep(ctx, time.Second) == nil {
			var clusterStatus status.Cluster
			_ = cluster.ReadStatus(&clusterStatus) // During an outage the sample has no nodes.
			for _, node := range clusterStatus.Nodes {
				if node.Counters != nil {
					addCounterIncrements(sums, previousSamples[node.ID], node)
					previousSamples[node.ID] = node
				}
			}
		}
	})
	return func() map[string]uint64 {
		cancel()
		sampler.Wait()
		return sums
	}
}

func addCounterIncrements(sums map[string]uint64, previous, current status.Node) {
	hasRestarted := current.Uptime < previous.Uptime
	for _, name := range sampledCounterNames {
		hasRestarted = hasRestarted || current.Counters[name] < previous.Counters[name]
	}
	if hasRestarted {
		previous.Counters = nil
	}
	for _, name := range sampledCounterNames {
		sums[name] += current.Counters[name] - previous.Counters[name]
	}
}
