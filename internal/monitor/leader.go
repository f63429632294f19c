package monitor

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// maxCommandCount bounds the requests that wait for the next map version.
const maxCommandCount = 2 * placement.MaxNodeID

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
	// history is that of current, and network sends requests under it.
	history *placement.HistoryTracker
	network transport.Network
	// conflicts has the latest heartbeat of each node whose position current does not cover.
	conflicts map[placement.NodeID]conflictingHeartbeat
	// conflictingNodes lists those nodes once the store has confirmed that no other monitor leads.
	conflictingNodes []placement.NodeID
	needsPlan        bool
	planTime         time.Time

	// audit is the report of the latest audit, or nil. auditRequests wait for the next one.
	audit               *wire.AuditReport
	auditRequests       []*command
	auditSignal         chan struct{}
	isMoveAwaitingAudit bool
	recoveries          recoveryQueue
}

func newLeader(current *placement.Map, diskRecords wire.DiskRecords, options Options) *leader {
	history := placement.NewHistoryTracker(current.History)
	return &leader{
		logger: options.Logger, current: current, detector: newDetector(options.Timeouts, time.Now()), disks: newDiskRegistry(diskRecords),
		reports: status.Reports{}, updates: newUpdateCache(), window: updateWindow{transfers: map[placement.NodeID]transfer{}},
		recoveries:          recoveryQueue{signal: make(chan struct{}, 1)},
		areMonitorsUpgraded: options.AreMonitorsUpgraded, auditSignal: make(chan struct{}, 1),
		history: history, network: transport.BindHistory(options.Network, history), conflicts: map[placement.NodeID]conflictingHeartbeat{},
	}
}

// publishMap takes a map that the store has committed, and that descends from l.current.
func (l *leader) publishMap(next *placement.Map) {
	l.current, l.needsPlan = next, l.needsPlan || next.Version != l.current.Version
	_ = l.history.AdoptHistory(&next.History) // Only a deposed leader can have adopted another history, and it commits nothing.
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
		update, err = &wire.MapUpdate{Update: placement.Update{Since: report.MapVersion}}, nil
	}
	if err != nil {
		return nil, err
	}
	answer := *update // Other replies share update.
	answer.Disks, answer.HistoryKey = l.disks.listRecords(l.current, report.Node), l.current.HistoryKey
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
	// The disk positions of another history, and those of a disk that is given up, must change nothing.
	if err := l.checkPosition(heartbeat, now); err != nil || hasMissedRecovery(l.current, report) {
		return false, err
	}
	l.disks.recordHeartbeat(heartbeat)
	row := l.current.GetNode(report.Node)
	if row.IsRetired() || isFromReplacedProcess(row, report) {
		return false, nil
	}
	if l.isFromSecondProcess(row, heartbeat, now) {
		return false, fmt.Errorf("%w: another process runs as %s, at %s", wire.StatusDenied, row.ID.GetName(), row.Address)
	}
	if !report.IsInitialized && l.isFrozen() {
		return false, errFrozen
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
	conflictingNodes := l.listConflictingNodes(now)
	needsPlan := l.needsPlan || failures.isNew && !l.isFrozen() || !slices.Equal(conflictingNodes, l.conflictingNodes) ||
		now.Sub(l.planTime) >= servertiming.ReplanInterval
	if len(l.commands) == 0 && !needsPlan {
		return nil
	}
	next := &change{
		base: l.current, commands: l.commands, reports: maps.Clone(l.reports),
		failures: failures, conflictingNodes: conflictingNodes, logger: l.logger, audit: l.audit,
		recoveryEdit: l.recoveries.edit, suspendsPlanner: l.recoveries.suspendsPlanner,
		clusterVersion: l.getSupportedClusterVersion(),
	}
	l.commands, l.needsPlan, l.planTime, l.recoveries.edit = nil, false, now, nil
	return next
}
