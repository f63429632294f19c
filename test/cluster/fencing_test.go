package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const fencedDatabase = "fenced"

var rejectionCounters = []string{"rejected_stale_epoch", "rejected_lease_expired", "rejected_deadline_expired"}

var leaseCheckPatch = harness.Patch{Path: "internal/client/lease/state.go", Function: "hasValidTerm", Statement: "return true"}

func isMessage[T wire.Message](message wire.Message) bool {
	_, matches := message.(T)
	return matches
}

// getGuard returns nil unless message is a write.
func getGuard(message wire.Message) *wire.Guard {
	switch write := message.(type) {
	case *wire.Append:
		return &write.Records[0].Guard
	case *wire.WriteShard:
		return &write.Guard
	case *wire.SetCheckpoint:
		return &write.Guard
	default:
		return nil
	}
}

func isWrite(message wire.Message) bool { return getGuard(message) != nil }

type fencingScenario struct {
	name string
	// clusterFlags are empty for the default lease.
	clusterFlags []string
	minPause     time.Duration
	// isHeldCheckpoint selects the checkpoint messages that are held.
	isHeldCheckpoint func(wire.Message) bool
	// Without its lease check, the writer sends its last commit after the pause rather than before.
	disablesLeaseCheck bool
	// isolatesNode keeps all requests of the new owner from one replica.
	isolatesNode bool
	// extendsDeadlines simulates a writer with a faulty clock, which only epochs and the nodes' leases stop.
	extendsDeadlines bool
}

func TestPausedWriterIsFenced(t *testing.T) {
	t.Parallel()
	leaseFlags := []string{"--lease", shortLease.String()}
	isShardWrite, isLogTrim := isMessage[*wire.WriteShard], isMessage[*wire.SetCheckpoint]
	for _, scenario := range []fencingScenario{
		{name: "40 s pause with the default lease", minPause: 40 * time.Second, isHeldCheckpoint: isShardWrite},
		{name: "held log trim", clusterFlags: leaseFlags, isHeldCheckpoint: isLogTrim},
		{name: "no client lease check", clusterFlags: leaseFlags, isHeldCheckpoint: isShardWrite, disablesLeaseCheck: true},
		{name: "faulty clock", clusterFlags: leaseFlags, isHeldCheckpoint: isShardWrite, extendsDeadlines: true},
		{name: "faulty clock and node missed the fence", clusterFlags: leaseFlags, isHeldCheckpoint: isLogTrim, extendsDeadlines: true, isolatesNode: true},
		{name: "node missed the fence", clusterFlags: leaseFlags, isHeldCheckpoint: isShardWrite, isolatesNode: true},
		{name: "no client lease check and node missed the fence", clusterFlags: leaseFlags, isHeldCheckpoint: isShardWrite, disablesLeaseCheck: true, isolatesNode: true},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			scenario.runScenario(t)
		})
	}
}

func (s fencingScenario) runScenario(t *testing.T) {
	options := harness.ClientOptions{Interface: harness.Driver, Database: fencedDatabase}
	if s.disablesLeaseCheck {
		options.ProgramPath = harness.BuildPatchedProgram(t, harness.ClientPackage, leaseCheckPatch)
	}
	cluster := harness.StartCluster(t, s.clusterFlags...)
	var proxies messageProxies
	proxies, options.ConfigPath = cluster.StartMessageProxies()
	oldOwner := cluster.StartClientWithOptions(options)
	l := createLedger(oldOwner, wideTable)
	// The target receives both the commits and the checkpoints.
	targetIndex := findCommonReplica(cluster.GetNode(0).FetchMap(), fencedDatabase)
	target := proxies[targetIndex]

	proxies.holdRequests(s.isHeldCheckpoint)
	l.mustCommit(t, oldOwner, 2)
	target.WaitUntilHeld(t, s.isHeldCheckpoint)
	oldOwner.MustExecute(l.startTransaction()...)
	l.pendingToken = 0 // This transaction must never appear.
	startStaleCommit := func() <-chan error {
		result := startCall(func() error { _, err := oldOwner.Execute("COMMIT"); return err })
		target.WaitUntilHeld(t, isMessage[*wire.Append])
		return result
	}
	var staleCommit <-chan error
	if !s.disablesLeaseCheck {
		proxies.holdRequests(isWrite)
		staleCommit = startStaleCommit()
	}
	oldOwner.Pause()
	pauseEnd := time.Now().Add(s.minPause)
	proxies.holdRequests(func(wire.Message) bool { return true })
	oldEpoch := fetchLockState(cluster.GetNode(targetIndex)).Lock.Epoch

	newOwner := startProxiedWriter(cluster, harness.Driver, fencedDatabase)
	if s.isolatesNode {
		newOwner.proxies[targetIndex].Requests.Hold()
	}
	l.verifyDatabase(t, newOwner.Client)
	l.mustCommit(t, newOwner.Client, 2)
	time.Sleep(time.Until(pauseEnd))
	if s.disablesLeaseCheck {
		oldOwner.Resume()
		staleCommit = startStaleCommit()
		oldOwner.Pause()
	}
	if epoch := fetchLockState(cluster.GetNode(targetIndex)).Lock.Epoch; s.isolatesNode && epoch != oldEpoch {
		t.Fatalf("the isolated node has epoch %d, expected %d", epoch, oldEpoch)
	}
	for index, proxy := range proxies {
		if s.extendsDeadlines {
			extendDeadlines(t, cluster.GetNode(index), proxy)
		}
		expectWritesRejected(t, cluster.GetNode(index), proxy)
	}

	oldOwner.Resume()
	_ = expectUnavailable(t, "the old owner's commit", staleCommit, time.Now().Add(failureTimeout))
	if _, err := oldOwner.Execute("DELETE FROM entry"); !isUnavailable(err) {
		t.Fatalf("the old owner's next write returned %v, expected SQLITE_BUSY or SQLITE_IOERR", err)
	}
	newOwner.releaseRequests()
	l.mustCommit(t, newOwner.Client, 1)
	newOwner.MustClose()
	l.verifyDatabase(t, cluster.StartClient(harness.Driver, fencedDatabase))
}

