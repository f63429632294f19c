package bench

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// storageUsage is the work of the storage nodes between two samples.
type storageUsage struct {
	// sampledNodeCount is below nodeCount if a node was down or restarted. Its work is then missing.
	nodeCount, sampledNodeCount int
	cpuTime                     time.Duration
	networkBytes, diskBytes     uint64
	readCount                   uint64
	// commitLogSize and unfoldedSize are the live bytes at the second sample.
	commitLogSize, unfoldedSize uint64
}

// usageSample has one report for each node of the map, which is nil if the node did not answer.
type usageSample []*wire.NodeReport

func sampleUsage(ctx context.Context, network transport.Network, clusterMap *placement.Map) usageSample {
	sample := make(usageSample, len(clusterMap.Nodes))
	var group sync.WaitGroup
	for index := range clusterMap.Nodes {
		group.Go(func() {
			endpoint := transport.GetNodeEndpoint(&clusterMap.Nodes[index])
			sample[index], _ = transport.Fetch[*wire.NodeReport](ctx, network, endpoint, transport.LaneControl, &wire.GetNodeReport{})
		})
	}
	group.Wait()
	return sample
}

func (s usageSample) subtractSample(initial usageSample) storageUsage {
	usage := storageUsage{nodeCount: len(s)}
	for index, report := range s {
		if report == nil || initial[index] == nil || report.BootID != initial[index].BootID {
			continue
		}
		usage.sampledNodeCount++
		initialValues := map[string]uint64{}
		for _, counter := range initial[index].Counters {
			initialValues[counter.Name] = counter.Value
		}
		for _, counter := range report.Counters {
			increase := counter.Value - initialValues[counter.Name]
			switch name := counter.Name; {
			case name == "cpu_nanoseconds":
				usage.cpuTime += time.Duration(increase)
			case name == "network_received_bytes" || name == "network_sent_bytes":
				usage.networkBytes += increase
			case name == "shard_cached_reads" || name == "shard_blocking_reads":
				usage.readCount += increase
			case name == "commit_log_live_bytes":
				usage.commitLogSize += counter.Value
			case name == "shard_unfolded_bytes":
				usage.unfoldedSize += counter.Value
			case strings.HasSuffix(name, "_written_bytes"):
				usage.diskBytes += increase
			}
		}
	}
	return usage
}
