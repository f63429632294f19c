// Package monitor owns the cluster map: it registers nodes, detects failures,
// runs the planner and executes operators' commands. It sees no commit or lease.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Timeouts are measured from a node's last heartbeat. A zero field means its default.
type Timeouts struct {
	// Down marks the node down.
	Down time.Duration
	// Promote gives the node's replica roles to standbys, in the groups that lack a second replica.
	Promote time.Duration
	// Lost gives the node's other replica roles and its memberships to other nodes.
	Lost time.Duration
}

// Options configures a Monitor.
type Options struct {
	Store MapStore
	// Network reaches the nodes, for audits.
	Network transport.Network
	// InitialMap is saved if Store is empty.
	InitialMap *placement.Map
	Timeouts   Timeouts
	Logger     *slog.Logger
	// Seed determines the IDs of timelines. It must differ between processes, restarts included. 0 selects the system's generator.
	Seed uint64
	// AreMonitorsUpgraded reports whether all monitors support placement.LatestClusterVersion. It must not block. Nil means that they do.
	AreMonitorsUpgraded func() bool
}

// Monitor is a transport.Handler that serves requests while Run runs and Options.Store says that it leads.
type Monitor struct {
	options Options
	// wake tells Run that there is a command or progress.
	wake chan struct{}
	// timelineCount is the number of calls of generateTimelineID.
	timelineCount atomic.Uint64
	// writes belongs to the goroutine of Run.
	writes termWrites

	mutex sync.Mutex
	// leader is nil unless this monitor leads.
	leader    *leader
	processes processTable
}

// New returns a Monitor that does not lead yet.
func New(options Options) *Monitor {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	timeouts := &options.Timeouts
	timeouts.Down = cmp.Or(timeouts.Down, servertiming.DefaultDownTimeout)
	timeouts.Lost = max(timeouts.Down, cmp.Or(timeouts.Lost, servertiming.DefaultLostTimeout))
	timeouts.Promote = min(timeouts.Lost, max(timeouts.Down, cmp.Or(timeouts.Promote, servertiming.DefaultPromoteTimeout)))
	return &Monitor{options: options, wake: make(chan struct{}, 1), processes: processTable{}}
}

// Run leads the cluster whenever the store elects this monitor, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if term := m.options.Store.GetLeaderTerm(); term != 0 {
			if err := m.leadTerm(ctx, term); ctx.Err() == nil {
				m.options.Logger.Warn("stopped leading", "term", term, "error", err)
			}
		}
		waitForTimeout(ctx, servertiming.TickInterval, nil)
	}
}

// waitForTimeout returns after timeout, when ctx ends, or when wake receives.
func waitForTimeout(ctx context.Context, timeout time.Duration, wake <-chan struct{}) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-wake:
	}
}

// leadTerm returns at the first error, since a failed save leaves the stored version unknown.
func (m *Monitor) leadTerm(ctx context.Context, term uint64) error {
	current, err := m.startTimeline(ctx, term)
	if err != nil {
		return err
	}
	diskRecords, err := m.loadDiskRecords(ctx)
	if err != nil {
		return err
	}
	m.options.Logger.Info("leading", "term", term, "map_version", current.Version)
	leader := newLeader(current, diskRecords, m.options)
	m.mutex.Lock()
	m.leader = leader
	m.mutex.Unlock()
	defer m.resignLeadership()
	ctx, stopAudits := context.WithCancel(ctx)
	var audits sync.WaitGroup
	audits.Go(func() { m.runAudits(ctx, leader) })
	audits.Go(func() { m.runRecoveries(ctx, leader) })
	defer audits.Wait()
	defer stopAudits()
	for checkTime := time.Now(); ctx.Err() == nil && m.options.Store.GetLeaderTerm() == term; {
		// The previous leader's last save can follow loadMap, and no node may have seen it.
		if time.Since(checkTime) >= servertiming.ReplanInterval {
			if err := m.saveMap(ctx, leader.current, leader.current); err != nil {
				return err
			}
			checkTime = time.Now()
		}
		if err := m.advanceMap(ctx, leader); err != nil {
			return err
		}
		if err := m.saveDiskRecords(ctx, leader); err != nil {
			return err
		}
		maxDelay := m.options.Timeouts.Down / servertiming.ChecksPerDownTimeout
		delay := max(servertiming.MapBatchDelay, min(time.Duration(len(leader.current.Groups))*servertiming.MapBatchDelayPerGroup, maxDelay))
		waitForTimeout(ctx, delay, nil)
		waitForTimeout(ctx, servertiming.TickInterval-delay, m.wake)
	}
	return wire.StatusNotLeader
}