type messageProxies []*harness.MessageProxy

func (p messageProxies) holdRequests(shouldHold func(wire.Message) bool) {
	for _, proxy := range p {
		proxy.Hold(shouldHold)
	}
}

// extendDeadlines adds an hour to each held write's deadline, once the node has seen what must stop it.
func extendDeadlines(t *testing.T, node *harness.Server, proxy *harness.MessageProxy) {
	t.Helper()
	layout := node.FetchMap().Layout
	for _, request := range proxy.ListHeld() {
		guard := getGuard(request)
		if guard == nil {
			continue
		}
		guard.Deadline.Time += time.Hour
		// The new owner's open waits only for a majority of each group.
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if write, isShardWrite := request.(*wire.WriteShard); isShardWrite {
				groups := []placement.GroupIndex{layout.GetShardGroup(fencedDatabase, write.Shard)}
				shards := harness.Fetch[*wire.ShardList](node, &wire.ListShards{Groups: groups}).Shards
				if !slices.ContainsFunc(shards, func(shard wire.ShardState) bool { return shard.Shard == write.Shard && shard.Epoch > guard.Epoch }) {
					return fmt.Errorf("%s has shards %+v, expected an epoch above %d", node.Name, shards, guard.Epoch)
				}
			} else if state := fetchLockState(node); state.Lock.Epoch == guard.Epoch && state.RemainingLease > 0 {
				return fmt.Errorf("the lease of epoch %d lasts another %v on %s", guard.Epoch, state.RemainingLease, node.Name)
			}
			return nil
		})
	}
}

// expectWritesRejected delivers the held requests, and checks the node's replies and counters.
func expectWritesRejected(t *testing.T, node *harness.Server, proxy *harness.MessageProxy) {
	t.Helper()
	initialCount := node.FetchCounter(rejectionCounters...)
	var writeCount uint64
	statusCounts := map[string]int{}
	for _, outcome := range proxy.Release(t.Context()) {
		if !isWrite(outcome.Request) {
			continue
		}
		writeCount++
		status := wire.GetStatus(outcome.Err)
		statusCounts[fmt.Sprintf("%T: %v", outcome.Request, status)]++
		if status != wire.StatusStaleEpoch && status != wire.StatusLeaseExpired && status != wire.StatusDeadlineExpired {
			t.Errorf("%s answered %T with %v, expected a rejection by epoch, lease or deadline", node.Name, outcome.Request, outcome.Err)
		}
	}
	t.Logf("%s: %v", node.Name, statusCounts)
	if rejectedCount := node.FetchCounter(rejectionCounters...) - initialCount; rejectedCount < writeCount {
		t.Errorf("%s counted %d rejections, expected %d", node.Name, rejectedCount, writeCount)
	}
}

// findCommonReplica returns the index of a node that is a replica of both the commit log and the first shard.
func findCommonReplica(clusterMap *placement.Map, database string) int {
	logReplicas := clusterMap.Groups[clusterMap.Layout.GetLockGroup(database)].ListShardHolders()
	shardReplicas := clusterMap.Groups[clusterMap.Layout.GetShardGroup(database, 0)].ListShardHolders()
	// Two sets of three among five nodes intersect.
	index := slices.IndexFunc(logReplicas, func(node placement.NodeID) bool { return slices.Contains(shardReplicas, node) })
	return int(logReplicas[index]) - 1
}

func fetchLockState(node *harness.Server) wire.LockState {
	group := node.FetchMap().Layout.GetLockGroup(fencedDatabase)
	return harness.Fetch[*wire.LockList](node, &wire.ListLocks{Group: group}).Locks[0]
}
