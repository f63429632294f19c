package monitor

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// A quiet cluster's positions are saved as they arrive, and a busy one's at diskSavesPerSecond.
	diskSavesPerSecond = 1
	diskSaveBurst      = 20
)

// diskRegistry holds the latest position that each node's disk is known to have reached. Monitor.mutex guards it.
type diskRegistry struct {
	positions   wire.DiskTable
	isUnsaved   bool
	saveLimiter *rate.Limiter
	// hasReported holds the nodes whose witnessed positions have arrived in this term.
	hasReported map[placement.NodeID]bool
	startTime   time.Time
}

func newDiskRegistry(saved wire.DiskRecords) *diskRegistry {
	registry := &diskRegistry{
		positions: wire.DiskTable{}, saveLimiter: rate.NewLimiter(diskSavesPerSecond, diskSaveBurst),
		hasReported: map[placement.NodeID]bool{}, startTime: time.Now(),
	}
	registry.positions.AddRecords(saved...)
	return registry
}

func (r *diskRegistry) recordHeartbeat(heartbeat *wire.Heartbeat) {
	r.hasReported[heartbeat.Report.Node] = true
	r.isUnsaved = r.positions.AddRecords(heartbeat.Disks...) || r.isUnsaved
}

func (r *diskRegistry) isSaveDue() bool { return r.isUnsaved && r.saveLimiter.Tokens() >= 1 }

// listRecords returns wire.MapUpdate.Disks for node.
func (r *diskRegistry) listRecords(m *placement.Map, node placement.NodeID) wire.DiskRecords {
	records := wire.DiskRecords{{Node: node, Position: r.positions[node]}}
	for _, witnessed := range m.ListWitnessedNodes(node) {
		records = append(records, wire.DiskRecord{Node: witnessed, Position: r.positions[witnessed]})
	}
	return records
}

// awaitsWitness reports whether the term is younger than timeout, and a witness of node that
// was up has not reported yet. The saved positions are old if the monitors have been restored.
func (r *diskRegistry) awaitsWitness(m *placement.Map, node placement.NodeID, timeout time.Duration) bool {
	return time.Since(r.startTime) < timeout && slices.ContainsFunc(m.ListWitnesses(node), func(witness placement.NodeID) bool {
		return m.GetNode(witness).IsUp && !r.hasReported[witness]
	})
}

func (m *Monitor) loadDiskRecords(ctx context.Context) (wire.DiskRecords, error) {
	ctx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
	defer cancel()
	return m.options.Store.LoadDiskRecords(ctx)
}

// saveDiskRecords stores the positions if that is due.
func (m *Monitor) saveDiskRecords(ctx context.Context, l *leader) error {
	registry := l.disks
	m.mutex.Lock()
	if !registry.isUnsaved || !registry.saveLimiter.Allow() {
		m.mutex.Unlock()
		return nil
	}
	records := registry.positions.ListRecords()
	registry.isUnsaved = false
	m.mutex.Unlock()
	saveCtx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
	defer cancel()
	if err := m.options.Store.AddDiskRecords(saveCtx, records); err != nil {
		return err
	}
	return m.advanceTick(ctx, l)
}

// hasUnrecordedOldDisk reports whether the sender of heartbeat has found its disk old, and row does not say so.
func hasUnrecordedOldDisk(row *placement.Node, heartbeat *wire.Heartbeat) bool {
	return heartbeat.HasOldDisk && row.OldDisk.BootID != heartbeat.Report.BootID
}

// recordOldDisk puts the finding of heartbeat into the sender's row, and reports whether that is new.
func (c *change) recordOldDisk(editor *placement.Editor, heartbeat *wire.Heartbeat) bool {
	row := *editor.GetMap().GetNode(heartbeat.Report.Node)
	if !hasUnrecordedOldDisk(&row, heartbeat) {
		return false
	}
	row.OldDisk = placement.OldDisk{BootID: heartbeat.Report.BootID, Version: c.base.GetNextVersion()}
	editor.SetNode(row)
	c.logger.Warn("a node's disk is older than what the node has reported", "node", row.ID.GetName())
	return true
}
