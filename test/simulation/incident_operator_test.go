package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/monitor/recovery"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// operatorDelay is the time for which the status must show a problem before the operator accepts a loss.
const operatorDelay = 4 * time.Second

// tryCommand is the operator who acts during the faults, and before all nodes are back.
func (in *incident) tryCommand() {
	if in.needsMapRestore {
		in.restoreMap(false)
	} else if in.random.drawBool(0.5) {
		in.runRecovery()
	}
}

// finishIncident follows docs/operations.md until the cluster is healthy.
func (in *incident) finishIncident() {
	if in.random.drawBool(0.5) {
		in.sleepFor(registrationDelay)
		in.tryCommand()
		in.sleepFor(in.random.drawDuration(incidentPhaseTime, 1))
	}
	for slices.ContainsFunc(in.listHosts(), (*nodeHost).isDestroyed) {
		in.returnNode()
	}
	in.isolatedHosts.Clear()
	in.requireSuccess("finish the incident (I4)", in.waitUntil(in.followManual))
	if in.random.drawBool(0.5) {
		in.sleepFor(in.random.drawDuration(incidentPhaseTime, 1))
		in.swapDirectory()
		in.requireSuccess("replace a leftover directory (I4)", in.waitUntil(in.followManual))
	}
	in.endPermittedLosses()
	for _, model := range in.databases {
		model.isSuspended.Store(false)
	}
}

// followManual takes the operator's next step. It returns nil if none is left.
func (in *incident) followManual() error {
	if in.noteGroupSizes(); in.needsMapRestore {
		in.sleepFor(registrationDelay)
		in.restoreMap(true)
		return errors.New("the monitors lack the map")
	}
	for _, host := range in.listHosts() {
		if !in.isRefused(host) {
			continue
		}
		if !in.getNodeState(host).mayBeRefused {
			in.reportFailure("%s is refused, although its disk has missed no restore and no recovery (I4)", host.name)
		}
		in.logger.Info("OPERATOR empties the refused " + host.name)
		in.sleepFor(in.random.drawDuration(2*time.Second, 4))
		in.stopNode(host)
		in.installDisk(host, nil)
		in.startNode(host)
	}
	evaluated := in.evaluateStatus()
	isWaiting := evaluated.Groups.Waiting > 0 && slices.ContainsFunc(evaluated.Nodes, func(row status.Node) bool { return row.CatchUpCount > 0 })
	if hasPersisted(&in.waitingSince, isWaiting) && in.countLostDisks() > 1 || in.admitClients != nil {
		in.runRecovery()
		return errors.New("groups wait for a recovery")
	}
	if hasPersisted(&in.damagedSince, evaluated.DamagedDatabaseCount > 0 && !isWaiting) {
		in.deleteDamagedDatabases()
	}
	for _, host := range in.listHosts() {
		if in.getNodeState(host).excludedDatabases != "" {
			in.checkExcludedDisk(host, in.readCurrentDisk(host))
			return fmt.Errorf("%s does not refuse a disk of another history (I3)", host.name)
		}
		if !in.isRegistered(host) {
			return fmt.Errorf("%s is not registered", host.name)
		}
	}
	return checkStatusHealth(evaluated)
}

// hasPersisted reports whether isTrue has held for operatorDelay, and then starts that delay again.
func hasPersisted(since *time.Time, isTrue bool) bool {
	isDue := isTrue && !since.IsZero() && time.Since(*since) >= operatorDelay
	if isDue || !isTrue {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = time.Now()
	}
	return isDue
}

func (in *incident) isRegistered(host *nodeHost) bool {
	report, row := host.getReport(), in.monitors.getMap().GetNode(host.id)
	return report != nil && row != nil && row.BootID == report.BootID
}

func (in *incident) countLostDisks() (count int) {
	for _, state := range in.nodeStates {
		if state.hasLostDisk {
			count++
		}
	}
	return count
}

// runRecovery names the nodes that are removed or have lost their disks, or every node if the applications wait for that.
func (in *incident) runRecovery() {
	clusterMap := in.monitors.getMap()
	named := slices.DeleteFunc(slices.Clone(in.listHosts()), func(host *nodeHost) bool {
		return clusterMap.GetNode(host.id) == nil || in.admitClients == nil && !host.isDestroyed() && !in.getNodeState(host).hasLostDisk
	})
	if in.random.drawBool(0.3) {
		in.interruptCommand()
	}
	in.permitLoss(named)
	start := time.Now()
	in.logger.Info("OPERATOR starts a recovery", "nodes", listHostIDs(named))
	request, acceptsOldDisks := &wire.Recover{Token: in.random.Uint64(), IsForced: true}, in.admitClients != nil || in.random.drawBool(0.5)
	for _, host := range named {
		if acceptsOldDisks && !host.isDestroyed() {
			request.OldNodes = append(request.OldNodes, host.id)
		} else {
			request.AbandonedNodes = append(request.AbandonedNodes, host.id)
		}
	}
	report, err := recovery.AwaitReport(in.ctx, request, in.callLeadingMonitor)
	in.logger.Info("OPERATOR has run a recovery", "report", fmt.Sprintf("%+v", report), "error", err)
	if err != nil {
		// The reply may have been lost.
		for _, host := range named {
			in.getNodeState(host).hasLostDisk, in.getNodeState(host).mayBeRefused = true, true
		}
		in.addCount("failed recoveries", 1)
	}
	if err != nil || !report.IsNeeded {
		return
	}
	in.addCount(recoveriesName, 1)
	in.branch.recoveryTime = start
	for _, id := range report.AbsentNodes {
		in.excludeDisk(in.getNode(id))
		in.losses.giveUpDisk(id)
	}
	if in.admitClients != nil {
		in.endPermittedLosses()
		in.admitClients()
		in.admitClients = nil
	}
}

