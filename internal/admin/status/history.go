package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// CheckMapHistory fails if c.Map, the newest map, does not descend from the maps of several nodes. It can then be that of a node
// that has missed a restore, and would bring back the discarded history. A single such node may have registered with empty monitors.
func (c *Cluster) CheckMapHistory(ctx context.Context, network transport.Network) error {
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names := make([]string, len(c.Map.Nodes))
	var requests sync.WaitGroup
	for index, node := range c.Map.Nodes {
		requests.Go(func() {
			endpoint := transport.GetNodeEndpoint(&node)
			endpoint.Registration = placement.Registration{}
			m, err := fetchServerMap(requestCtx, network, endpoint)
			if err != nil || m.Version > c.Map.Version {
				return
			}
			// In one history, a node has stored the map of its own last registration, unless its disk has been restored.
			if m.ContradictsRows(c.Map.Nodes) || m.Version < node.BootVersion && !m.SharesHistory([]placement.Node{node}, 0) {
				names[index] = node.ID.GetName()
			}
		})
	}
	requests.Wait()
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) > 1 {
		return fmt.Errorf("map version %d is of another history than the maps of %s; stop those nodes to keep the history of that version, "+
			"or the nodes that have missed their restore to keep theirs, and add --force", c.Map.Version, strings.Join(names, ", "))
	}
	return ctx.Err()
}
