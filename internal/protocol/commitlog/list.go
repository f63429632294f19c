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

// ListStates returns the merged lock objects of a group in name order.
// firstPages holds the members' successful responses to request.
func ListStates(ctx context.Context, network transport.Network, clusterMap *placement.Map,
	request wire.ListLocks, firstPages []fanout.Response,
) ([]wire.LockState, error) {
	var states []wire.LockState
	for _, response := range firstPages {
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(response.Node))
		page, err := wire.GetBody[*wire.LockList](&response.Reply)
		for err == nil && !page.IsLastPage && len(page.Locks) > 0 {
			states = append(states, page.Locks...)
			request.AfterName = page.Locks[len(page.Locks)-1].Name
			page, err = transport.Fetch[*wire.LockList](ctx, network, endpoint, transport.ClassControl, &request)
		}
		if err != nil {
			return nil, err
		}
		states = append(states, page.Locks...)
	}
	return MergeStatesByName(states), nil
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
