package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

// detector turns missing heartbeats into failures. It counts only the time
// during which this monitor was listening and most nodes were alive. For the lost timeout, one of them must be in the silent node's zone.
type detector struct {
	timeouts       Timeouts
	heartbeatTimes map[placement.NodeID]time.Time
	// listenTime is the start of this term, or the end of the latest stall of this process.
	listenTime time.Time
	// outageTime is the latest time at which half of the nodes were silent.
	outageTime time.Time
	// zoneOutageTimes has the latest time at which all active nodes of a zone were silent.
	zoneOutageTimes map[string]time.Time
	checkTime       time.Time
	overdue         map[placement.NodeID]bool
}

// failures is the result of one check.
type failures struct {
	// rows holds the nodes that are newly down or lost.
	rows []placement.Node
	// overdue holds the nodes that have been silent for Timeouts.Promote.
	overdue map[placement.NodeID]bool
	// isNew says that the check found something that the previous one did not.
	isNew bool
}

func newDetector(timeouts Timeouts, now time.Time) *detector {
	return &detector{
		timeouts: timeouts, heartbeatTimes: map[placement.NodeID]time.Time{}, zoneOutageTimes: map[string]time.Time{}, listenTime: now, checkTime: now,
	}
}

func (d *detector) recordHeartbeat(node placement.NodeID, now time.Time) {
	d.heartbeatTimes[node] = now
}

func (d *detector) measureSilence(node placement.NodeID, now time.Time) time.Duration {
	return min(now.Sub(d.heartbeatTimes[node]), now.Sub(d.listenTime))
}

// isOutage reports whether at least half of the active nodes are silent. The
// cause is then more likely the network or the power than the nodes' disks.
// Silent nodes that are in no group do not count, since losing them moves no data.
func (d *detector) isOutage(m *placement.Map, now time.Time) bool {
	answeringCount, silentCount := 0, 0
	isSilent := make([]bool, len(m.Nodes)+1)
	for _, node := range m.Nodes {
		switch {
		case node.State != placement.NodeActive:
		case d.measureSilence(node.ID, now) >= d.timeouts.Down:
			isSilent[node.ID] = true
			silentCount++
		default:
			answeringCount++
		}
	}
	return silentCount >= answeringCount && countMembers(m, isSilent) >= answeringCount
}

// countMembers counts the nodes that are in a group, among those set in isSelected, which it modifies.
func countMembers(m *placement.Map, isSelected []bool) (count int) {
	for _, group := range m.Groups {
		for _, member := range group.Members {
			if isSelected[member.Node] {
				isSelected[member.Node] = false
				count++
			}
		}
	}
	return count
}

// recordZoneOutages finds the zones in which no active node answers. Such a zone usually returns
// with its disks, and the others may lack the space for a third of all data.
func (d *detector) recordZoneOutages(m *placement.Map, now time.Time) {
	silentZones := placement.ListZones(m.Nodes)
	for _, id := range m.ListNodesInState(placement.NodeActive) {
		if d.measureSilence(id, now) < d.timeouts.Down {
			silentZones = slices.DeleteFunc(silentZones, func(zone string) bool { return zone == m.GetNode(id).Zone })
		}
	}
	if len(silentZones) > 0 && m.UsesZones() {
		for _, zone := range silentZones {
			d.zoneOutageTimes[zone] = now
		}
	}
}

func (d *detector) detectFailures(m *placement.Map, now time.Time) failures {
	if now.Sub(d.checkTime) > max(d.timeouts.Down/2, 2*servertiming.TickInterval) {
		d.listenTime = now
	}
	d.checkTime = now
	if d.isOutage(m, now) {
		d.outageTime = now
	}
	d.recordZoneOutages(m, now)
	result := failures{overdue: map[placement.NodeID]bool{}}
	for _, node := range m.Nodes {
		silence := d.measureSilence(node.ID, now)
		if silence < d.timeouts.Down {
			continue
		}
		row := node
		row.IsUp = false
		silence = min(silence, now.Sub(d.outageTime))
		if silence >= d.timeouts.Promote {
			result.overdue[node.ID] = true
		}
		if min(silence, now.Sub(d.zoneOutageTimes[node.Zone])) >= d.timeouts.Lost && node.State == placement.NodeActive {
			row.State = placement.NodeLost
		}
		if row != node {
			result.rows = append(result.rows, row)
		}
	}
	result.isNew = len(result.rows) > 0 || !maps.Equal(result.overdue, d.overdue)
	d.overdue = result.overdue
	return result
}