func (m *Monitor) saveMap(ctx context.Context, previous, next *placement.Map) error {
	if next != previous {
		m.signHistory(next)
	}
	ctx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
	defer cancel()
	m.writes.attempted = next.GetPosition()
	if err := m.options.Store.SaveMap(ctx, previous, next); err != nil {
		return err
	}
	m.writes.confirmed = m.writes.attempted
	return nil
}

func (m *Monitor) resignLeadership() {
	m.mutex.Lock()
	commands := slices.Concat(m.leader.commands, m.leader.auditRequests)
	m.leader = nil
	m.mutex.Unlock()
	for _, command := range commands {
		command.sendReply(0, nil, wire.StatusNotLeader)
	}
}

// advanceMap puts the queued commands, the expired timeouts and the planner's next steps into one version.
func (m *Monitor) advanceMap(ctx context.Context, leader *leader) error {
	m.mutex.Lock()
	change := leader.startChange(time.Now())
	m.mutex.Unlock()
	if change == nil {
		return nil
	}
	change.generateTimelineID = m.generateTimelineID
	next := change.buildMap()
	var err error
	if next != change.base || len(change.commands) > 0 || len(change.conflictingNodes) > 0 {
		err = m.saveMap(ctx, change.base, next)
	}
	if err != nil {
		for _, command := range change.commands {
			command.sendReply(0, nil, fmt.Errorf("%w: save map version %d: %w", wire.StatusNotLeader, next.Version, err))
		}
		return err
	}
	if change.isRestore {
		for _, command := range change.commands {
			command.sendReply(next.Version, nil, command.err)
		}
		return errors.New("the map has been restored, so the reports of this term may be of another history")
	}
	if len(change.conflictingNodes) > 0 {
		m.options.Logger.Error("nodes are of another history than the monitors, so the map does not change; stop them, "+
			"or run `picket monitor restore-map` if the monitors have lost data", "nodes", placement.JoinNodeNames(change.conflictingNodes))
	}
	m.mutex.Lock()
	leader.publishMap(next)
	leader.conflictingNodes = change.conflictingNodes
	leader.isMoveAwaitingAudit = change.isMoveAwaitingAudit
	for _, command := range change.commands {
		if heartbeat, isHeartbeat := command.request.(*wire.Heartbeat); isHeartbeat && command.err == nil {
			command.result, command.err = leader.answerHeartbeat(&heartbeat.Report)
		}
	}
	m.mutex.Unlock()
	if change.recoveryEdit != nil {
		change.recoveryEdit.stored <- next
	}
	logChanges(m.options.Logger, change.base, next)
	for _, command := range change.commands {
		command.sendReply(next.Version, command.result, command.err)
	}
	return nil
}

func logChanges(logger *slog.Logger, previous, next *placement.Map) {
	if previous == next {
		return
	}
	update := next.CreateUpdate(previous.Version)
	for _, node := range update.Nodes {
		logger.Info("node changed", "map_version", next.Version, "node", node.ID.GetName(), "address", node.Address, "is_up", node.IsUp,
			"is_draining", node.State.IsRemoved(), "is_lost", node.State == placement.NodeLost,
			"boot_id", fmt.Sprintf("%016x", node.BootID))
	}
	if len(update.Groups) > 0 {
		logger.Info("groups changed", "map_version", next.Version, "group_count", len(update.Groups))
	}
}
