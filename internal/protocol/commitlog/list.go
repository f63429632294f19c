package commitlog

import (
	"context"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// FetchLockLists returns one list with all pages for each of firstPages, the members' successful responses to request.
func FetchLockLists(ctx context.Context, network transport.Network, clusterMap *placement.Map,
	request wire.ListLocks, firstPages []fanout.Response,
) ([]*wire.LockList, error) {
	lists := make([]*wire.LockList, len(firstPages))
	for index, response := range firstPages {
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(response.Node))
		page, err := wire.GetBody[*wire.LockList](&response.Reply)
		if err != nil {
			return nil, err
		}
		list := *page
		for !page.IsLastPage && len(page.Locks) > 0 {
			request.AfterName = page.Locks[len(page.Locks)-1].Name
			if page, err = transport.Fetch[*wire.LockList](ctx, network, endpoint, transport.ClassControl, &request); err != nil {
				return nil, err
			}
			// The latest floors cover the names that the member has purged between the pages.
			list.Locks, list.Floors, list.Generation = append(list.Locks, page.Locks...), page.Floors, page.Generation
			list.IsVoter = list.IsVoter && page.IsVoter
			if page.StartGeneration != list.StartGeneration {
				list.StartGeneration = 0
			}
			list.DiskTick = min(list.DiskTick, page.DiskTick)
		}
		lists[index] = &list
	}
	return lists, nil
}

// MergeLockLists returns the merged lock objects of a group in name order, and its highest floors.
func MergeLockLists(lists []*wire.LockList) (states []wire.LockState, floors wire.Floors) {
	for _, list := range lists {
		states, floors = append(states, list.Locks...), wire.MergeFloors(floors, list.Floors)
	}
	return MergeStatesByName(states), floors
}

// MergeStatesByName returns one state for each name, in name order. It reuses the memory of states.
func MergeStatesByName(states []wire.LockState) []wire.LockState {
	slices.SortStableFunc(states, func(left, right wire.LockState) int { return strings.Compare(left.Name, right.Name) })
	merged := states[:0]
	for _, state := range states {
		if lastIndex := len(merged) - 1; lastIndex >= 0 && merged[lastIndex].Name == state.Name {
			merged[lastIndex] = MergeStates(merged[lastIndex], state)
		} else {
			merged = append(merged, state)
		}
	}
	return merged
}
