package monitor_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/monitor/monitortest"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// electedStore is a MemoryStore whose leadership the test controls.
type electedStore struct {
	monitortest.MemoryStore
	term atomic.Uint64
}

func (s *electedStore) GetLeaderTerm() uint64 { return s.term.Load() }

type replyChannel chan wire.Reply

func (c replyChannel) QueueReply(reply *wire.Reply)          { c <- *reply }
func (replyChannel) FlushReplies()                           {}
func (replyChannel) IsAbandoned() bool                       { return false }
func (replyChannel) GetTrafficClass() transport.TrafficClass { return transport.ClassControl }

// fixture is a monitor with nodes that never have catch-ups or copies to do.
type fixture struct {
	t       testing.TB
	store   *electedStore
	monitor *monitor.Monitor
	// bootIDs holds the nodes that send heartbeats.
	bootIDs map[placement.NodeID]uint64
}

func startMonitor(t testing.TB, nodeCount, groupCount int) *fixture {
	f := &fixture{t: t, store: &electedStore{}, bootIDs: map[placement.NodeID]uint64{}}
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		f.bootIDs[placement.NodeID(index+1)] = 1
		nodes[index].Address = "host:1"
	}
	initialMap, err := placement.CreateMap(placement.Layout{GroupCount: uint32(groupCount), StripeBlockCount: 1, ShardCount: 1}, time.Second, nodes)
	if err != nil {
		t.Fatal(err)
	}
	f.store.term.Store(1)
	f.monitor = monitor.New(monitor.Options{Store: f.store, Network: emptyNodes{}, InitialMap: initialMap})
	done := make(chan struct{})
	go func() {
		f.monitor.Run(t.Context())
		close(done)
	}()
	t.Cleanup(func() { <-done })
	for !f.monitor.GetReport().IsLeader {
		time.Sleep(servertiming.TickInterval)
	}
	return f
}

func (f *fixture) getMap() *placement.Map {
	m, _ := f.store.LoadMap(context.Background())
	return m
}

func (f *fixture) sendRequest(peer transport.Peer, request wire.Message) replyChannel {
	replies := make(replyChannel, 1)
	f.monitor.HandleRequest(&peer, request, replies)
	return replies
}

func (f *fixture) expectStatus(peer transport.Peer, request wire.Message, expected wire.Status) {
	f.t.Helper()
	if reply := <-f.sendRequest(peer, request); reply.Status != expected {
		f.t.Fatalf("%T from %+v: result is %v (%s), expected %v", request, peer, reply.Status, reply.Detail, expected)
	}
}

func getNodePeer(id placement.NodeID) transport.Peer {
	return transport.Peer{Role: transport.RoleNode, Node: id}
}

func getAdminPeer() transport.Peer { return transport.Peer{Role: transport.RoleAdmin} }

func (f *fixture) createHeartbeat(id placement.NodeID) *wire.Heartbeat {
	return &wire.Heartbeat{
		Address: "host:1",
		Report: wire.NodeReport{Node: id, BootID: f.bootIDs[id],
			MapVersion: f.getMap().Version, IsInitialized: true, MaxClusterVersion: placement.LatestClusterVersion, Position: f.getMap().GetPosition()},
	}
}

func (f *fixture) sendHeartbeats() {
	var pending []replyChannel
	for id := range f.bootIDs {
		pending = append(pending, f.sendRequest(getNodePeer(id), f.createHeartbeat(id)))
	}
	for _, replies := range pending {
		<-replies
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / servertiming.HeartbeatInterval {
		f.sendHeartbeats()
		time.Sleep(servertiming.HeartbeatInterval)
	}
}

// countRoles returns the number of groups in which id is a replica, and a member.
func (f *fixture) countRoles(id placement.NodeID) (replicaCount, memberCount int) {
	for _, group := range f.getMap().Groups {
		index := slices.IndexFunc(group.Members, func(member placement.Member) bool { return member.Node == id })
		if index >= 0 {
			memberCount++
		}
		if index >= 0 && index < placement.ReplicaCount {
			replicaCount++
		}
	}
	return replicaCount, memberCount
}

func TestRestartRaisesTheGenerationOfTheNodesGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 8, 64)
		f.runFor(time.Second)
		before := f.getMap()
		f.bootIDs[3] = 2
		reply := <-f.sendRequest(getNodePeer(3), f.createHeartbeat(3))
		after, err := before.ApplyUpdate(&reply.Body.(*wire.MapUpdate).Update)
		if err != nil || after.GetNode(3).BootID != 2 {
			t.Fatalf("the reply gives %+v and error %v, expected BootID 2", after.GetNode(3), err)
		}
		for _, group := range after.Groups {
			if _, isMember := group.FindMember(3); isMember != (group.Generation == after.Version) {
				t.Errorf("group %+v at version %d", group, after.Version)
			}
		}
		f.runFor(time.Minute)
		if actual := f.getMap().Version; actual != after.Version {
			t.Errorf("idle heartbeats raised the version from %d to %d", after.Version, actual)
		}
	})
}

func TestSilentNodeIsDownThenLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 6, 6)
		f.runFor(time.Second)
		replicaCount, memberCount := f.countRoles(2)
		delete(f.bootIDs, 2)
		for _, step := range []struct {
			duration time.Duration
			expected string
		}{
			{2 * time.Second, fmt.Sprint(true, placement.NodeActive, replicaCount, memberCount)},
			{10 * time.Second, fmt.Sprint(false, placement.NodeActive, replicaCount, memberCount)},
			{servertiming.DefaultLostTimeout - 14*time.Second, fmt.Sprint(false, placement.NodeActive, replicaCount, memberCount)},
			{5 * time.Second, fmt.Sprint(false, placement.NodeLost, 0, 0)},
		} {
			f.runFor(step.duration)
			node := f.getMap().GetNode(2)
			actualReplicaCount, actualMemberCount := f.countRoles(2)
			if actual := fmt.Sprint(node.IsUp, node.State, actualReplicaCount, actualMemberCount); actual != step.expected {
				t.Fatalf("after %v more, (IsUp, State, replicas, memberships) is %s, expected %s", step.duration, actual, step.expected)
			}
		}
		f.bootIDs[2] = 1
		f.runFor(time.Second)
		if node := f.getMap().GetNode(2); !node.IsUp || node.State != placement.NodeActive {
			t.Fatalf("the returned node is %+v", node)
		}
	})
}

func TestOutageMovesNothingAndRestartsTheTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 10, 64)
		f.runFor(time.Second)
		version := f.getMap().Version
		for id := range placement.NodeID(6) {
			delete(f.bootIDs, id+1)
		}
		f.runFor(2 * servertiming.DefaultLostTimeout)
		for id := range placement.NodeID(5) {
			f.bootIDs[id+1] = 1
		}
		f.runFor(servertiming.DefaultLostTimeout - time.Second)
		if groups := f.getMap().CreateUpdate(version).Groups; len(groups) > 0 || f.getMap().GetNode(6).State != placement.NodeActive {
			t.Fatalf("%d groups changed, and node 6 is %+v", len(groups), f.getMap().GetNode(6))
		}
	})
}

func TestNewLeaderGivesAGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 5, 8)
		f.runFor(time.Second)
		previous := f.getMap()
		f.store.term.Store(0)
		time.Sleep(time.Hour)
		f.expectStatus(getNodePeer(1), f.createHeartbeat(1), wire.StatusNotLeader)
		f.store.term.Store(2)
		time.Sleep(servertiming.DefaultDownTimeout - time.Second)
		f.runFor(time.Minute)
		actual := f.getMap()
		require.Equal(t, previous.GetNextVersion(), actual.Version, "the new leader's only version appends its timeline")
		require.Len(t, actual.History.Timelines, len(previous.History.Timelines)+1)
		require.Equal(t, previous.Nodes, actual.Nodes)
		require.Equal(t, previous.Groups, actual.Groups)
	})
}

func TestDeposedLeaderDoesNotCallANodeUninitialized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		editor := placement.NewEditor(f.getMap())
		editor.SetNode(placement.Node{ID: 1, Address: "host:1", IsInitialized: true})
		if err := f.store.SaveMap(t.Context(), f.getMap(), editor.GetMap()); err != nil {
			t.Fatal(err)
		}
		f.expectStatus(getNodePeer(1), &wire.Heartbeat{Address: "host:1", Report: wire.NodeReport{Node: 1}}, wire.StatusNotLeader)
	})
}

func TestLeaderReloadsAVersionThatItsPredecessorSavedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		f.runFor(time.Second)
		if err := f.store.SaveMap(t.Context(), f.getMap(), f.getMap().Reissue(f.getMap().Version+1)); err != nil {
			t.Fatal(err)
		}
		f.runFor(time.Second)
		f.expectStatus(getNodePeer(1), f.createHeartbeat(1), wire.StatusOK)
	})
}

func TestUnknownNodeIsAddedBeforeItIsRegistered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		f.runFor(time.Second)
		f.expectStatus(getNodePeer(5), &wire.Heartbeat{Address: "host:1", Report: wire.NodeReport{Node: 5}}, wire.StatusOK)
		if node := f.getMap().GetNode(5); node == nil || node.IsInitialized || node.IsUp || f.getMap().GetNode(4).Address != "" {
			t.Fatalf("nodes are %+v", f.getMap().Nodes)
		}
		f.bootIDs[5] = 1
		f.runFor(time.Second)
		if _, memberCount := f.countRoles(5); memberCount != 8 {
			t.Fatalf("node 5 is in %d groups, expected 8", memberCount)
		}
	})
}

func TestRequestsAreChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 4, 8)
		f.runFor(time.Second)
		client := transport.Peer{Role: transport.RoleClient}
		for _, peer := range []transport.Peer{client, getAdminPeer(), getNodePeer(2)} {
			f.expectStatus(peer, f.createHeartbeat(1), wire.StatusDenied)
			f.expectStatus(peer, &wire.GetMap{}, wire.StatusOK)
		}
		for _, peer := range []transport.Peer{client, getNodePeer(1), {Role: transport.RoleMonitor}} {
			for _, request := range []wire.Message{&wire.DrainNode{Node: 1}, &wire.Recover{}, &wire.RestoreMap{}} {
				f.expectStatus(peer, request, wire.StatusDenied)
			}
		}
		f.expectStatus(getNodePeer(placement.MaxNodeID+1), f.createHeartbeat(placement.MaxNodeID+1), wire.StatusInvalid)
		f.expectStatus(getAdminPeer(), &wire.GetNodeReport{}, wire.StatusInvalid)
		f.expectStatus(getAdminPeer(), &wire.DrainNode{Node: 9}, wire.StatusNotFound)
		f.expectStatus(getAdminPeer(), &wire.DrainNode{Node: 1}, wire.StatusOK)
		f.expectStatus(getAdminPeer(), &wire.DrainNode{Node: 2}, wire.StatusInvalid)
		f.expectStatus(getAdminPeer(), &wire.DrainNode{Node: 1, Cancels: true}, wire.StatusOK)
		f.expectStatus(getAdminPeer(), &wire.DrainNode{Node: 2}, wire.StatusOK)
	})
}

func TestMonitorsThatLostTheMapWaitForRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		// The blank monitors have the higher version.
		held := f.getMap().StartHistory(2)
		f.runFor(time.Second)
		restore, heartbeat := &wire.RestoreMap{Update: held.CreateUpdate(0)}, f.createHeartbeat(1)
		heartbeat.Report.MapVersion, heartbeat.Report.Position = held.Version, held.GetPosition()
		f.expectStatus(getNodePeer(1), heartbeat, wire.StatusDenied)
		f.bootIDs[2]++
		f.expectStatus(getNodePeer(2), f.createHeartbeat(2), wire.StatusNotLeader)
		require.Equal(t, []placement.NodeID{1}, f.monitor.GetReport().ConflictingNodes)
		require.Equal(t, []string{heartbeat.Address}, f.monitor.GetReport().ConflictingAddresses)
		// The command of release 0.2.1 sends this.
		withoutHistory := &wire.RestoreMap{Update: held.CreateUpdate(0)}
		withoutHistory.Update.History = placement.History{Tick: held.Version}
		f.expectStatus(getAdminPeer(), withoutHistory, wire.StatusInvalid)
		f.expectStatus(getAdminPeer(), restore, wire.StatusOK)
		time.Sleep(2 * servertiming.TickInterval)
		f.expectStatus(getNodePeer(1), heartbeat, wire.StatusOK)
		f.expectStatus(getAdminPeer(), restore, wire.StatusInvalid)
		require.Len(t, f.getMap().CreateUpdate(held.Version).Groups, len(held.Groups))
		require.False(t, f.getMap().History.CoversPosition(held.AdvanceTick().GetPosition()), "an absent node with a later tick must conflict")
	})
}

func TestThousandRegistrationsShareFewVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 1000, 32000)
		f.sendHeartbeats()
		m := f.getMap()
		if m.Version > 4 || slices.ContainsFunc(m.Nodes, func(node placement.Node) bool { return !node.IsUp }) {
			t.Fatalf("version is %d, expected every node to be up by version 4", m.Version)
		}
	})
}

func BenchmarkHeartbeat(b *testing.B) {
	for _, nodeCount := range []int{10, 1000} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			f := startMonitor(b, nodeCount, 32*nodeCount)
			f.sendHeartbeats()
			heartbeat := f.createHeartbeat(1)
			for b.Loop() {
				<-f.sendRequest(getNodePeer(1), heartbeat)
			}
		})
	}
}

func TestSecondProcessOfANodeRegistersOnlyAfterTheFirstIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 8, 64)
		f.runFor(2 * servertiming.HeartbeatInterval)
		second := f.createHeartbeat(1)
		second.Address, second.Report.BootID = "other:1", f.bootIDs[1]+1
		f.expectStatus(getNodePeer(1), second, wire.StatusDenied)
		f.store.term.Add(1)
		time.Sleep(4 * servertiming.TickInterval)
		f.expectStatus(getNodePeer(1), second, wire.StatusDenied)
		delete(f.bootIDs, 1)
		f.runFor(4 * time.Second)
		f.expectStatus(getNodePeer(1), second, wire.StatusOK)
		f.expectStatus(getNodePeer(1), f.createHeartbeat(1), wire.StatusDenied)
	})
}
