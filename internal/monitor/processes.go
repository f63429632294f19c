package monitor

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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
	if observed := t[report.Node]; !slices.Contains(observed, report.BootID) {
		t[report.Node] = append(observedProcesses{report.BootID}, observed[:min(len(observed), maxObservedProcessCount-1)]...)
	}
	return t[report.Node]
}

// confirmsLatestProcess reports whether no process has been registered after that of row. A restore of the
// store ends the monitor's process, so the map has every registration since a heartbeat that this process has received.
func (o observedProcesses) confirmsLatestProcess(row *placement.Node) bool {
	return slices.Contains(o, row.BootID)
}
