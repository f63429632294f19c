package commitlog

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

var errNotConfirmed = errors.New("the member's state does not satisfy the predicate")

// SendToHome sends a request to each member of the home group of name.
func SendToHome(network transport.Network, clusterMap *placement.Map, name string, buildRequest func(wire.Route) wire.Message) (collector *fanout.Collector, majority int) {
	home := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
	return SendToHomeMembers(network, transport.ClassControl, clusterMap, name, home.Members, buildRequest), home.CountMajority()
}

// SendToHomeMembers is SendToHome for some of the members, in class.
func SendToHomeMembers(
	network transport.Network, class transport.TrafficClass, clusterMap *placement.Map, name string, members []placement.Member, buildRequest func(wire.Route) wire.Message,
) *fanout.Collector {
	home, collector := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)], fanout.NewCollector(len(members))
	for _, member := range members {
		request := buildRequest(wire.Route{Name: name, Generation: home.Generation, Joined: member.Joined})
		network.Send(transport.GetNodeEndpoint(clusterMap.GetNode(member.Node)), class, request, collector.AddRequest(member.Node))
	}
	return collector
}

// ConfirmAtHome reports whether predicate holds for the states of name on a majority of its home group.
// It fails if too few members answer, and none of them contradicts predicate.
func ConfirmAtHome(ctx context.Context, network transport.Network, clusterMap *placement.Map, name string, predicate func(*wire.LockState) bool) (bool, error) {
	probes, majority := SendToHome(network, clusterMap, name, func(route wire.Route) wire.Message { return &wire.Probe{Route: route} })
	probes.Check = func(response *fanout.Response) error {
		state, err := wire.GetBody[*wire.LockState](&response.Reply)
		if err != nil {
			return err
		}
		if state.Floors = state.Floors.LimitDenials(clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]); !predicate(state) {
			return errNotConfirmed
		}
		return nil
	}
	err := probes.AwaitSuccesses(ctx, majority)
	if err != nil && probes.HasFailure(errNotConfirmed) {
		return false, nil
	}
	return err == nil, err
}
