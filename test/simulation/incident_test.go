package simulation

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// An incident exceeds the fault model: it replaces several disks, or those of the monitors, and may need an operator.
// The seeds from incidentSeedOffset on check four invariants:
//
//   - I1: histories never combine. Each read, and at the end each replica, has exactly the content of one commit.
//   - I2: commits survive; see lossModel.
//   - I3: a disk of another history, or from before a recovery, stays unmodified.
//   - I4: no other disk is refused, and an operator who follows the manual makes the cluster healthy.
const (
	incidentSeedOffset = 2_000_000_000
	// incidentPhaseTime bounds the faults before an incident, and those during it.
	incidentPhaseTime = 8 * time.Second
	excludedDisksName = "checks of refused disks"
	recoveriesName    = "recoveries"
	mapRestoresName   = "restored maps"
)

// incidentRun is the state of one seed. Only the test's goroutine uses it.
type incidentRun struct {
	*injector
	faults     []fault
	stopFaults context.CancelFunc
	// round counts the times at which the cluster was healthy.
	round            int
	machineSnapshots []*machineSnapshot
	// branch is the history that the operator keeps.
	branch branch
}

// incident lasts until the cluster is healthy again.
type incident struct {
	*incidentRun
	nodeStates [maxNodeCount]incidentNode
	// stoppedShare and pausedShare are the tenths of the removed nodes that are stopped or paused. isolatedHosts has the names of the others.
	stoppedShare, pausedShare int
	isolatedHosts             sync.Map
	// isPartitionTotal leaves the isolated nodes only each other and one client.
	isPartitionTotal bool
	// displaced has the disks from just before the incident.
	displaced *machineSnapshot
	// needsMapRestore says that the operator keeps the history of the nodes, which the monitors lack.
	needsMapRestore bool
	// sentPositions has the position of each RestoreMap that the monitors lacked when it was sent.
	sentPositions []placement.HistoryPosition
	// admitClients is not nil while the applications wait for a recovery that names every node.
	admitClients func()
	// endLosses has the results of lossModel.beginLoss.
	endLosses []func()
	// minMemberCount is the size of the smallest group during the incident.
	minMemberCount int
	// waitingSince and damagedSince are zero unless the status has shown waiting groups, or damaged databases, from then on.
	waitingSince, damagedSince time.Time
}

type incidentNode struct {
	// hasLostDisk says that the disk was replaced or given up.
	hasLostDisk, mayBeRefused bool
	// maxPosition is the highest position of the replaced disks.
	maxPosition wire.DiskPosition
	// excludedDatabases, unless it is empty, is the diskContent.databases of a disk that the node must refuse.
	excludedDatabases string
}

func (in *incident) getNodeState(host *nodeHost) *incidentNode { return &in.nodeStates[host.id-1] }

// listIncidentFaults omits the faults that damage disks, because an incident must know which copies are left.
func listIncidentFaults() []fault {
	return slices.DeleteFunc(slices.Concat(listFaults(), listReplicaFaults()), func(candidate fault) bool {
		return slices.Contains([]string{"node loss", "disk wipe", "disk rollback", "disk corruption", "full disk", "shard file truncation"}, candidate.name)
	})
}

func runIncidentSeed(t *testing.T, seed uint64) (finished *cluster) {
	createSettings := func(random generator) settings {
		drawn := drawElement(random, drawSettings, drawSettings, drawSettings, drawRunFileSettings, addPurges(drawSettings))(random)
		drawn.HasIncidents, drawn.HasReaders, drawn.HasClockFaults = true, random.drawBool(0.3), false
		return drawn
	}
	runCluster(t, seed, createSettings, func(c *cluster, random generator) {
		ctx, stopWorkload := context.WithCancel(c.ctx)
		defer stopWorkload()
		w := startWorkload(ctx, c, random.forkGenerator(), random.drawBool(0.3), false)
		r := &incidentRun{injector: &injector{cluster: c, workload: w, random: random, nodeCount: c.NodeCount}}
		for _, host := range c.nodes {
			host.takeRefusalCount()
		}
		for range 1 + random.IntN(5) {
			r.faults = append(r.faults, drawElement(random, listIncidentFaults()...))
		}
		r.beginRound()
		r.endFaults()
		r.endRound()
		for range drawElement(random, 1, 1, 1, 2, 2, 3) {
			r.beginRound()
			r.runIncident()
			r.endRound()
		}
		stopWorkload()
		c.addCount("commits before recovery", c.commitCount.Load())
		w.requireRecovery()
		finished = c
	})
	return finished
}

func (r *incidentRun) listHosts() []*nodeHost { return r.nodes[:r.nodeCount] }

func (r *incidentRun) drawHostOrder() []*nodeHost {
	hosts := slices.Clone(r.listHosts())
	r.random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	return hosts
}

func (r *incidentRun) sleepFor(duration time.Duration) {
	r.requireSuccess("sleep", clock.Sleep(r.ctx, duration))
}

