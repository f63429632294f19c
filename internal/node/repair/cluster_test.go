package repair_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/hintstore"
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const testNodeCount = 5

var (
	testLayout = placement.Layout{GroupCount: 2, StripeBlockCount: 16, ShardCount: 1}
	testKey    = shardstore.Key{Name: "orders"}
	testGroup  = testLayout.GetShardGroup(testKey.Name, testKey.Shard)
)

// testCluster is five nodes with identical groups, initially on the nodes 1 to 3. It runs under synctest.
type testCluster struct {
	*shardtest.History
	t          *testing.T
	nodes      map[placement.NodeID]*testNode
	clusterMap atomic.Pointer[placement.Map]
	// homeState, unless it is nil, is every node's answer to a wire.Probe.
	homeState atomic.Pointer[wire.LockState]
}

type testNode struct {
	*repair.Repairer
	store            *shardstore.Store
	hints            *hintstore.Store
	fileSystem       *memdisk.FileSystem
	isUnreachable    atomic.Bool
	hasLongLists     atomic.Bool
	hasOldMap        atomic.Bool
	listedGroupCount atomic.Int64
	isServingCommits atomic.Bool
	// hasSlowLists delays each list by a second after it is built.
	hasSlowLists atomic.Bool
	// readChanges, unless it is nil, answers the node's requests for pages, each in its own goroutine.
	readChanges atomic.Pointer[func(source *testNode, request *wire.ReadChanges) (*wire.ChangePage, error)]
}

func startCluster(t *testing.T, options repair.Options) *testCluster {
	c := &testCluster{History: shardtest.NewHistory(testKey, testLayout, 1), t: t, nodes: make(map[placement.NodeID]*testNode)}
	for id := placement.NodeID(1); id <= testNodeCount; id++ {
		node := &testNode{fileSystem: memdisk.New(memdisk.Options{})}
		var err error
		node.store, err = shardstore.Open(node.fileSystem, "shards", shardstore.Options{Layout: testLayout, SegmentSize: 256 << 10})
		c.requireSuccess(err)
		options.NodeID, options.Store, options.Network, options.GetMap = id, node.store, testNetwork{c, id}, c.clusterMap.Load
		options.Layout, options.Hints = testLayout, hintstore.New(node.fileSystem, testLayout)
		node.hints = options.Hints
		c.requireSuccess(node.hints.Load("hints", wal.Options{SegmentSize: 256 << 10}))
		options.IsServingCommits = node.isServingCommits.Load
		node.Repairer, c.nodes[id] = repair.New(options), node
	}
	c.setGroup([]placement.NodeID{1, 2, 3}, 0)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	for _, node := range c.nodes {
		goroutines.Go(func() { node.Run(ctx) })
	}
	t.Cleanup(func() {
		cancel()
		goroutines.Wait()
		for _, node := range c.nodes {
			c.requireSuccess(errors.Join(node.store.Close(), node.hints.Close()))
		}
	})
	synctest.Wait() // The first round determines the groups in which a node counts as restarted.
	return c
}

// setGroup publishes the next map and returns the group's generation.
func (c *testCluster) setGroup(members []placement.NodeID, leaving placement.NodeID, downNodes ...placement.NodeID) uint64 {
	next := &placement.Map{Version: c.clusterMap.Load().GetVersion() + 1, Layout: testLayout}
	group := placement.Group{Generation: next.Version, Leaving: leaving}
	for _, id := range members {
		group.Members = append(group.Members, placement.Member{Node: id})
	}
	for ; uint32(group.Index) < testLayout.GroupCount; group.Index++ {
		next.Groups = append(next.Groups, new(group))
	}
	for id := placement.NodeID(1); id <= testNodeCount; id++ {
		next.Nodes = append(next.Nodes, placement.Node{ID: id, Address: fmt.Sprint(id), IsUp: !slices.Contains(downNodes, id)})
	}
	c.clusterMap.Store(next)
	for _, node := range c.nodes {
		node.NotifyMapChanged()
	}
	return next.Version
}

// testNetwork delivers the requests of one node at once.
type testNetwork struct {
	*testCluster
	sender placement.NodeID
}

// Send implements transport.Network.
func (c testNetwork) Send(endpoint transport.Endpoint, _ transport.TrafficClass, request wire.Message, completion transport.Completion) {
	node := c.nodes[placement.NodeID(endpoint.Address[0]-'0')]
	if node.isUnreachable.Load() {
		completion.Complete(nil, errors.New("node is unreachable"))
		return
	}
	var reply wire.Reply
	switch request := request.(type) {
	case *wire.ListShards:
		node.listedGroupCount.Add(int64(len(request.Groups)))
		node.NoteListRequest(c.sender, request.Groups)
		reply = wire.NewReply(node.ListShards(request.Groups), nil)
		if node.hasLongLists.Load() && len(request.Groups) > 1 {
			reply = wire.NewReply(nil, errors.New("message is too large"))
		}
		if node.hasSlowLists.Load() {
			time.Sleep(time.Second)
		}
	case *wire.ReadChanges:
		if readChanges := c.nodes[c.sender].readChanges.Load(); readChanges != nil {
			go func() { completion.Complete(new(wire.NewReply((*readChanges)(node, request))), nil) }()
			return
		}
		reply = wire.NewReply(node.store.ReadChanges(request))
	case *wire.ReadHint:
		reply = wire.NewReply(node.hints.ReadHint(request))
	case *wire.Probe:
		if state := c.homeState.Load(); state != nil {
			reply = wire.NewReply(new(*state), nil)
		}
	}
	if !node.hasOldMap.Load() {
		reply.MapVersion = c.clusterMap.Load().Version
	}
	completion.Complete(&reply, nil)
}

// commitTo commits a version and writes its batch to nodes.
func (c *testCluster) commitTo(blockCount, changedBlock int, nodes ...placement.NodeID) {
	c.t.Helper()
	c.Commit(blockCount, changedBlock)
	for _, id := range nodes {
		c.requireSuccess(c.WriteBatch(c.nodes[id].store, c.GetLSN()-1))
	}
}

// corruptBlock flips a bit of a block below 256 in the node's only shard file.
func (c *testCluster) corruptBlock(id placement.NodeID, block int64) {
	names, err := c.nodes[id].fileSystem.ListDirectory("shards/files")
	c.requireSuccess(err)
	c.requireSuccess(c.nodes[id].fileSystem.FlipBit("shards/files/"+names[0], (2+block)*placement.BlockSize))
}

func (c *testCluster) getCounter(id placement.NodeID, name string) uint64 {
	return wire.GetCounterValue(c.nodes[id].GetCounters(), name)
}

// requireProgress checks a node's progress after ten simulated seconds.
func (c *testCluster) requireProgress(id placement.NodeID, expectedGeneration uint64, expectedStaleCount uint32) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	if generation, staleCount := c.nodes[id].GetProgress(c.clusterMap.Load(), testGroup); generation != expectedGeneration || staleCount != expectedStaleCount {
		c.t.Fatalf("node %d has generation %d and %d stale shards, expected %d and %d",
			id, generation, staleCount, expectedGeneration, expectedStaleCount)
	}
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
