package monitor

import (
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/status"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// maxCommandCount bounds the requests that wait for the next map version.
	maxCommandCount = 2 * placement.MaxNodeID
	// maxCachedUpdateCount bounds leader.updates.
	maxCachedUpdateCount = 16
	// replanInterval is the period of planning when nothing but free space and time has changed.
	replanInterval = 5 * time.Second
)

var errMapObsolete = fmt.Errorf("%w: a node holds a newer map", wire.StatusNotLeader)

// leader is the state of one term. Monitor.mutex guards it.
type leader struct {
	logger   *slog.Logger
	current  *placement.Map
	detector *detector
	reports  status.Reports
	commands []*command
	// updates caches the replies that lead to current, by Update.Since, so that a
	// new version costs one scan of the map and not one per node.
	updates map[uint64]*wire.MapUpdate
	// isMapObsolete is set once a node has reported a version above current.
	isMapObsolete bool
	needsPlan     bool
	planTime      time.Time
}

func newLeader(current *placement.Map, options Options) *leader {
	return &leader{
		logger: options.Logger, current: current, detector: newDetector(options.Timeouts, time.Now()),
		reports: status.Reports{}, updates: map[uint64]*wire.MapUpdate{},
	}
}

func (l *leader) getUpdate(since uint64) *wire.MapUpdate {
	since = min(since, l.current.Version)
	update := l.updates[since]
	if update == nil {
		if len(l.updates) == maxCachedUpdateCount {
			clear(l.updates)
		}
		update = &wire.MapUpdate{Update: l.current.CreateUpdate(since)}
		l.updates[since] = update
	}
	return update
}

func (l *leader) publishMap(next *placement.Map) {
	if next != l.current {
		l.current, l.needsPlan, l.isMapObsolete = next, true, false
		clear(l.updates)
	}
}

func (l *leader) queueCommand(command *command) error {
	if len(l.commands) >= maxCommandCount {
		return fmt.Errorf("%w: %d requests wait for the map", wire.StatusOverloaded, len(l.commands))
	}
	l.commands = append(l.commands, command)
	return nil
}

// recordHeartbeat notes that the node is alive, and reports whether the reply must wait for the store.
func (l *leader) recordHeartbeat(heartbeat *wire.Heartbeat, now time.Time) (needsStore bool, err error) {
	report := &heartbeat.Report
	if report.MapVersion > l.current.Version && !l.isMapObsolete {
		// Either another monitor leads now, or the monitors have lost their disks. New
		// versions would then reuse the numbers of versions with other contents.
		l.isMapObsolete = true
		l.logger.Error("a node holds a newer map; if the monitors have lost their data, run `picket monitor restore-map`",
			"node", report.Node, "node_map_version", report.MapVersion, "map_version", l.current.Version)
	}
	if err := l.checkMapCurrent(); err != nil {
		return false, err
	}
	row := l.current.GetNode(report.Node)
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
	return row == nil || *row != registerNode(*row, heartbeat), nil
}

func (l *leader) checkMapCurrent() error {
	if l.isMapObsolete {
		return errMapObsolete
	}
	return nil
}

// startChange takes the inputs of the next version, or returns nil if there is nothing to do.
func (l *leader) startChange(now time.Time) *change {
	failures := l.detector.detectFailures(l.current, now)
	needsPlan := l.needsPlan || failures.isNew || now.Sub(l.planTime) >= replanInterval
	if len(l.commands) == 0 && (!needsPlan || l.isMapObsolete) {
		return nil
	}
	next := &change{
		base: l.current, commands: l.commands, reports: maps.Clone(l.reports),
		failures: failures, isMapObsolete: l.isMapObsolete, logger: l.logger,
	}
	l.commands, l.needsPlan, l.planTime = nil, false, now
	return next
}
