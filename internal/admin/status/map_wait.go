package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	mapWaitTimeout  = 10 * time.Second
	mapPollInterval = 50 * time.Millisecond
)

// WaitForMap waits until each node that is up has clusterMap or a later version, and returns those that have not confirmed that in time.
func WaitForMap(ctx context.Context, network transport.Network, clusterMap *placement.Map) (lateNodes []placement.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, mapWaitTimeout)
	defer cancel()
	lateNodes = make([]placement.NodeID, len(clusterMap.Nodes))
	var polls sync.WaitGroup
	for index, node := range clusterMap.Nodes {
		polls.Go(func() {
			if node.IsUp && pollMapVersion(ctx, network, transport.GetNodeEndpoint(&node), clusterMap.Version) != nil {
				lateNodes[index] = node.ID
			}
		})
	}
	polls.Wait()
	return slices.DeleteFunc(lateNodes, func(id placement.NodeID) bool { return id == 0 })
}

func pollMapVersion(ctx context.Context, network transport.Network, endpoint transport.Endpoint, version uint64) error {
	for {
		if reply, _ := transport.Call(ctx, network, endpoint, transport.ClassControl, &wire.GetMap{Since: version}); reply.MapVersion >= version {
			return nil
		}
		if err := clock.Sleep(ctx, mapPollInterval); err != nil {
			return err
		}
	}
}
