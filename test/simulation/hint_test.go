package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

type batchKey struct {
	name    string
	shard   placement.ShardIndex
	version uint64
}

func (o *observer) addBatchCopy(node string, request *wire.WriteShard) {
	if request.Part.IsLast {
		addCopyOf(o.batchCopies, batchKey{request.Name, request.Shard, request.Part.Target}, node, request.Generation)
	}
}

// checkBatchCopies requires that no log is trimmed before each batch that replaces it is durable.
func (o *observer) checkBatchCopies(request *wire.SetCheckpoint) {
	for shard := range placement.ShardIndex(o.cluster.Layout.CountShards(request.Checkpoint.Size)) {
		key := batchKey{request.Checkpoint.GetShardName(request.Name), shard, request.Checkpoint.GetShardVersion(shard)}
		if key.version == 0 {
			continue
		}
		copies := o.batchCopies[key]
		copies.isBatch = true
		if err := o.cluster.checkDurability(o.cluster.Layout.GetShardGroup(key.name, shard), copies); err != nil {
			o.cluster.reportFailure("a checkpoint needs batch %+v: %v", key, err)
		}
	}
}

// sumCounter returns the total of a counter over the running members.
func (s *scenario) sumCounter(name string) (total uint64) {
	for _, letter := range memberLetters {
		if report := s.getMember(letter).getReport(); report != nil {
			total += wire.GetCounterValue(report.Counters, name)
		}
	}
	return total
}

// requireRestoration destroys the disks of B and C, and requires that A and the hints restore the last state of owner.
func (s *scenario) requireRestoration(owner *session, reconnectA func()) {
	s.requireSuccess("close", owner.closeSession())
	time.Sleep(checkpointDelay)
	s.requireEqual("records in the log", len(s.readLog('B').Entries), 0)
	s.requireEqual("health with a lagging replica", s.evaluateStatus().Health, status.Degraded)
	unblockReplay := s.blockMessages(selectTypes("", &wire.ReadHint{}, &wire.ReadChanges{}))
	s.restartOnDisk('B', nil)
	s.restartOnDisk('C', nil)
	reconnectA()
	time.Sleep(checkpointDelay)
	s.requireEqual("damaged databases", s.evaluateStatus().DamagedDatabaseCount, 0)
	databases := s.startOperator()
	defer databases.Close()
	damages, err := databases.FindDamage(s.ctx)
	s.requireSuccess("check", err)
	s.requireEqual("databases that the check lists", len(damages), 0)
	unblockReplay()
	s.requireHealth()
	s.requireSuccess("compare the replicas", s.waitUntil(func() error { return s.checkStripes(s.model.name, owner.content) }))
	s.requireEqual("lost blocks", s.sumCounter("shard_lost_blocks"), uint64(0))
	s.verifyOn(memberLetters, owner)
	s.requireSuccess("drop the hints", s.waitUntil(func() error { return checkEqual(s.sumCounter("hint_log_live_bytes"), uint64(0)) }))
}

// commitCheckpoints makes count checkpoints that change different bytes of the same blocks.
func commitCheckpoints(owner *session, count int) {
	for index := range count {
		t := owner.beginTransaction()
		for block := range 8 {
			t.writeBytes(fmt.Append(nil, time.Now().Unix()), block*blockSize+index%2*100)
		}
		owner.client.cluster.requireSuccess("commit", t.commitWrites(nil))
		time.Sleep(checkpointDelay)
	}
}

func TestPromiseHintsSurviveLossOfCurrentReplicas(t *testing.T) {
	// delayA makes A miss the parts from firstPartIndex on, stops all transfers at firstBlock, and blocks the replay of hints.
	delayA := func(s *scenario, firstPartIndex uint32, firstBlock uint64) (reconnect func()) {
		return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			write, isWrite := message.Request.(*wire.WriteShard)
			read, isRead := message.Request.(*wire.ReadChanges)
			_, isHintRead := message.Request.(*wire.ReadHint)
			if isHintRead || isWrite && message.Server == s.getMember('A').name && write.Part.Index >= firstPartIndex ||
				isRead && (read.FirstBlock >= firstBlock || message.Client != s.getMember('A').name) {
				return simnet.Drop
			}
			return simnet.Deliver
		})
	}
	for name, leaveBehind := range map[string]func(*scenario, *session) (reconnect func()){
		"late replica and restarted standbys": func(s *scenario, owner *session) func() {
			reconnect := delayA(s, 0, 0)
			commitCheckpoints(owner, 2)
			unblock := s.blockMessages(selectTypes("D", &wire.WriteHint{}))
			commitCheckpoints(owner, 1)
			unblock()
			for _, letter := range "DE" {
				s.getMember(letter).cutPower()
				s.getMember(letter).startProcess()
			}
			return reconnect
		},
		"late part of a large batch": func(s *scenario, owner *session) func() {
			reconnect := delayA(s, 1, 0)
			s.requireSuccess("commit", owner.fillBlocks(4, 1100, 'l'))
			return reconnect
		},
		"unfinished transfer": func(s *scenario, owner *session) func() {
			reconnect := delayA(s, 0, 0)
			commitCheckpoints(owner, 3)
			reconnect()
			reconnect = delayA(s, 0, 1)
			s.requireSuccess("copy one page", s.waitUntil(func() error { return checkEqual(s.sumCounter("repair_pulled_bytes") > 0, true) }))
			return reconnect
		},
		"stopped replica and promoted standby": func(s *scenario, owner *session) func() {
			unblock := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
			s.getMember('A').killProcess()
			commitCheckpoints(owner, 2)
			s.demoteA()
			commitCheckpoints(owner, 2)
			s.requireEqual("leaving node", s.monitors.getMap().Groups[0].Leaving, s.getMember('A').id)
			return func() {
				unblock()
				s.getMember('A').startProcess()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				foldImmediately(changed)
				changed.Timeouts.Promote = 15 * time.Second
			}, func(s *scenario) {
				s.createStripes()
				owner := s.openOn(memberLetters)
				s.requireRestoration(owner, leaveBehind(s, owner))
			})
		})
	}
}

// A stays up and never catches up. The standby replaces its hints by a copy of each shard, and no commit waits.
func TestRuleHintsAreBounded(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const databaseSize = 8 * blockSize
		s.createStripes()
		unblockBatches, _ := s.addFilter(simnet.Drop, selectTypes("A", &wire.WriteShard{}))
		unblockRepair := s.blockMessages(selector{client: s.getMember('A').name, types: []wire.Message{&wire.ReadChanges{}, &wire.ReadHint{}}})
		owner := s.openOn(memberLetters)
		for value := range byte(40) {
			start := time.Now()
			s.requireSuccess("commit", owner.fillBlocks(0, 8, value+1))
			s.requireEqual("a commit takes less than 100 ms", time.Since(start) < 100*time.Millisecond, true)
			time.Sleep(2 * time.Second)
			s.requireEqual("hints are below 6 times the database", s.sumCounter("hint_log_live_bytes") < 6*databaseSize, true)
		}
		s.requireRestoration(owner, func() {
			unblockBatches()
			unblockRepair()
		})
		s.requireSuccess("drop the standby's copy", s.waitUntil(func() error { return checkEqual(s.getMember('D').getReport().StoredGroupCount, uint32(0)) }))
	})
}
