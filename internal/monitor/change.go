package monitor

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// command is a request whose reply waits for the next map version.
type command struct {
	request   wire.Message
	responder transport.Responder
	result    wire.Message
	err       error
	// processes are those of the sender of a heartbeat.
	processes observedProcesses
}

func (c *command) sendReply(mapVersion uint64, body wire.Message, err error) {
	reply := wire.NewReply(body, err)
	reply.MapVersion = mapVersion
	transport.SendReply(c.responder, &reply)
}

// change computes one map version from a snapshot of the leader's state,
// outside of Monitor.mutex. It is the planner's placement.Observer.
type change struct {
	logger   *slog.Logger
	base     *placement.Map
	commands []*command
	reports  status.Reports
	failures failures
	// clusterVersion is the highest one that every server supports.
	clusterVersion     uint32
	generateTimelineID func() uint64
	// conflictingNodes are of another history. If there are any, only a RestoreMap may change base.
	conflictingNodes []placement.NodeID
	// isRestore is set by buildMap if a RestoreMap has done so.
	isRestore bool
	// audit is the report of the latest audit, or nil.
	audit *wire.AuditReport
	// recoveryEdit may be nil.
	recoveryEdit    *mapEdit
	suspendsPlanner bool
	// isMoveAwaitingAudit is set by buildMap if only a further audit can finish a move.
	isMoveAwaitingAudit bool
}

// GetProgress implements placement.Observer.
func (c *change) GetProgress(group *placement.Group, member placement.Member) placement.Progress {
	progress := c.reports.GetProgress(c.base, group, member)
	if progress.ShardGeneration >= group.Generation && c.needsLeavingNode(group) {
		progress.ShardGeneration, c.isMoveAwaitingAudit = 0, true
	}
	return progress
}

// IsOverdue implements placement.Observer.
func (c *change) IsOverdue(node placement.NodeID) bool { return c.failures.overdue[node] }

// HasFreeSpace implements placement.Observer.
func (c *change) HasFreeSpace(node placement.NodeID) bool {
	report, hasReport := c.reports[node]
	return hasReport && !report.IsDiskFull()
}

// GetAvailableSpace implements placement.Observer.
func (c *change) GetAvailableSpace(node placement.NodeID) uint64 {
	return c.reports[node].DiskAvailable
}

// GetMeanGroupSize implements placement.Observer.
func (c *change) GetMeanGroupSize() uint64 { return c.reports.ComputeMeanGroupSize(c.base) }

// buildMap sets the outcome of each command, and returns base if nothing changes.
func (c *change) buildMap() *placement.Map {
	if restored := c.executeRestore(); restored != nil || len(c.conflictingNodes) > 0 {
		c.isRestore = restored != nil
		for _, command := range c.commands {
			if _, isRestore := command.request.(*wire.RestoreMap); !isRestore {
				command.err = errFrozen
			}
		}
		return cmp.Or(restored, c.base)
	}
	editor := placement.NewEditor(c.base)
	c.raiseClusterVersion(editor)
	editor.AdvanceZoneMode()
	for _, row := range c.failures.rows {
		editor.SetNode(row)
	}
	bootedNodes := map[placement.NodeID]bool{}
	for _, command := range c.commands {
		switch request := command.request.(type) {
		case *wire.Heartbeat:
			if row := editor.GetMap().GetNode(request.Report.Node); row.IsRetired() || isFromReplacedProcess(row, &request.Report) || hasMissedRecovery(c.base, &request.Report) {
				continue
			}
			if isNewProcess := c.applyHeartbeat(editor, request, command); c.recordOldDisk(editor, request) || isNewProcess {
				bootedNodes[request.Report.Node] = true
			}
		case *wire.DrainNode:
			command.err = drainNode(editor, request)
		case *wire.DisableZones:
			command.err = disableZones(editor, request)
		case *wire.SetLimit:
			command.err = setLimit(editor, request)
		case *wire.DeleteLimit:
			command.err = deleteLimit(editor, request)
		}
	}
	editor.AdvanceZoneMode()
	editor.RaiseGenerations(bootedNodes)
	// A recovery must see the registrations of its own version.
	if c.recoveryEdit != nil {
		c.recoveryEdit.err = c.recoveryEdit.apply(editor)
	}
	if !c.suspendsPlanner {
		placement.Plan(editor, c)
	}
	editor.EnforceCopyRule()
	return editor.GetMap()
}

