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
// The maps of seeds locate the nodes that were restored at other addresses.
func (c *Cluster) CheckMapHistory(ctx context.Context, network transport.Network, seeds []transport.Endpoint) error {
	rows := c.listNodeAddresses(ctx, network, seeds)
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	names := make([]string, len(rows))
	var requests sync.WaitGroup
	for index, node := range rows {
		requests.Go(func() {
			endpoint := transport.GetNodeEndpoint(&node)
			endpoint.Registration = placement.Registration{}
			m, err := fetchServerMap(requestCtx, network, endpoint)
			if err != nil || m.Version > c.Map.Version {
				return
			}
			// In one history, a node has stored the map of its own last registration, unless its disk has been restored.
			if m.ContradictsRows(c.Map.Nodes) || m.Version < node.BootVersion && !listsStart(&node, m.GetNode(node.ID)) {
				names[index] = node.ID.GetName()
			}
		})
	}
	requests.Wait()
	slices.Sort(names)
	if names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" }); len(names) > 1 {
		return fmt.Errorf("map version %d is of another history than the maps of %s; stop those nodes to keep the history of that version, "+
			"or the nodes that have missed their restore to keep theirs, and add --force", c.Map.Version, strings.Join(names, ", "))
	}
	return ctx.Err()
}

// listsStart reports whether row has the last start of earlier, which may be nil, and so descends from it.
func listsStart(row, earlier *placement.Node) bool {
	return earlier != nil && slices.ContainsFunc(row.Starts[:], func(start placement.Start) bool {
		return start.BootVersion != 0 && start.BootVersion == earlier.BootVersion && start.MinIncarnation == earlier.Starts[0].MinIncarnation
	})
}

// listNodeAddresses returns the rows of c.Map, and a copy for each other address that the map of a seed has for that node.
func (c *Cluster) listNodeAddresses(ctx context.Context, network transport.Network, seeds []transport.Endpoint) []placement.Node {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	seedRows := make([][]placement.Node, len(seeds))
	var requests sync.WaitGroup
	for index, seed := range seeds {
		requests.Go(func() {
			if m, err := fetchServerMap(ctx, network, seed); err == nil {
				seedRows[index] = m.Nodes
			}
		})
	}
	requests.Wait()
	rows := slices.Clone(c.Map.Nodes)
	for _, other := range slices.Concat(seedRows...) {
		isListed := func(row placement.Node) bool { return row.ID == other.ID && row.Address == other.Address }
		if known := c.Map.GetNode(other.ID); known != nil && other.Address != "" && !slices.ContainsFunc(rows, isListed) {
			row := *known
			row.Address = other.Address
			rows = append(rows, row)
		}
	}
	return rows
}
