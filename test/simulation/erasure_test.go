package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// erasureDeadline is the promise of docs/guarantees.md, with the default intervals.
const erasureDeadline = 2 * time.Minute

// The deleter dies before its checkpoint, so the next owner's first batch covers both the deletion and the new database.
func TestRegressionKilledDeleteIsErasedByNewDatabase(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createSecrets()
		deleter := s.openOn(memberLetters)
		s.blockMessages(selector{client: deleter.client.name, types: []wire.Message{&wire.WriteShard{}}})
		waitForDelete := startOperation(deleter.deleteDatabase)
		time.Sleep(time.Second)
		deleter.client.killProcess()
		_ = waitForDelete() // The commit may have returned before the kill.
		s.recreateOn(memberLetters, 1)
		time.Sleep(erasureDeadline)
		s.requireSuccess("files with deleted bytes", s.checkErasure())
	})
}

// A returns with the deleted database's shard, which has the name of the snapshot's source.
func TestRegressionCopiedSnapshotSharesNoDeletedBytes(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.requireSuccess("commit", errors.Join(owner.fillBlocks(0, sharedBlockCount, 'n'), owner.fillBlocks(5, 1, secretByte)))
		s.requireSuccess("close", owner.closeSession())
		s.requireHealth()
		s.getMember('A').killProcess()
		s.demoteA()
		s.waitForLeavingNode(0)
		s.deleteOn(memberLetters)
		s.recreateOn(memberLetters, sharedBlockCount)
		snapshot := s.requireSnapshot("nightly")
		// The catch-up of the source is slower than the start of the snapshot's copy.
		release := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			_, isHintRead := message.Request.(*wire.ReadHint)
			if request, isRead := message.Request.(*wire.ReadChanges); isHintRead || isRead && request.Name == s.model.name {
				return simnet.Hold
			}
			return simnet.Deliver
		})
		time.AfterFunc(20*time.Second, release)
		s.getMember('A').startProcess()
		time.Sleep(2 * erasureDeadline)
		s.requireSuccess("files with deleted bytes", s.checkErasure())
		s.startLimitedClient(memberLetters).requireDerivedContent([]*derived{snapshot})
	})
}

func TestPromiseDeletedBytesLeaveFiles(t *testing.T) {
	doNothing := func(*scenario) {}
	for name, test := range map[string]struct {
		usesRunFiles              bool
		beforeDelete, afterDelete func(*scenario)
	}{
		"idle":         {false, doNothing, doNothing},
		"run files":    {true, doNothing, doNothing},
		"drained node": {false, func(s *scenario) { s.drainMember('A') }, doNothing},
		"new database": {true, doNothing, func(s *scenario) { s.recreateOn(memberLetters, 6) }},
		"power loss":   {false, doNothing, func(s *scenario) { s.cutPower(s.nodes[:s.NodeCount])() }},
		"stopped node": {false, func(s *scenario) {
			s.getMember('A').killProcess()
			s.recreateOn(memberLetters, 8)
			s.createSecrets()
		}, func(s *scenario) { s.getMember('A').startProcess() }},
		"busy": {false, doNothing, func(s *scenario) {
			other := s.startLimitedClient(memberLetters).requireSession(s.addDatabase("busy"))
			for index := range 220 {
				s.requireSuccess("commit", other.fillBlocks(index%8, 1, byte(index%100)))
				time.Sleep(500 * time.Millisecond)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) {
				if changed.Layout.GroupCount, changed.DiskAuditPeriod = moveGroupCount, 1000; test.usesRunFiles {
					changed.FoldMode, changed.ShardMemoryBudget = shardstore.FoldToRunFiles, 1
				}
			}, func(s *scenario) {
				// The records of a dead owner keep the oldest segments in the logs.
				ownerless := s.startLimitedClient(memberLetters).requireSession(s.addDatabase("ownerless"))
				ownerless.requireCommit(0, "in the shard log")
				time.Sleep(checkpointDelay)
				ownerless.requireCommit(0, "in the commit log")
				ownerless.client.killProcess()

				s.clientOptions.ChooseLogGroup = func(_ string, current placement.GroupIndex) placement.GroupIndex {
					return (current + 1) % moveGroupCount
				}
				s.createSecrets()
				s.requireEqual("files have the rows", len(s.findSecrets()) > 0, true)
				test.beforeDelete(s)
				s.deleteOn(memberLetters)
				deadline := time.Now().Add(erasureDeadline)
				test.afterDelete(s)
				time.Sleep(time.Until(deadline))
				s.requireSuccess("files with deleted bytes", s.checkErasure())
				s.model = ownerless.model
				s.verifyOn(memberLetters, ownerless)
			})
		})
	}
}
