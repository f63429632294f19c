package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

var (
	scalingNodeCountFlag     = flag.Int("scaling-nodes", 48, "the nodes of the larger cluster of TestTrafficPerNodeIsIndependentOfTheClusterSize")
	scalingGroupCountFlag    = flag.Int("scaling-groups", 1, "its groups per node")
	scalingIdleFlag          = flag.Duration("scaling-idle", 0, "the length of its idle stage")
	scalingDatabaseCountFlag = flag.Int("scaling-databases", 2, "its databases per process; it has one process per node")
)

// traffic counts requests, and the bytes of those and of their replies.
type traffic struct{ requestCount, size float64 }

// measureTraffic returns the traffic per node, by stage and request type, in the life of a cluster with one process per node.
func measureTraffic(t *testing.T, nodeCount int) map[string]traffic {
	var mutex sync.Mutex
	perNode := map[string]traffic{}
	runScenarioWith(t, func(changed *settings) {
		useLongLease(changed)
		changed.NodeCount, changed.RackCount, changed.DiskAuditPeriod = nodeCount, 5, 1<<30
		changed.Layout.GroupCount = uint32(nodeCount * *scalingGroupCountFlag)
		changed.Timeouts.Promote, changed.Timeouts.Lost = 5*time.Second, 10*time.Second
	}, func(s *scenario) {
		// Each stage has a fixed length, so that periodic traffic counts equally.
		runStage := func(name string, duration time.Duration, run func()) {
			defer s.network.AddFilter(func(message *simnet.Message) simnet.Action {
				mutex.Lock()
				defer mutex.Unlock()
				key := fmt.Sprintf("%s, %T", name, message.Request)
				if _, isProbe := message.Request.(*wire.Probe); isProbe && strings.HasPrefix(message.Client, "node-") {
					key = "probes of anti-entropy" // Its period is longer than a stage, and its phase is random.
				}
				sum := perNode[key]
				var content codec.Value = message.Reply
				if message.Reply == nil {
					content, sum.requestCount = message.Request, sum.requestCount+1/float64(nodeCount)
				}
				sum.size += float64(len(codec.AppendValue(nil, content))) / float64(nodeCount)
				if message.Client != auditorName {
					perNode[key] = sum
				}
				return simnet.Deliver
			})()
			t.Logf("%d nodes: stage %s", nodeCount, name)
			end := time.Now().Add(duration)
			run()
			time.Sleep(time.Until(end))
		}
		sessions := make([][]*session, nodeCount)
		visitProcesses := func(start func(index int) (wait func() error)) {
			var waits []func() error
			for index := range sessions {
				waits = append(waits, start(index))
			}
			for _, wait := range waits {
				s.requireSuccess("run a process", wait())
			}
		}
		runStage("1 load", 10*time.Second, func() {
			visitProcesses(func(index int) func() error { return s.startBusyProcess(&sessions[index]) })
		})
		runStage("2 restart", 10*time.Second, func() {
			s.nodes[0].killProcess()
			s.nodes[0].startProcess()
		})
		// At each size the lost node must be one that a process uses, or only one of the clusters would look for another group.
		// The load ends before a process has chosen its group, so only further commits move a log there.
		for fill := range byte(2) {
			s.requireSuccess("commit after the choice of a group", sessions[0][0].fillBlocks(0, 1, 100+fill))
		}
		usedGroup := s.monitors.getMap().Groups[sessions[0][0].volume.GetStatus().LogGroup]
		runStage("3 lost node", 20*time.Second, s.getNode(usedGroup.Members[0].Node).killProcess)
		runStage("4 takeover", 15*time.Second, func() {
			visitProcesses(func(index int) func() error {
				sessions[index][0].client.killProcess()
				return s.startContenders(sessions[index], quorum.OpenOptions{})
			})
		})
		runStage("5 idle", *scalingIdleFlag, func() {})
	})
	return perNode
}

// startBusyProcess opens new databases, and commits often enough that their logs may move to the process's stream.
func (s *scenario) startBusyProcess(sessions *[]*session) (wait func() error) {
	const commitCount = 12
	owner, models := s.startLimitedClient(memberLetters), make([]*database, *scalingDatabaseCountFlag)
	for index := range models {
		models[index] = s.addDatabase(fmt.Sprintf("%s-db-%d", owner.name, index))
	}
	return startOperation(func() error {
		for _, model := range models {
			opened, err := owner.openSession(model, quorum.OpenOptions{Creates: true})
			if err != nil {
				return err
			}
			*sessions = append(*sessions, opened)
		}
		for index := range commitCount * len(models) {
			if err := (*sessions)[index%len(models)].fillBlocks(0, 1, byte(1+index/len(models))); err != nil {
				return err
			}
		}
		return nil
	})
}

// Nodes and databases both grow fourfold, so a cost of nodes times databases would too, per node.
func TestTrafficPerNodeIsIndependentOfTheClusterSize(t *testing.T) {
	// The slack covers rare requests, whose number is random.
	const maxGrowth, requestSlack, sizeSlack = 2.5, 1, 300
	small, large := measureTraffic(t, *scalingNodeCountFlag/4), measureTraffic(t, *scalingNodeCountFlag)
	for _, key := range slices.Sorted(maps.Keys(large)) {
		// A new process reads the whole map, which grows with the nodes but not with the databases.
		report, isMap := t.Logf, strings.HasSuffix(key, "GetMap")
		if large[key].requestCount > maxGrowth*small[key].requestCount+requestSlack || !isMap && large[key].size > maxGrowth*small[key].size+sizeSlack {
			report = t.Errorf
		}
		report("%s: per node, %.1f and then %.1f requests, %.0f and then %.0f bytes", key, small[key].requestCount, large[key].requestCount, small[key].size, large[key].size)
	}
}
