package lease

import (
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// watchedMemberCount is the number of members of each home group that have the process's watch. Without them, the next renewal reports a request.
const watchedMemberCount = 2

// leaseWatches tracks the wire.WatchLeases through which an idle owner learns of a handover request or an eviction at once.
type leaseWatches struct {
	watchID uint64

	mutex sync.Mutex
	// dueTimes has, for each node, the time at which its watch must be repeated.
	dueTimes map[placement.NodeID]time.Time
}

func listWatchedNodes(view *cluster.View, l *Lease) []placement.NodeID {
	nodes := slices.DeleteFunc(placement.ListNodes(view.Groups[l.HomeGroup].Members), func(node placement.NodeID) bool { return !view.GetNode(node).IsUp })
	return nodes[:min(len(nodes), watchedMemberCount)]
}

// startWatches sends the watches for leases that are due.
func (m *Manager) startWatches(view *cluster.View, leases ...*Lease) {
	if !view.HasOwnershipVersion() {
		return
	}
	now := time.Now()
	for _, l := range leases {
		for _, node := range listWatchedNodes(view, l) {
			switch dueTime, isDue := m.watches.renewIfDue(node, now); {
			case !isDue:
			case now.Sub(dueTime) < wire.WatchTimeout-timing.WatchInterval-transport.RenewalBatchDelay:
				m.sendWatch(view, node, transport.ClassRenewal) // The previous watch lasts until the node reads this one.
			default:
				m.sendWatch(view, node, transport.ClassControl)
			}
		}
	}
}

// renewIfDue returns the previous due time of node.
func (w *leaseWatches) renewIfDue(node placement.NodeID, now time.Time) (dueTime time.Time, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if dueTime = w.dueTimes[node]; now.Before(dueTime) {
		return dueTime, false
	}
	w.dueTimes[node] = now.Add(timing.WatchInterval)
	return dueTime, true
}

func (w *leaseWatches) setDueTime(node placement.NodeID, dueTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dueTimes[node] = dueTime
}

// sendWatch bypasses cluster.Client.SendRequest, because the time of the reply says nothing about the node.
func (m *Manager) sendWatch(view *cluster.View, node placement.NodeID, class transport.TrafficClass) {
	m.client.Network.Send(view.GetEndpoint(node), class, &wire.WatchLeases{WatchID: m.watches.watchID}, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		switch {
		case err == nil && reply.Status == wire.StatusOK:
			m.watches.setDueTime(node, time.Time{})
			m.renewWatchedLeases(node)
		case err != nil || reply.Status != wire.StatusNotFound:
			m.watches.setDueTime(node, time.Now().Add(timing.WatchRetryDelay))
		}
	}))
}

// renewWatchedLeases follows the answer of node. The renewal goroutine repeats the watch before it renews, so no event falls between the two.
func (m *Manager) renewWatchedLeases(node placement.NodeID) {
	view := m.client.GetView()
	for _, l := range m.listLeases() {
		if _, isMember := view.Groups[l.HomeGroup].FindMember(node); isMember {
			l.RequestRenewal()
		}
	}
}
