package cluster

import "github.com/pumice-fleetworks/picket/internal/protocol/placement"

// ChooseConnectedNode returns a usable node that has answered this client, or else a reachable one, or 0.
// A client keeps choosing the same node, and many clients spread evenly.
func (v *View) ChooseConnectedNode() (chosen placement.NodeID) {
	for _, isEligible := range []func(placement.NodeID) bool{v.IsUsable, v.IsReachable} {
		for index, p := range v.peers {
			if node := placement.NodeID(index + 1); p.reading.Load() != nil && isEligible(node) && (chosen == 0 || p.Rank > v.GetPeer(chosen).Rank) {
				chosen = node
			}
		}
		if chosen != 0 {
			break
		}
	}
	return chosen
}
