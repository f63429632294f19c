package repair

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// listConcurrency limits the peers that are asked at a time, and with it the handshakes of a new process.
const listConcurrency = 12

// listing is one peer's shards in one group.
type listing struct {
	node       *placement.Node
	mapVersion uint64
	shards     []wire.ShardState
	hints      []wire.HintRange
	// isInspected, isDamaged and isUnverified are from the peer's whole answer, for all groups.
	isInspected             bool
	isDamaged, isUnverified map[shardstore.Key]bool
}

// newListing omits the shards and hints of list.
func newListing(node *placement.Node, list *wire.ShardList) listing {
	return listing{node: node, isInspected: list.IsInspected, isDamaged: collectKeys(list.DamagedShards), isUnverified: collectKeys(list.UnverifiedShards)}
}

func collectKeys(states []wire.ShardState) map[shardstore.Key]bool {
	keys := make(map[shardstore.Key]bool, len(states))
	for _, state := range states {
		keys[shardstore.GetKey(&state)] = true
	}
	return keys
}

// isVerified reports whether another copy of the shard may be deleted on the strength of this one.
func (l *listing) isVerified(key shardstore.Key) bool { return l.isIntact(key) && !l.isUnverified[key] }

func (l *listing) isIntact(key shardstore.Key) bool {
	return l.isInspected && !l.isDamaged[key]
}

// groupInventory is what the peers of a group have answered, in node order.
type groupInventory struct {
	group    *placement.Group
	peers    []placement.NodeID
	listings []listing
	// hasOwnHints says that the node itself stores hints in the group.
	hasOwnHints bool
	// ownSize is the size of its shards there.
	ownSize uint64
}

func (s *groupInventory) findListing(node placement.NodeID) *listing {
	for index := range s.listings {
		if s.listings[index].node.ID == node {
			return &s.listings[index]
		}
	}
	return nil
}

// listPeers returns the other nodes that can have shards of group. A standby may be a former replica.
func listPeers(group *placement.Group, formerHolders []placement.NodeID, self placement.NodeID) []placement.NodeID {
	peers := slices.Concat(group.ListShardHolders(), formerHolders, placement.ListNodes(group.Members[placement.ReplicaCount:]))
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(node placement.NodeID) bool { return node == self })
}

func isHolder(group *placement.Group, node placement.NodeID) bool {
	isNode := func(member placement.Member) bool { return member.Node == node }
	return group.Leaving == node || slices.ContainsFunc(group.Members[:placement.ReplicaCount], isNode)
}

// fetchInventories lists the peers' shards in each group of which the node is a holder or has shards.
// skipped has the progress of the groups that skipsConvergedGroups has left out.
func (r *Repairer) fetchInventories(
	ctx context.Context, clusterMap *placement.Map, skipsConvergedGroups bool,
) (inventories []*groupInventory, skipped map[placement.GroupIndex]groupProgress, peerCount int) {
	skipped = make(map[placement.GroupIndex]groupProgress)
	inventoriesByPeer := make(map[placement.NodeID][]*groupInventory)
	storedGroups, hintGroups, formerHolders := r.ListStoredGroups(), r.options.Hints.ListGroups(), r.takeFormerHolders(clusterMap)
	for _, group := range clusterMap.Groups {
		if _, isStored := slices.BinarySearch(storedGroups, group.Index); isStored || isHolder(group, r.options.NodeID) {
			if progress := r.getGroupProgress(group); skipsConvergedGroups && len(formerHolders[group.Index]) == 0 &&
				progress.isConverged(group, clusterMap.GetNode(r.options.NodeID)) {
				skipped[group.Index] = progress
				continue
			}
			inventory := &groupInventory{group: group, peers: listPeers(group, formerHolders[group.Index], r.options.NodeID)}
			_, inventory.hasOwnHints = slices.BinarySearch(hintGroups, group.Index)
			inventories = append(inventories, inventory)
			for _, peer := range inventory.peers {
				inventoriesByPeer[peer] = append(inventoriesByPeer[peer], inventory)
			}
		}
	}
	peers := slices.Sorted(maps.Keys(inventoriesByPeer))
	answers := make([]map[placement.GroupIndex]*listing, len(peers))
	var requests errgroup.Group
	requests.SetLimit(listConcurrency)
	for index, peer := range peers {
		node, timeout := clusterMap.GetNode(peer), servertiming.ShardListTimeout
		if !node.IsUp {
			timeout = servertiming.DownShardListTimeout
		}
		answers[index] = make(map[placement.GroupIndex]*listing)
		requests.Go(func() error {
			peerContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			r.listPeer(peerContext, clusterMap, node, inventoriesByPeer[peer], answers[index])
			return nil
		})
	}
	_ = requests.Wait() // A peer that fails has no listings.
	for index, peer := range peers {
		for _, inventory := range inventoriesByPeer[peer] {
			if answer := answers[index][inventory.group.Index]; answer != nil {
				inventory.listings = append(inventory.listings, *answer)
			}
		}
	}
	for _, inventory := range inventories {
		r.keepFormerHolders(inventory, formerHolders[inventory.group.Index])
	}
	return inventories, skipped, len(peers)
}

