package monitor

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// Updates above maxSmallUpdateSize count toward the window, which has at least minWindowSize. Both are in bytes.
	maxSmallUpdateSize = 64 << 10
	minWindowSize      = 32 << 20
)

var errWindowFull = fmt.Errorf("%w: large map updates are in flight", wire.StatusOverloaded)

// transfer is a large update that its receiver has not confirmed.
type transfer struct {
	bootID uint64
	// baseVersion is the map version to which the update applies.
	baseVersion uint64
	size        int
	startTime   time.Time
}

// updateWindow limits the large updates in flight to what the leader's network delivers. A heartbeat
// with a higher map version confirms one. Without the limit, replies queue until heartbeats time out.
type updateWindow struct {
	transfers map[placement.NodeID]transfer
	size      int
	// extraCapacity is added to minWindowSize.
	extraCapacity int
	// The times are those of the latest refusal of any node, and of one that awaits its first map.
	refusalTime, firstMapRefusalTime time.Time
}

// admitRequest reports whether the sender of report may get an update now. If so, addTransfer must follow.
func (w *updateWindow) admitRequest(report *wire.NodeReport, now time.Time) bool {
	previous, hasPrevious := w.transfers[report.Node]
	if hasPrevious && previous.bootID == report.BootID && previous.baseVersion == report.MapVersion && now.Sub(previous.startTime) < servertiming.MapTransferTimeout {
		return false
	}
	switch {
	case now.Sub(w.refusalTime) >= servertiming.MapTransferTimeout:
		w.extraCapacity = 0
	case hasPrevious && now.Sub(previous.startTime) < servertiming.TimelyConfirmationDelay:
		w.extraCapacity += previous.size / 2
	case hasPrevious:
		w.extraCapacity = max(w.extraCapacity-previous.size, 0)
	}
	w.removeTransfer(report.Node)
	if w.isFull() {
		for node, t := range w.transfers {
			if now.Sub(t.startTime) >= servertiming.MapTransferTimeout {
				w.removeTransfer(node)
			}
		}
	}
	if w.isFull() {
		if w.refusalTime = now; !report.IsInitialized {
			w.firstMapRefusalTime = now
		}
		return false
	}
	// First maps have priority, because each registration changes many rows again.
	if report.IsInitialized && now.Sub(w.firstMapRefusalTime) < servertiming.MapContentionPeriod {
		return false
	}
	// A node that has just freed its share leaves it to one that waits.
	return !hasPrevious || now.Sub(w.refusalTime) >= servertiming.MapContentionPeriod
}

func (w *updateWindow) isFull() bool { return w.size >= minWindowSize+w.extraCapacity }

func (w *updateWindow) addTransfer(report *wire.NodeReport, size int, now time.Time) {
	if size > maxSmallUpdateSize {
		w.transfers[report.Node] = transfer{bootID: report.BootID, baseVersion: report.MapVersion, size: size, startTime: now}
		w.size += size
	}
}

func (w *updateWindow) removeTransfer(node placement.NodeID) {
	w.size -= w.transfers[node].size
	delete(w.transfers, node)
}