// beginRound starts faults, and takes snapshots among them.
func (r *incidentRun) beginRound() {
	r.faultContext, r.stopFaults = context.WithCancel(r.ctx)
	r.startLastingFaults()
	end := time.Now().Add(r.random.drawDuration(incidentPhaseTime, 0))
	for isFirst := true; isFirst || time.Now().Before(end); isFirst = false {
		r.injectFault(r.faults)
		if r.sleepFor(r.random.drawDuration(2*time.Second, 6)); isFirst || r.random.drawBool(0.5) {
			r.takeSnapshot()
		}
		r.sleepFor(r.random.drawDuration(2*time.Second, 1))
	}
}

func (r *incidentRun) endFaults() {
	r.stopFaults()
	r.active.Wait()
	r.logger.Info("FAULTS HAVE STOPPED")
}

// endRound makes every node store a tick that no snapshot has.
func (r *incidentRun) endRound() {
	r.monitors.electLeader(r.random.IntN(monitorCount))
	r.monitors.deposeOldLeaders()
	r.requireSuccess("recover (I4)", r.waitUntil(r.checkHealth))
	r.sleepFor(witnessDelay)
	r.round++
}

func (r *incidentRun) runIncident() {
	if r.random.drawBool(0.7) {
		r.waitForMessage()
	}
	in := &incident{incidentRun: r, displaced: r.takeSnapshot(), minMemberCount: placement.MaxMemberCount, isPartitionTotal: r.random.drawBool(0.5)}
	defer r.network.AddFilter(in.isolateHosts)()
	in.stoppedShare, in.pausedShare = drawElement(r.random, 0, 4, 5), drawElement(r.random, 0, 3, 5)
	in.noteGroupSizes()
	type kind struct {
		name  string
		start func()
	}
	chosen := drawElement(r.random,
		kind{"lost disks", in.loseDisks}, kind{"lost disks", in.loseDisks}, kind{"restored monitors", in.restoreMonitors},
		kind{"restored monitors", in.restoreMonitors}, kind{"blank monitors", in.emptyMonitors}, kind{"announced restore", in.restoreAnySnapshots})
	r.logger.Info("INCIDENT " + chosen.name)
	r.addCount("incident "+chosen.name, 1)
	chosen.start()

	for end := time.Now().Add(r.random.drawDuration(2*incidentPhaseTime, 0)); time.Now().Before(end); {
		r.sleepFor(r.random.drawDuration(2*time.Second, 1))
		drawElement(r.random, func() { r.injectFault(r.faults) }, in.returnNode, in.swapDirectory, in.tryCommand, in.tryCommand)()
	}
	r.endFaults()
	in.finishIncident()
}

func (in *incident) noteGroupSizes() {
	for _, group := range in.monitors.getMap().Groups {
		memberCount := len(group.Members)
		if group.ChangeGeneration != 0 && !group.IsRemoval() && len(group.Replaced) == 0 {
			memberCount-- // Until an added member has caught up, commits may be only on a majority of the others.
		}
		in.minMemberCount = min(in.minMemberCount, memberCount, in.NodeCount)
	}
}

// drawSnapshot prefers the recent ones.
func (in *incident) drawSnapshot(snapshots []*machineSnapshot) *machineSnapshot {
	return snapshots[len(snapshots)-1-in.random.drawSkewed(len(snapshots), 2)]
}

// loseDisks empties, restores or removes any number of nodes. The monitors keep their disks.
func (in *incident) loseDisks() {
	snapshot, maxDelay := in.drawSnapshot(in.machineSnapshots), drawElement(in.random, 0, 0, 2*time.Second)
	for _, host := range in.drawHostOrder()[:2+in.random.drawSkewed(in.nodeCount-1, 1)] {
		in.sleepFor(in.random.drawDuration(maxDelay, 8))
		choice := in.random.IntN(10)
		if choice < 3 {
			in.removeNode(host)
			continue
		}
		switch in.stopNode(host); {
		case choice < 6:
			in.installDisk(host, nil)
		case choice < 9:
			in.tryRestoreDisk(host, snapshot)
		default:
			in.tryRestoreDisk(host, in.drawSnapshot(in.machineSnapshots))
		}
		in.startNode(host)
	}
}

// replaceMonitors restarts the monitors on snapshot, or on empty disks if that is nil.
func (in *incident) replaceMonitors(snapshot *machineSnapshot) {
	for _, host := range in.listHosts() {
		// A node that has never voted has an empty disk, and joins any history.
		if state := in.getNodeState(host); in.needsMapRestore && in.readCurrentDisk(host).position == (wire.DiskPosition{}) {
			state.hasLostDisk, state.mayBeRefused = true, true
		}
	}
	in.monitors.killProcesses()
	if snapshot == nil {
		in.logger.Info("MONITORS are empty")
		in.monitors.emptyStore()
	} else {
		in.logger.Info("MONITORS are restored", "snapshot", formatTime(snapshot.time))
		snapshot.restoreMonitors()
	}
	in.noteGroupSizes()
	in.monitors.startProcesses()
}

