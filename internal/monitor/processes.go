package monitor

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxObservedProcessCount allows for the processes of a node that end before they are registered.
const maxObservedProcessCount = 8

// observedProcesses has the boot IDs of a node's latest processes whose heartbeats this monitor process has received. It is immutable.
type observedProcesses []uint64

// processTable is never stored, so that no restore can bring it back.
type processTable map[placement.NodeID]observedProcesses

// addProcess returns the processes of the sender of report.
func (t processTable) addProcess(report *wire.NodeReport) observedProcesses {
	if observed := t[report.Node]; report.IsInitialized && !slices.Contains(observed, report.BootID) {
		t[report.Node] = append(observedProcesses{report.BootID}, observed[:min(len(observed), maxObservedProcessCount-1)]...)
	}
	return t[report.Node]
}

// confirmsLatestProcess reports whether no process has been registered after that of row. A restore of the
// store ends the monitor's process, so the map has every registration since a heartbeat that this process has received.
func (o observedProcesses) confirmsLatestProcess(row *placement.Node) bool {
	return slices.Contains(o, row.BootID)
}

// isFromReplacedProcess reports whether the sender of report asks for a registration without knowing that of row, which may be nil.
// Such a heartbeat only gets the map. A dead process cannot repeat it, and one that has been registered stops when it reads that map.
func isFromReplacedProcess(row *placement.Node, report *wire.NodeReport) bool {
	return row != nil && report.IsInitialized && report.BootID != row.BootID && report.MapVersion < row.BootVersion
}

// isFromSecondProcess reports whether the registered process of row, which may be nil, still runs beside the sender of heartbeat.
// A wrong answer costs time and no data, because only the replies of a registered process count.
func (l *leader) isFromSecondProcess(row *placement.Node, heartbeat *wire.Heartbeat, now time.Time) bool {
	if row == nil || !row.IsUp {
		return false
	}
	requiredSilence := l.detector.timeouts.Down
	if row.Address == heartbeat.Address {
		if row.BootID == heartbeat.Report.BootID {
			return false
		}
		// An ordinary restart does not wait: its predecessor has been silent since the start.
		requiredSilence = min(requiredSilence, heartbeat.Report.Uptime-servertiming.MaxHeartbeatTransitTime)
		if _, hasReport := l.reports[row.ID]; !hasReport {
			requiredSilence = min(requiredSilence, servertiming.SecondProcessDelay)
		}
	}
	return l.detector.measureSilence(row.ID, now) < requiredSilence
}
