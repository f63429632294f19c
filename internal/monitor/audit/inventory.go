package audit

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// readConcurrency limits the nodes that are read at a time, and with it the handshakes of a new leader.
const readConcurrency = 64

type nodeInventory map[placement.GroupIndex]*wire.GroupInventory

// inventories holds the latest inventory of each node that has answered.
type inventories map[placement.NodeID]nodeInventory

func (i inventories) isVoter(node placement.NodeID, group placement.GroupIndex) bool {
	stored := i[node][group]
	return stored != nil && stored.IsVoter
}

// listMovedLogs returns, in no particular order, the parts of each log that voters hold outside its home group.
func (i inventories) listMovedLogs() map[wire.NameHash]logCopies {
	moved := map[wire.NameHash]logCopies{}
	for node, groups := range i {
		for _, list := range groups {
			for index := range list.Logs {
				if log := &list.Logs[index]; list.IsVoter && !log.IsHome {
					moved[log.Database] = append(moved[log.Database], logCopy{node, log})
				}
			}
		}
	}
	return moved
}

type inventoryReader struct {
	network     transport.Network
	getMap      func() *placement.Map
	inventories inventories
	silentNodes []placement.NodeID
	entryCount  int
}

// readNodes replaces the inventories of nodes, which may have duplicates.
func (r *inventoryReader) readNodes(ctx context.Context, nodes []placement.NodeID, listsCopies bool) {
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(node placement.NodeID) bool { return slices.Contains(r.silentNodes, node) })
	clusterMap, answers := r.getMap(), make([]nodeInventory, len(nodes))
	var requests errgroup.Group
	requests.SetLimit(readConcurrency)
	for index, node := range nodes {
		requests.Go(func() (err error) {
			answers[index], err = r.readPages(ctx, transport.GetNodeEndpoint(clusterMap.GetNode(node)), listsCopies)
			return err
		})
	}
	_ = requests.Wait() // A node that fails has no answer.
	for index, node := range nodes {
		if r.inventories[node] = answers[index]; answers[index] == nil {
			r.silentNodes = append(r.silentNodes, node)
		}
		for _, group := range answers[index] {
			r.entryCount += 1 + len(group.Checkpoints) + len(group.Logs) + len(group.Shards)
		}
	}
}

func (r *inventoryReader) readPages(ctx context.Context, endpoint transport.Endpoint, listsCopies bool) (nodeInventory, error) {
	inventory := nodeInventory{}
	for firstGroup := placement.GroupIndex(0); ; {
		pageContext, cancel := context.WithTimeout(ctx, servertiming.InventoryPageTimeout)
		request := &wire.GetInventory{FirstGroup: firstGroup, ListsCopies: listsCopies}
		page, err := transport.Fetch[*wire.Inventory](pageContext, r.network, endpoint, transport.ClassBulk, request)
		if cancel(); err != nil {
			return nil, err
		}
		for index, group := range page.Groups {
			inventory[group.Group], firstGroup = &page.Groups[index], group.Group+1
		}
		if page.IsLastPage {
			return inventory, nil
		}
	}
}