// restoreMonitors restores the monitors and some nodes from one snapshot of an earlier round. The other nodes run, or are paused or stopped.
func (in *incident) restoreMonitors() {
	snapshot := in.drawSnapshot(slices.DeleteFunc(slices.Clone(in.machineSnapshots), func(other *machineSnapshot) bool { return other.round == in.round }))
	hosts, restoredCount := in.drawHostOrder(), drawElement(in.random, 0, in.random.IntN(in.nodeCount), in.nodeCount-2, in.nodeCount-1, in.nodeCount-1, in.nodeCount)
	restored, missing := hosts[:restoredCount], hosts[restoredCount:]
	in.needsMapRestore = len(missing) > len(restored) && in.random.drawBool(0.8)
	for _, host := range missing {
		if !in.needsMapRestore && in.random.drawBool(0.8) || in.random.drawBool(0.1) {
			in.removeNode(host)
		}
		if !in.needsMapRestore {
			in.excludeDisk(host)
		}
	}
	if !in.needsMapRestore {
		in.branch = snapshot.branch
		in.permitLoss(missing)
	} else if len(restored) > 1 {
		in.permitLoss(missing)
		in.permitLoss(restored)
	}
	maxDelay := drawElement(in.random, 0, 0, 2*time.Second)
	for _, host := range restored {
		if maxDelay == 0 {
			in.stopNode(host)
		}
	}
	in.replaceMonitors(snapshot)
	for _, host := range restored {
		in.sleepFor(in.random.drawDuration(maxDelay, 4))
		in.stopNode(host)
		in.installDisk(host, snapshot)
		in.startNode(host)
	}
}

// emptyMonitors may also empty two nodes, which can then register with the blank monitors.
func (in *incident) emptyMonitors() {
	in.needsMapRestore = true
	hosts, emptyCount, stopsAll := in.drawHostOrder(), in.random.IntN(min(3, in.minMemberCount-1)), in.random.drawBool(0.4)
	for index, host := range hosts {
		if index < emptyCount || stopsAll {
			in.stopNode(host)
		}
	}
	in.replaceMonitors(nil)
	for _, host := range hosts[:emptyCount] {
		in.installDisk(host, nil)
		in.startNode(host)
	}
}

// restoreAnySnapshots gives each machine its own snapshot, even one that no process can tell from a power loss. The applications wait for a recovery.
func (in *incident) restoreAnySnapshots() {
	in.admitClients = in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if strings.HasPrefix(message.Client, "client-") {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	hosts := in.drawHostOrder()
	in.permitLoss(hosts)
	restored := hosts[:drawElement(in.random, in.nodeCount, 1+in.random.IntN(in.nodeCount))]
	for _, host := range restored {
		in.stopNode(host)
	}
	round := in.drawSnapshot(in.machineSnapshots).round
	snapshots := slices.DeleteFunc(slices.Clone(in.machineSnapshots), func(other *machineSnapshot) bool { return other.round != round })
	switch in.random.IntN(3) {
	case 0:
		in.needsMapRestore = true
		in.replaceMonitors(nil)
	case 1:
		in.replaceMonitors(drawElement(in.random, snapshots...))
	}
	for _, host := range hosts {
		in.getNodeState(host).mayBeRefused = true
	}
	for _, host := range restored {
		in.installDisk(host, drawElement(in.random, snapshots...))
		in.startNode(host)
	}
}

func (in *incident) permitLoss(absent []*nodeHost) {
	in.endLosses = append(in.endLosses, in.losses.beginLoss(permittedLoss{absentNodes: listHostIDs(absent)}))
}

func (in *incident) endPermittedLosses() {
	for _, endLoss := range in.endLosses {
		endLoss()
	}
	in.endLosses = nil
}

func listHostIDs(hosts []*nodeHost) (ids []placement.NodeID) {
	for _, host := range hosts {
		ids = append(ids, host.id)
	}
	return ids
}

// returnNode starts one of the removed nodes, on its disk or on an empty one.
func (in *incident) returnNode() {
	for _, host := range in.drawHostOrder() {
		if !host.isDestroyed() {
			continue
		}
		if !in.needsMapRestore && in.random.drawBool(0.3) {
			in.stopNode(host)
			in.installDisk(host, nil)
		}
		in.startNode(host)
		return
	}
}

// swapDirectory restarts a node whose disk is lost on the disk that it had before, or on a leftover directory.
func (in *incident) swapDirectory() {
	host := drawElement(in.random, in.listHosts()...)
	if in.getNodeState(host).hasLostDisk && !in.needsMapRestore && in.admitClients == nil {
		in.stopNode(host)
		in.tryRestoreDisk(host, drawElement(in.random, in.displaced, in.drawSnapshot(in.machineSnapshots)))
		in.startNode(host)
	}
}
