package repair

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// NoteListRequest records that node has asked for the shards of groups. A node that
// the map no longer names asks as long as it has shards there, and it may have the
// last copy of a checkpoint. So it becomes a source too.
func (r *Repairer) NoteListRequest(node placement.NodeID, groups []placement.GroupIndex) {
	clusterMap := r.options.GetMap()
	if clusterMap == nil || clusterMap.GetNode(node) == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range groups {
		if int(index) >= len(clusterMap.Groups) {
			continue
		}
		group := clusterMap.Groups[index]
		if _, isMember := group.FindMember(node); !isMember && node != group.Leaving && isHolder(group, r.options.NodeID) {
			r.addFormerHolderLocked(index, node)
		}
	}
}

func (r *Repairer) addFormerHolderLocked(group placement.GroupIndex, node placement.NodeID) {
	if !slices.Contains(r.formerHolders[group], node) {
		r.formerHolders[group] = append(r.formerHolders[group], node)
	}
}

// takeFormerHolders returns and forgets the nodes noted since the previous round, as far as clusterMap has them and has not given up their disks.
func (r *Repairer) takeFormerHolders(clusterMap *placement.Map) map[placement.GroupIndex][]placement.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	formerHolders := r.formerHolders
	r.formerHolders = make(map[placement.GroupIndex][]placement.NodeID)
	for group, nodes := range formerHolders {
		formerHolders[group] = slices.DeleteFunc(nodes, func(node placement.NodeID) bool {
			row := clusterMap.GetNode(node)
			return row == nil || row.IsGivenUp()
		})
	}
	return formerHolders
}

// keepFormerHolders notes for the next round those of candidates that have listed shards or hints in inventory.
func (r *Repairer) keepFormerHolders(inventory *groupInventory, candidates []placement.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range candidates {
		if answer := inventory.findListing(node); answer != nil && len(answer.shards)+len(answer.hints) > 0 {
			r.addFormerHolderLocked(inventory.group.Index, node)
		}
	}
}
