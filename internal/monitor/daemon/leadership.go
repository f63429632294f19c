package daemon

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// heartbeatSeries is a node's latest heartbeats, with gaps below servertiming.LeaderSearchGap.
// A follower receives a long series only from a node that finds no leader.
type heartbeatSeries struct{ firstTime, lastTime time.Time }

func (s heartbeatSeries) isRecent(now time.Time) bool {
	return now.Sub(s.lastTime) < servertiming.LeaderSearchGap
}

// heartbeatTable records which nodes reach this monitor, whether it leads or not.
type heartbeatTable struct {
	mutex  sync.Mutex
	series map[placement.NodeID]heartbeatSeries
}

func (t *heartbeatTable) recordHeartbeat(node placement.NodeID, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.series == nil {
		t.series = map[placement.NodeID]heartbeatSeries{}
	}
	series := t.series[node]
	if !series.isRecent(now) {
		series.firstTime = now
	}
	series.lastTime = now
	t.series[node] = series
}

// listHeardNodes returns wire.MonitorReport.HeardNodes.
func (t *heartbeatTable) listHeardNodes(now time.Time) (nodes []placement.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for node, series := range t.series {
		if series.isRecent(now) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// isBetterLeader reports whether more nodes would have a leader if this follower replaced Raft's leader,
// which has led since termTime. Its report is nil if it does not answer. It is then
// assumed to hear the nodes that are up in the result of getMap, unless they search here.
func (t *heartbeatTable) isBetterLeader(leader *wire.MonitorReport, getMap func() *placement.Map, termTime, now time.Time) bool {
	var heardNodes []placement.NodeID
	if leader == nil {
		if stored := getMap(); stored != nil {
			for _, node := range stored.Nodes {
				if node.IsUp {
					heardNodes = append(heardNodes, node.ID)
				}
			}
		}
	} else if heardNodes = leader.HeardNodes; !leader.IsLeader {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gain, isHeardByLeader := 0, map[placement.NodeID]bool{}
	for _, node := range heardNodes {
		isHeardByLeader[node] = leader != nil
		if now.Sub(t.series[node].lastTime) > servertiming.FollowerHeartbeatInterval+servertiming.LeaderSearchGap {
			gain--
		}
	}
	for node, series := range t.series {
		searchDuration := min(series.lastTime.Sub(series.firstTime), series.lastTime.Sub(termTime))
		if !isHeardByLeader[node] && series.isRecent(now) && searchDuration >= servertiming.LeaderSearchGap {
			gain++
		}
	}
	return gain > 0
}

// supervisePeers takes the leadership from a monitor that leads Raft and cannot serve the nodes. That monitor may be
// of an earlier release, so its followers decide. The requests also keep open the connections that exchange revocations.
// It returns errUnusableStore if this monitor must join again, and nil when ctx ends.
func (d *daemon) supervisePeers(ctx context.Context, network transport.Network, running *member) error {
	selfIndex := slices.Index(d.settings.Monitors, d.settings.GetSelf())
	// The followers act one after the other.
	delay := servertiming.TakeoverDelay + time.Duration(selfIndex)*servertiming.MonitorContactInterval
	getMap := func() *placement.Map {
		readCtx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
		defer cancel()
		stored, _ := running.store.ReadOwnMap(readCtx) // Without a map, only the searching nodes count.
		return stored
	}
	var previousTerm uint64
	var termTime, usableTime time.Time
	for clock.Sleep(ctx, servertiming.MonitorContactInterval) == nil {
		reports := d.fetchReports(ctx, network)
		peers := slices.Delete(slices.Clone(reports), selfIndex, selfIndex+1)
		d.areMonitorsUpgraded.Store(!slices.ContainsFunc(peers, func(peer *wire.MonitorReport) bool {
			return peer == nil || peer.MaxClusterVersion < placement.LatestClusterVersion
		}))
		if self, err := d.createReport(running); err == nil {
			if err := d.checkStore(self, running.store.HasLeader(), peers); err != nil {
				return err
			}
		}
		name, term := running.store.GetRaftLeader()
		if term != previousTerm {
			previousTerm, termTime, usableTime = term, time.Now(), time.Now()
		}
		index := slices.IndexFunc(d.settings.Monitors, func(peer config.MonitorPeer) bool { return peer.Name == name })
		if index < 0 || index == selfIndex || running.store.IsDamaged() || !d.heartbeats.isBetterLeader(reports[index], getMap, termTime, time.Now()) {
			usableTime = time.Now()
		} else if time.Since(usableTime) >= delay {
			transferCtx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
			err := running.store.TakeLeadership(transferCtx)
			cancel()
			d.logger.Warn("requested the leadership from a monitor that does not serve the nodes", "monitor", name, "error", err)
			usableTime = time.Now()
		}
	}
	return nil
}
