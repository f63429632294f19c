package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// This file checks the copies behind each acknowledgement and each trim. It reads only the labels in the map, and calls nothing of placement.CopyRule.

// copySet has the nodes that have acknowledged one write, and the generations under which they did.
type copySet struct {
	nodes       []string
	generations []uint64
	// isBatch distinguishes a write to a shard from one to a log.
	isBatch bool
}

func (s *copySet) addCopy(node string, generation uint64) {
	if index, isFound := slices.BinarySearch(s.nodes, node); !isFound {
		s.nodes = slices.Insert(s.nodes, index, node)
	}
	if index, isFound := slices.BinarySearch(s.generations, generation); !isFound {
		s.generations = slices.Insert(s.generations, index, generation)
	}
}

func addCopyOf[K comparable](sets map[K]copySet, key K, node string, generation uint64) {
	set := sets[key]
	set.addCopy(node, generation)
	sets[key] = set
}

// checkDurability succeeds if copies suffice under a map that their writer can have had: one in which the group has one of their generations.
func (c *cluster) checkDurability(index placement.GroupIndex, copies copySet) error {
	var holders []placement.NodeID
	for _, name := range copies.nodes {
		holders = append(holders, c.findNode(name).id)
	}
	err := errors.New("it has no copy, expected three copies (P6)")
	for _, generation := range copies.generations {
		for version := generation; ; version++ {
			saved, isSaved := c.monitors.mapsByVersion.Load(version)
			if !isSaved && version < c.monitors.getMap().Version {
				continue
			}
			if !isSaved || saved.(*placement.Map).Groups[index].Generation != generation {
				break
			}
			if err = c.checkHolders(saved.(*placement.Map), index, holders, copies.isBatch); err == nil {
				return nil
			}
		}
	}
	return err
}

func (c *cluster) checkHolders(m *placement.Map, index placement.GroupIndex, holders []placement.NodeID, isBatch bool) error {
	holders = slices.DeleteFunc(slices.Clone(holders), func(id placement.NodeID) bool { return m.GetNode(id) == nil })
	var members, upMembers, activeNodes, presentNodes []placement.NodeID
	holdingMembers := slices.DeleteFunc(slices.Clone(m.Groups[index].Members), func(member placement.Member) bool { return !slices.Contains(holders, member.Node) })
	holdingReplicas := slices.DeleteFunc(slices.Clone(m.Groups[index].Members[:3]), func(member placement.Member) bool { return !slices.Contains(holdingMembers, member) })
	ignoresSilentMembers := (!isBatch || len(holdingReplicas) >= 2) && len(holdingMembers) >= m.Groups[index].CountMajority()
	for _, member := range m.Groups[index].Members {
		if members = append(members, member.Node); m.GetNode(member.Node).IsUp && (!ignoresSilentMembers || slices.Contains(holders, member.Node)) {
			upMembers = append(upMembers, member.Node)
		}
	}
	// Only a majority of the members may settle for their rack, and for a batch only with two replicas or while the others are down.
	if slices.ContainsFunc(holders, func(id placement.NodeID) bool { return id == m.Groups[index].Leaving && !slices.Contains(members, id) }) {
		upMembers = members
	}
	// A cluster that starts with zones keeps them, whatever its map says.
	usesZones := c.ZoneCount > 0 || c.Zones != "" || m.Settings.ZoneMode == placement.ZonesEnabled
	for _, row := range m.Nodes {
		if row.Address == "" || row.State.IsRemoved() || usesZones && row.Zone == "" {
			continue
		}
		if presentNodes = append(presentNodes, row.ID); row.State == placement.NodeActive {
			activeNodes = append(activeNodes, row.ID)
		}
	}
	if len(holders) < 2 || len(holders) == 2 && (len(members) > 3 || len(activeNodes) > 3) {
		return fmt.Errorf("it is on the nodes %v in a cluster of %d, expected three copies (P6)", holders, len(activeNodes))
	}
	countDomains := func(nodes []placement.NodeID, getName func(*placement.Node) string) int {
		names := map[string]bool{}
		for _, id := range nodes {
			names[getName(m.GetNode(id))] = true
		}
		delete(names, "")
		return len(names)
	}
	getZone := func(row *placement.Node) string {
		if usesZones {
			return row.Zone
		}
		return ""
	}
	getRack := func(row *placement.Node) string { return getZone(row) + "/" + cmp.Or(row.Rack, row.Address) }
	getHost := func(row *placement.Node) string { return cmp.Or(row.HostLabel, row.Address) }
	var domain string
	switch {
	case countDomains(holders, getZone) < 2 && countDomains(members, getZone) >= 2:
		domain = "zone"
	case countDomains(holders, getHost) < 2 && countDomains(members, getHost) >= 2 && countDomains(presentNodes, getHost) >= 3:
		domain = "host"
	case countDomains(holders, getRack) < 2 && countDomains(upMembers, getRack) >= 2 && countDomains(presentNodes, getRack) >= 3:
		domain = "rack"
	default:
		return nil
	}
	return fmt.Errorf("its nodes %v are in one %s, although the members are %v at map version %d", holders, domain, members, m.Version)
}

type chunkKey struct {
	name string
	id   wire.ChunkID
}

func (o *observer) addChunkCopy(node string, request *wire.WriteChunk) {
	key := chunkKey{request.Name, request.ID}
	if o.chunkCopies[key] == nil {
		o.chunkCopies[key] = map[placement.GroupIndex]copySet{}
	}
	addCopyOf(o.chunkCopies[key], o.cluster.Layout.ResolveLogGroup(request.Name, request.Group), node, request.Generation)
}

// checkChunkCopies succeeds if the chunk is durable in one of the groups that have received it.
func (o *observer) checkChunkCopies(name string, id wire.ChunkID) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	copies, err := o.chunkCopies[chunkKey{name, id}], errors.New("no node has acknowledged it (P6)")
	for _, index := range slices.Sorted(maps.Keys(copies)) {
		if err = o.cluster.checkDurability(index, copies[index]); err == nil {
			break
		}
	}
	return err
}

func (o *observer) addCheckpointCopy(node string, request *wire.SetCheckpoint) {
	if o.checkpointCopies[request.Name] == nil {
		o.checkpointCopies[request.Name] = map[uint64]copySet{}
	}
	addCopyOf(o.checkpointCopies[request.Name], request.Checkpoint.LSN, node, request.Generation)
}

// checkCheckpointCopies requires that no log outside the home group is trimmed before its checkpoint is durable there.
func (o *observer) checkCheckpointCopies(request *wire.TrimLog) {
	if err := o.cluster.checkDurability(o.cluster.Layout.GetLockGroup(request.Name), o.checkpointCopies[request.Name][request.Position.LSN]); err != nil {
		o.cluster.reportFailure("a trim of %s needs checkpoint %d: %v", request.Name, request.Position.LSN, err)
	}
}