// registerNode returns row as the heartbeat of an initialized node describes it.
// An earlier copy of the node's configuration may lack a label, so the heartbeat can change a failure domain, but not leave it.
func registerNode(row placement.Node, heartbeat *wire.Heartbeat) placement.Node {
	if row.BootID != heartbeat.Report.BootID {
		row.DiskSize = heartbeat.Report.DiskCapacity
	}
	row.IsUp, row.IsInitialized, row.BootID = true, true, heartbeat.Report.BootID
	if row.Address != heartbeat.Address {
		row.Address, row.Rack, row.HostLabel = heartbeat.Address, "", ""
	}
	row.Rack, row.HostLabel, row.MachineID = cmp.Or(heartbeat.Rack, row.Rack), cmp.Or(heartbeat.HostLabel, row.HostLabel), heartbeat.MachineID
	row.Zone, row.Weight = cmp.Or(heartbeat.Zone, row.Zone), placement.ChooseWeight(heartbeat.Weight, heartbeat.Report.DiskCapacity, row.Weight)
	if row.State == placement.NodeLost {
		row.State = placement.NodeActive
	}
	return row
}

// applyHeartbeat adds or updates the node's row, and reports whether it registers a new process.
func (c *change) applyHeartbeat(editor *placement.Editor, heartbeat *wire.Heartbeat, command *command) bool {
	row := placement.Node{
		ID: heartbeat.Report.Node, Address: heartbeat.Address, Rack: heartbeat.Rack, HostLabel: heartbeat.HostLabel, State: placement.NodeLost,
		Zone: heartbeat.Zone,
	}
	if existing := editor.GetMap().GetNode(row.ID); existing != nil && existing.Address != "" {
		row = *existing
	}
	if !heartbeat.Report.IsInitialized {
		editor.SetNode(row)
		return false
	}
	isNewProcess := !row.IsInitialized || row.BootID != heartbeat.Report.BootID
	if isNewProcess {
		if row.Predecessor = (placement.Registration{}); command.processes.confirmsLatestProcess(&row) {
			row.Predecessor = row.GetRegistration()
		}
		row.BootVersion = c.base.GetNextVersion()
		if row.Zone != heartbeat.Zone && !editor.GetMap().UsesZones() {
			row.Zone = heartbeat.Zone
		}
	}
	editor.SetNode(registerNode(row, heartbeat))
	return isNewProcess
}

func disableZones(editor *placement.Editor, request *wire.DisableZones) error {
	switch mode := editor.GetMap().Settings.ZoneMode; {
	case mode == placement.ZonesPending:
		return fmt.Errorf("%w: placement follows no zones, and will once every member has one of three or more", wire.StatusInvalid)
	case request.Cancels:
		editor.SetZoneMode(placement.ZonesEnabled)
	default:
		editor.SetZoneMode(placement.ZonesDisabled)
	}
	return nil
}

func drainNode(editor *placement.Editor, request *wire.DrainNode) error {
	m := editor.GetMap()
	existing := m.GetNode(request.Node)
	if existing == nil || existing.Address == "" {
		return fmt.Errorf("%w: the cluster has no node ID %d", wire.StatusNotFound, request.Node)
	}
	row := *existing
	if row.State == placement.NodeRetired {
		if request.Cancels {
			return fmt.Errorf("%w: %s was drained and stopped after a loss, so its disk may have lost commits; add its machine as a new node with an empty directory",
				wire.StatusInvalid, row.ID.GetName())
		}
		return nil
	}
	if request.Cancels {
		if row.State == placement.NodeDraining {
			row.State = placement.NodeActive
			editor.SetNode(row)
		}
		return nil
	}
	remaining := slices.DeleteFunc(m.ListEligibleNodes(placement.NodeActive), func(id placement.NodeID) bool { return id == row.ID })
	if len(remaining) < placement.ReplicaCount {
		return fmt.Errorf("%w: draining node ID %d would leave %d active nodes, and a cluster needs %d; add a node first",
			wire.StatusInvalid, row.ID, len(remaining), placement.ReplicaCount)
	}
	hosts := placement.NewHostTable(m.Nodes)
	if hostCount := hosts.CountHosts(remaining); hostCount < min(placement.ReplicaCount, hosts.CountHosts(append(remaining, row.ID))) {
		return fmt.Errorf("%w: draining node ID %d would leave %d hosts with active nodes, and a cluster needs %d; add a node on another host first",
			wire.StatusInvalid, row.ID, hostCount, placement.ReplicaCount)
	}
	if err := m.CheckZoneDrain(row.ID); err != nil {
		return fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	row.State = placement.NodeDraining
	editor.SetNode(row)
	return nil
}