// listPeer adds to listings the groups for which node answers.
func (r *Repairer) listPeer(
	ctx context.Context, clusterMap *placement.Map, node *placement.Node, inventories []*groupInventory, listings map[placement.GroupIndex]*listing,
) {
	layout, self := clusterMap.Layout, clusterMap.GetNode(r.options.NodeID)
	request := &wire.ListShards{BootID: self.BootID}
	for _, inventory := range inventories {
		request.Groups = append(request.Groups, inventory.group.Index)
	}
	list, mapVersion, err := r.fetchList(ctx, node, request)
	// A peer that lacks this process's registration may have missed a restore, so it counts as reachable, but is no source.
	if errors.Is(err, wire.StatusStaleGeneration) {
		list, mapVersion, err = &wire.ShardList{}, 0, nil
	}
	if errors.Is(err, wire.StatusInternal) && len(inventories) > 1 {
		// This is how a server reports an answer above the size limit of a message.
		r.listPeer(ctx, clusterMap, node, inventories[:len(inventories)/2], listings)
		r.listPeer(ctx, clusterMap, node, inventories[len(inventories)/2:], listings)
		return
	} else if err != nil {
		r.options.Logger.Debug("listing shards failed", "peer", node.ID.GetName(), "error", err)
		return
	}
	answer := newListing(node, list)
	answer.mapVersion = mapVersion
	for _, group := range request.Groups {
		listings[group] = new(answer)
	}
	for _, state := range list.Shards {
		if target := listings[layout.GetShardGroup(state.Name, state.Shard)]; target != nil {
			target.shards = append(target.shards, state)
		}
	}
	for _, listed := range list.Hints {
		if target := listings[layout.GetShardGroup(listed.Name, listed.Shard)]; target != nil {
			target.hints = append(target.hints, listed)
		}
	}
}

func (r *Repairer) fetchList(ctx context.Context, node *placement.Node, request *wire.ListShards) (list *wire.ShardList, mapVersion uint64, err error) {
	reply, err := transport.Call(ctx, r.options.Network, transport.GetNodeEndpoint(node), transport.ClassBulk, request)
	if err != nil {
		return nil, 0, err
	}
	list, err = wire.GetBody[*wire.ShardList](&reply)
	return list, reply.MapVersion, err
}

// isComplete reports whether every peer has answered under the group's generation.
func (s *groupInventory) isComplete() bool {
	hasOldMap := func(answer listing) bool { return answer.mapVersion < s.group.Generation }
	return len(s.listings) == len(s.peers) && !slices.ContainsFunc(s.listings, hasOldMap)
}

// hasAllHints reports whether every peer has answered, and had read its hints by then.
func (s *groupInventory) hasAllHints() bool {
	return s.isComplete() && !slices.ContainsFunc(s.listings, func(answer listing) bool { return !answer.isInspected })
}

// expectsFurtherHints reports whether a peer that is not lost has yet to list its hints. A group without a standby has none.
func (s *groupInventory) expectsFurtherHints(clusterMap *placement.Map) bool {
	return len(s.group.Members) > placement.ReplicaCount && slices.ContainsFunc(s.peers, func(peer placement.NodeID) bool {
		answer := s.findListing(peer)
		return (answer == nil || !answer.isInspected) && clusterMap.GetNode(peer).State != placement.NodeLost
	})
}

// listUnreachableMembers returns the other members that are up and have not answered.
func (s *groupInventory) listUnreachableMembers(clusterMap *placement.Map, self placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(placement.ListNodes(s.group.Members), func(node placement.NodeID) bool {
		return node == self || s.findListing(node) != nil || !clusterMap.GetNode(node).IsUp
	})
}

// coversCheckpoints reports whether the listings include a replica of every checkpoint that
// self can have missed. A checkpoint reaches at least two replicas, so one replica
// that is down may be absent. A peer that answers with an older map could still
// accept a checkpoint that is not addressed to self.
//
// That replica may have lost its disk since. Only package audit, which reads the checkpoints, can tell.
func (s *groupInventory) coversCheckpoints(clusterMap *placement.Map, self placement.NodeID) bool {
	absentCount := 0
	for index, holder := range s.group.ListShardHolders() {
		if answer := s.findListing(holder); holder == self || answer != nil && answer.mapVersion >= s.group.Generation {
			continue
		}
		if clusterMap.GetNode(holder).IsUp {
			return false
		}
		if index < placement.ReplicaCount {
			absentCount++
		}
	}
	return absentCount <= 1
}
