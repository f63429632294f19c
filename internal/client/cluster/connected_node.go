package cluster

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

// ChooseConnectedNode returns a reachable node that has answered this client, or 0. The choices of many clients spread evenly.
func (v *View) ChooseConnectedNode() (chosen placement.NodeID) {
	for index, p := range v.peers {
		if node := placement.NodeID(index + 1); p.reading.Load() != nil && v.IsReachable(node) && (chosen == 0 || p.Rank > v.GetPeer(chosen).Rank) {
			chosen = node
		}
	}
	return chosen
}