// interruptCommand restarts a node or changes the leader within the duration of a command.
func (in *incident) interruptCommand() {
	host, leaderIndex := drawElement(in.random, in.listHosts()...), in.random.IntN(monitorCount)
	interrupt := drawElement(in.random, func() {
		host.cutPower()
		host.startProcess()
	}, func() {
		in.monitors.electLeader(leaderIndex)
		in.monitors.deposeOldLeaders()
	})
	time.AfterFunc(in.random.drawDuration(20*(in.NetworkDelay+in.DiskLatency+mapSaveLatency), 2), interrupt)
}

// restoreMap runs `picket monitor restore-map`. If the nodes of an announced restore have several histories and mayForce is set, it stops some.
func (in *incident) restoreMap(mayForce bool) {
	err := in.sendMapRestore(false)
	if mayForce && in.countLostDisks() > 0 {
		candidates := slices.DeleteFunc(in.drawHostOrder(), func(host *nodeHost) bool { return !in.getNodeState(host).hasLostDisk })
		for _, host := range candidates[:min(len(candidates), in.nodeCount-1)] {
			if !errors.Is(err, placement.ErrHistoryConflict) {
				break
			}
			in.logger.Info("OPERATOR stops "+host.name, "error", err)
			in.stopNode(host)
			defer in.startNode(host)
			err = in.sendMapRestore(true)
		}
	}
	if in.logger.Info("OPERATOR has run restore-map", "error", err); err == nil {
		in.addCount(mapRestoresName, 1)
		in.needsMapRestore = false
	}
}

func (in *incident) deleteDamagedDatabases() {
	databases := startOperatorWith(quorum.Options{Network: in.admin, Clock: newSkewedClock(0).readTime, Seeds: in.monitors.endpoints, Seed: in.random.Uint64()})
	defer databases.Close()
	ctx, cancel := context.WithTimeout(in.ctx, recoveryTimeout)
	defer cancel()
	damages, err := databases.FindDamage(ctx)
	in.logger.Info("OPERATOR has checked the databases", "damages", fmt.Sprintf("%+v", damages), "error", err)
	for _, damage := range damages {
		if lostCount := in.countLostDisks(); lostCount < min(placement.ReplicaCount, in.minMemberCount-1) {
			in.reportFailure("%+v is damaged after the loss of only %d disks (I2)", damage, lostCount)
		}
		model := in.databases[slices.IndexFunc(in.databases, func(model *database) bool { return model.name == damage.Name })]
		model.isSuspended.Store(true)
		endLoss := in.losses.beginLoss(permittedLoss{database: damage.Name})
		err := databases.DeleteDatabase(ctx, damage.Name, false)
		endLoss()
		if in.logger.Info("OPERATOR has deleted "+damage.Name, "error", err); err == nil {
			in.addCount("deleted damaged databases", 1)
			model.isSuspended.Store(false)
		}
	}
}

// isRefused reports whether the node has stopped because of its disk, or whether the leader lists it as conflicting.
func (in *incident) isRefused(host *nodeHost) bool {
	// The list keeps a node for some seconds after its process has ended.
	report := host.getReport()
	hasConflict := report != nil && !in.isCovered(report.GetPosition())
	return host.takeRefusalCount() > 0 || hasConflict && slices.Contains(in.listConflictingNodes(), host.id)
}

func (c *cluster) listConflictingNodes() (nodes []placement.NodeID) {
	for _, endpoint := range c.monitors.endpoints {
		if report, err := transport.Fetch[*wire.MonitorReport](c.ctx, c.auditor, endpoint, transport.ClassControl, &wire.GetMonitorReport{}); err == nil {
			nodes = append(nodes, report.ConflictingNodes...)
		}
	}
	return nodes
}

func (in *incident) isCovered(position placement.HistoryPosition) bool {
	return in.monitors.getMap().History.CoversPosition(position)
}

func (in *incident) sendMapRestore(isForced bool) error {
	var endpoints []transport.Endpoint
	for _, host := range in.listHosts() {
		endpoints = append(endpoints, host.getEndpoint())
	}
	_, err := status.RestoreMap(in.ctx, in.admin, endpoints, in.monitors.endpoints, isForced, func(request wire.Message) error {
		if position := request.(*wire.RestoreMap).Update.GetHistory().GetPosition(); !in.isCovered(position) {
			in.sentPositions = append(in.sentPositions, position)
		}
		_, err := in.callLeadingMonitor(in.ctx, request)
		if err != nil && strings.Contains(err.Error(), "nothing is left to restore") && slices.ContainsFunc(in.sentPositions, in.isCovered) {
			return nil // An earlier request has restored the map, and its reply was lost.
		}
		return err
	})
	return err
}
