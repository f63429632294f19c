package monitor

import (
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxCommandCount bounds the requests that wait for the next map version.
const maxCommandCount = 2 * placement.MaxNodeID

var errMapObsolete = fmt.Errorf("%w: a node holds a newer map", wire.StatusNotLeader)

// leader is the state of one term. Monitor.mutex guards it.
type leader struct {
	logger   *slog.Logger
	current  *placement.Map
	detector *detector
	disks    *diskRegistry
	reports  status.Reports
	commands []*command
	updates  *updateCache
	window   updateWindow
	// areMonitorsUpgraded is Options.AreMonitorsUpgraded.
	areMonitorsUpgraded func() bool
	// isMapObsolete is set once a node has reported a version above current.
	isMapObsolete bool
	needsPlan     bool
	planTime      time.Time

	// audit is the report of the latest audit, or nil. auditRequests wait for the next one.
	audit               *wire.AuditReport
	auditRequests       []*command
	auditSignal         chan struct{}
	isMoveAwaitingAudit bool
	recoveries          recoveryQueue
	// restoredNodes is change.restoredNodes for the next version.
	restoredNodes map[placement.NodeID]bool
}

func newLeader(current *placement.Map, diskRecords wire.DiskRecords, options Options) *leader {
	return &leader{
		logger: options.Logger, current: current, detector: newDetector(options.Timeouts, time.Now()), disks: newDiskRegistry(diskRecords),
		reports: status.Reports{}, updates: newUpdateCache(), window: updateWindow{transfers: map[placement.NodeID]transfer{}},
		recoveries:          recoveryQueue{signal: make(chan struct{}, 1)},
		areMonitorsUpgraded: options.AreMonitorsUpgraded, auditSignal: make(chan struct{}, 1), restoredNodes: map[placement.NodeID]bool{},
	}
}

func (l *leader) publishMap(next *placement.Map) {
	if next != l.current {
		l.current, l.needsPlan, l.isMapObsolete = next, true, false
	}
}

func (l *leader) queueCommand(command *command) error {
	if len(l.commands) >= maxCommandCount {
		return fmt.Errorf("%w: %d requests wait for the map", wire.StatusOverloaded, len(l.commands))
	}
	l.commands = append(l.commands, command)
	return nil
}

// answerHeartbeat returns the update for the sender of report.
func (l *leader) answerHeartbeat(report *wire.NodeReport) (*wire.MapUpdate, error) {
	update, err := l.startUpdate(report, time.Now())
	if err != nil && report.IsInitialized {
		// The node has a map to work with, and would take an error for a change of leader.
		update, err = &wire.MapUpdate{Update: placement.Update{Since: report.MapVersion, Version: report.MapVersion}}, nil
	}
	if err != nil {
		return nil, err
	}
	answer := *update // Other replies share update.
	answer.Disks = l.disks.listRecords(l.current, report.Node)
	return &answer, nil
}

func (l *leader) startUpdate(report *wire.NodeReport, now time.Time) (*wire.MapUpdate, error) {
	if !l.window.admitRequest(report, now) && report.MapVersion < l.current.Version {
		return nil, errWindowFull
	}
	update, err := l.updates.getUpdate(l.current, report.MapVersion)
	if err == nil {
		l.window.addTransfer(report, update.Preencode(), now)
	}
	return update, err
}

// recordHeartbeat notes that the node is alive, and reports whether the reply must wait for the store.
func (l *leader) recordHeartbeat(heartbeat *wire.Heartbeat, now time.Time) (needsStore bool, err error) {
	report := &heartbeat.Report
	// The positions and the map of a node that has missed a restore must change nothing.
	if err := l.checkReturningWitness(heartbeat); err != nil {
		return false, err
	}
	l.disks.recordHeartbeat(heartbeat)
	if report.MapVersion > l.current.Version && !l.isMapObsolete {
		// Either another monitor has saved a version, or the monitors have lost their disks,
		// and new versions would reuse the numbers of others. The store tells which.
		l.isMapObsolete, l.needsPlan = true, true
	}
	if l.isMapObsolete {
		return false, errMapObsolete
	}
	row := l.current.GetNode(report.Node)
	if row.IsRetired() || isFromReplacedProcess(row, report) {
		return false, nil
	}
	if l.isFromSecondProcess(row, heartbeat, now) {
		return false, fmt.Errorf("%w: another process runs as %s, at %s", wire.StatusDenied, row.ID.GetName(), row.Address)
	}
	if !report.IsInitialized {
		// A node that reads IsInitialized=false votes with an empty disk, so a deposed leader must not say so.
		return row == nil || !row.IsInitialized, nil
	}
	previous, hasPrevious := l.reports[report.Node]
	if !hasPrevious || previous.MapVersion != report.MapVersion || len(previous.Groups)+len(report.Groups) > 0 {
		l.needsPlan = true
	}
	l.reports.AddReport(report)
	l.detector.recordHeartbeat(report.Node, now)
	if row != nil && row.IsInitialized && row.BootID != report.BootID && l.disks.awaitsWitness(l.current, row.ID, l.detector.timeouts.Down) {
		return false, nil
	}
	return row == nil || *row != registerNode(*row, heartbeat) || hasUnrecordedOldDisk(row, heartbeat), nil
}

// startChange takes the inputs of the next version, or returns nil if there is nothing to do.
func (l *leader) startChange(now time.Time) *change {
	failures := l.detector.detectFailures(l.current, now)
	needsPlan := l.needsPlan || failures.isNew && !l.isMapObsolete || now.Sub(l.planTime) >= servertiming.ReplanInterval
	if len(l.commands) == 0 && !needsPlan {
		return nil
	}
	next := &change{
		base: l.current, commands: l.commands, reports: maps.Clone(l.reports),
		failures: failures, isMapObsolete: l.isMapObsolete, logger: l.logger, audit: l.audit,
		recoveryEdit: l.recoveries.edit, suspendsPlanner: l.recoveries.suspendsPlanner,
		restoredNodes: maps.Clone(l.restoredNodes), clusterVersion: l.getSupportedClusterVersion(),
	}
	clear(l.restoredNodes)
	l.commands, l.needsPlan, l.planTime, l.recoveries.edit = nil, false, now, nil
	return next
}
