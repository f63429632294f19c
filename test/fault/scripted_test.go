package fault

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// scripts overlap their faults. They require five nodes.
var scripts = []fault{
	{"settle on the nodes that lack the commits", func(i *injector) { i.settleOnMajority(3, 4) }},
	{"settle beside one node that has the commits", func(i *injector) { i.settleOnMajority(3, 2) }},
	{"restart a node beside two paused ones", (*injector).restartBesidePausedNodes},
	{"roll back a disk beside two paused nodes", (*injector).rollBackBesidePausedNodes},
	{"wipe two nodes of a healthy cluster", (*injector).wipeTwoHealthyNodes},
	{"wipe two nodes beside one that is behind", (*injector).wipeBesideLateNode},
	{"kill nodes during their recovery", (*injector).interruptRecoveries},
}

func TestScriptedFaults(t *testing.T) {
	cluster, network := startFaultCluster(t, placement.MaxMemberCount)
	stopSampling := startCounterSampling(t, cluster)
	events, roundCount := recordHistory(t, cluster, network, scripts, recorder.Options{PicketPath: harness.BuildPicket(t), DatabaseCount: *databaseCount, TimeScale: getTimeScale()})
	t.Logf("node counters: %v", stopSampling())
	scale := *databaseCount * roundCount
	checkHistory(t, events, history.Options{
		Lease: *lease, TimeScale: getTimeScale(), MinCommitCount: minCommitCount * scale, MinTakeoverCount: minTakeoverCount * scale,
		MinReadOnlyViewCount: minReadOnlyViewCount * scale, MinCopyViewCount: minCopyViewCount * scale, MinSettlementCount: roundCount,
	})
}

// requireCommits waits for more commits than can have been in flight.
func (i *injector) requireCommits() {
	expectedCount := i.recorder.GetCommitCount() + int64(10**databaseCount)
	harness.WaitUntil(i.t, *lease+history.TakeoverTimeout, func() error {
		if count := i.recorder.GetCommitCount(); count < expectedCount {
			return fmt.Errorf("the writers have %d commits, expected %d", count, expectedCount)
		}
		return nil
	})
}

// startWithoutWaiting starts the servers that are not running.
func (i *injector) startWithoutWaiting() {
	_, _ = i.cluster.RunPicket("cluster", "up", "--detach", "--dir", i.cluster.Directory, "--timeout", "200ms") // The error says that the cluster is not ready.
}

// settleOnMajority leaves the running commits on the last two of five nodes. It then pauses the nodes at pausedIndexes during the settlements.
func (i *injector) settleOnMajority(pausedIndexes ...int) {
	nodes := i.chooseNodes(placement.MaxMemberCount)
	waitUntilHealthy(i.t, i.cluster)
	i.requireCommits()
	resumeProcessFaults := sync.OnceFunc(i.recorder.DelayProcessFaults())
	defer resumeProcessFaults()
	outage := &history.Event{Kind: history.Outage}
	waitForRead, err := i.recorder.CommitAcrossOutage(i.t.Context(), func() {
		applyToServers(nodes[:3], (*harness.Server).Kill)
		outage.Start = i.recorder.GetTime()
	})
	require.NoError(i.t, err)
	time.Sleep(timing.OperationTimeout)
	i.recorder.AddEvent(outage)
	for _, index := range pausedIndexes {
		if index < 3 {
			i.startWithoutWaiting()
		}
		nodes[index].Pause()
		defer nodes[index].Resume()
	}
	i.startWithoutWaiting()
	time.Sleep(2*time.Second + 2**lease)
	resumeProcessFaults()
	i.requireCommits()
	require.NoError(i.t, waitForRead())
}

// pauseTwoNodes returns a third node, once the writers commit without the two.
func (i *injector) pauseTwoNodes() (third *harness.Server, resumeNodes func()) {
	nodes := i.chooseNodes(3)
	waitUntilHealthy(i.t, i.cluster)
	applyToServers(nodes[:2], (*harness.Server).Pause)
	i.requireCommits()
	return nodes[2], func() { applyToServers(nodes[:2], (*harness.Server).Resume) }
}

func (i *injector) restartBesidePausedNodes() {
	node, resumeNodes := i.pauseTwoNodes()
	defer resumeNodes()
	node.Kill()
	i.startWithoutWaiting()
	i.requireCommits()
}

// rollBackBesidePausedNodes records an outage, because a node that is behind its watermark must not vote.
func (i *injector) rollBackBesidePausedNodes() {
	node, resumeNodes := i.pauseTwoNodes()
	restoreDisk := copyDisk(i.t, node)
	i.requireCommits()
	node.Kill()
	outage := &history.Event{Kind: history.Outage, Start: i.recorder.GetTime()}
	restoreDisk()
	i.startWithoutWaiting()
	time.Sleep(2*time.Second + 2**lease)
	i.recorder.AddEvent(outage)
	resumeNodes()
	i.restartAndRepair()
}

func (i *injector) wipeTwoHealthyNodes() {
	nodes := i.chooseNodes(3)
	i.wipeServers(nodes[:1])
	i.wipeServers(nodes[1:])
}

// wipeBesideLateNode destroys the current replicas of some shards, which then depend on their hints.
func (i *injector) wipeBesideLateNode() {
	nodes := i.chooseNodes(3)
	waitUntilHealthy(i.t, i.cluster)
	nodes[0].Pause()
	time.Sleep(2 * getTimeScale())
	applyToServers(nodes[1:], (*harness.Server).Pause)
	nodes[0].Resume()
	i.wipeServers(nodes[1:])
}

func (i *injector) interruptRecoveries() {
	defer i.recordDisruption(i.recorder.GetTime(), placement.MaxMemberCount)
	for range 4 {
		applyToServers(chooseSubset(i.cluster.ListNodes()), (*harness.Server).Kill)
		i.startWithoutWaiting()
		time.Sleep(rand.N(time.Second))
	}
	i.restartAndRepair()
}
