package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// pinShard needs no generation, like a read: the versions decide whether a replica may answer.
func (n *Node) pinShard(peer *transport.Peer, request *wire.PinShard) (wire.Message, error) {
	if err := n.checkShardReads(); err != nil {
		return nil, err
	}
	key, timeout := shardstore.Key{Name: request.Name, Shard: request.Shard}, n.clusterMap.Load().LeaseDuration
	switch request.Action {
	case wire.PinCreate:
		version, err := n.shards.CreatePin(key, request.PinID, peer.GetURI().String(), timeout)
		return &version, err
	case wire.PinRenew:
		return nil, n.shards.RenewPin(key, request.PinID, timeout)
	case wire.PinRelease:
		n.shards.ReleasePin(key, request.PinID)
		return nil, nil
	}
	return nil, fmt.Errorf("%w: pin action %d, expected at most %d", wire.StatusInvalid, request.Action, wire.PinRelease)
}
