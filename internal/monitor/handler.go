package monitor

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// HandleRequest implements transport.Handler.
func (m *Monitor) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	command := &command{request: request, responder: responder}
	if err := validateRequest(peer, request); err != nil {
		command.sendReply(0, nil, err)
		return
	}
	var mapVersion uint64
	m.mutex.Lock()
	body, err := m.executeRequestLocked(command)
	if m.leader != nil {
		mapVersion = m.leader.current.Version
		if m.leader.needsPlan || len(m.leader.commands) > 0 || m.leader.disks.isSaveDue() {
			channels.Notify(m.wake)
		}
	}
	m.mutex.Unlock()
	if update, isUpdate := body.(*wire.MapUpdate); isUpdate {
		body = peer.RestrictMapUpdate(update)
	}
	if body != nil || err != nil {
		command.sendReply(mapVersion, body, err)
	}
}

// FinishBatch implements transport.Handler.
func (*Monitor) FinishBatch(transport.TrafficClass) {}

func validateRequest(peer *transport.Peer, request wire.Message) error {
	switch request := request.(type) {
	case *wire.GetMap, *wire.GetMonitorReport, *wire.AuditCopies:
		return nil
	case *wire.Heartbeat:
		id := request.Report.Node
		if peer.Role != transport.RoleNode || peer.Node != id {
			return fmt.Errorf("%w: a heartbeat of node ID %d needs the certificate of that node", wire.StatusDenied, id)
		}
		if id == 0 || id > placement.MaxNodeID || request.Address == "" || len(request.Address+request.Zone+request.Rack+request.HostLabel) > placement.MaxNodeTextSize {
			return fmt.Errorf("%w: expected a node ID from 1 to %d, and an address and labels of at most %d bytes together",
				wire.StatusInvalid, placement.MaxNodeID, placement.MaxNodeTextSize)
		}
		if slices.ContainsFunc(request.Disks, func(record wire.DiskRecord) bool { return record.Node > placement.MaxNodeID }) {
			return fmt.Errorf("%w: expected disk records of node IDs up to %d", wire.StatusInvalid, placement.MaxNodeID)
		}
		return nil
	case *wire.DrainNode, *wire.DisableZones, *wire.Recover, *wire.RestoreMap, *wire.SetLimit, *wire.DeleteLimit:
		if peer.Role != transport.RoleAdmin {
			return fmt.Errorf("%w: this command needs an admin certificate (admin.json), not a %s certificate", wire.StatusDenied, peer.Role)
		}
		return nil
	}
	return fmt.Errorf("%w: a monitor does not serve %T", wire.StatusInvalid, request)
}

// executeRequestLocked returns neither a body nor an error if it has queued command.
func (m *Monitor) executeRequestLocked(command *command) (wire.Message, error) {
	leader := m.leader
	if _, isReport := command.request.(*wire.GetMonitorReport); isReport {
		return new(m.getReportLocked()), nil
	}
	if heartbeat, isHeartbeat := command.request.(*wire.Heartbeat); isHeartbeat {
		command.processes = m.processes.addProcess(&heartbeat.Report)
	}
	if leader == nil {
		return nil, wire.StatusNotLeader
	}
	switch request := command.request.(type) {
	case *wire.GetMap:
		if leader.isFrozen() {
			return nil, errFrozen
		}
		return leader.updates.getUpdate(leader.current, request.Since)
	case *wire.Recover:
		return leader.recoveries.pollJob(request)
	case *wire.AuditCopies:
		if leader.isFrozen() {
			return nil, errFrozen
		}
		return nil, leader.queueAuditRequest(command)
	case *wire.Heartbeat:
		needsStore, err := leader.recordHeartbeat(request, time.Now())
		if err != nil {
			return nil, err
		}
		if !needsStore {
			return leader.answerHeartbeat(&request.Report)
		}
	}
	return nil, leader.queueCommand(command)
}

// GetReport returns the monitor's state. HasMap is known only while it leads.
func (m *Monitor) GetReport() wire.MonitorReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getReportLocked()
}

func (m *Monitor) getReportLocked() wire.MonitorReport {
	if m.leader == nil {
		return wire.MonitorReport{}
	}
	return wire.MonitorReport{
		IsLeader: true, HasMap: true, MapVersion: m.leader.current.Version,
		ConflictingNodes: m.leader.conflictingNodes, ConflictingAddresses: m.leader.listConflictingAddresses(),
	}
}

// GetStatus returns the cluster's status according to the heartbeats and the latest audit,
// or nil if this monitor does not lead or a node conflicts with it.
func (m *Monitor) GetStatus() *status.Cluster {
	m.mutex.Lock()
	if m.leader == nil || m.leader.isFrozen() {
		m.mutex.Unlock()
		return nil
	}
	current, reports, latestAudit := m.leader.current, maps.Clone(m.leader.reports), m.leader.audit
	m.mutex.Unlock()
	maps.DeleteFunc(reports, func(id placement.NodeID, _ status.Report) bool {
		node := current.GetNode(id)
		return node == nil || !node.IsUp
	})
	return status.Evaluate(current, reports, latestAudit)
}
