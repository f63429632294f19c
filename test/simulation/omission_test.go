package simulation

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func listOmissionMutations() []mutation {
	return []mutation{
		{"third copy of an omitted record", harness.Patch{
			Path: "internal/node/catchup/copies.go", Function: "IsReplicated", Statement: "otherCount++",
		}, "TestRuleCatchUpOmitsOnlyRecordsWithThreeCopies", "state after an open on ADE"},
		{"comparison of the copies of an omitted record", harness.Patch{
			Path: "internal/protocol/commitlog/omit.go", Function: "isSameEntry", Statement: "return left.Record.LSN == right.Record.LSN",
		}, "TestRuleSupersededRecordIsNoCopy", "not a chain"},
		{"full copy during a member change", harness.Patch{
			Path: "internal/node/catchup/copies.go", Function: "CanOmitReplicated", Statement: "return true",
		}, "TestRuleNewMemberOmitsNoRecord", "records on D"},
		{"copy of a record that the two remaining members hold", harness.Patch{
			Path: "internal/node/logcopy.go", Function: "copyDatabase", Statement: "return nil",
		}, "TestRuleNewMemberOmitsNoRecord$/^A_and_B", "records on D"},
	}
}

// allowOnlyCatchUps keeps checkpoints and anti-entropy from adding the copies that a catch-up has omitted.
func (s *scenario) allowOnlyCatchUps() {
	s.blockCheckpoints()
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isList := message.Request.(*wire.ListLocks); isList && request.AwaitsFlush {
			return simnet.Reset
		}
		return simnet.Deliver
	})
}

func (s *scenario) waitForVote(letter rune) {
	s.requireSuccess("catch up", s.waitUntil(func() error { return s.callMember(letter, &wire.Probe{Route: s.getRoute(letter)}) }))
}

func (s *scenario) countStoredRecords(letter rune) int {
	page, err := callNode[*wire.LogPage](s.cluster, s.getMember(letter).id, &wire.ReadLog{Route: s.getRoute(letter), FirstLSN: 1, LastLSN: math.MaxUint64})
	s.requireSuccess("read the log", err)
	return len(page.Entries)
}

// A has acknowledged only the second commit, and returns with an empty disk.
func TestRuleCatchUpOmitsOnlyRecordsWithThreeCopies(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.allowOnlyCatchUps()
		s.commitAndCrash("BCD")
		owner := s.openOn("ABC")
		owner.requireCommit(1, "on ABC")
		owner.client.killProcess()
		acknowledgedCount := s.countStoredRecords('A')
		s.restartOnDisk('A', nil)
		s.waitForVote('A')
		s.requireAtMost("records on A", int64(s.countStoredRecords('A')), int64(acknowledgedCount))
		s.verifyOn("ADE", owner)
	})
}

// A has an uncommitted record at the LSN of a barrier that is on B, C and D.
func TestRuleSupersededRecordIsNoCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.allowOnlyCatchUps()
		s.commitOnlyOnA(s.openOn("ABC"))
		owner := s.commitAndCrash("BCD")
		s.restartOnDisk('D', nil)
		s.waitForVote('D')
		s.verifyOn("ADE", owner)
	})
}

func TestRuleNewMemberOmitsNoRecord(t *testing.T) {
	// The delayed member answers D only after the awaited one, or never if there is none. With the former member C first, D has three sources.
	for name, test := range map[string]struct{ awaited, delayed rune }{"C before B": {'C', 'B'}, "A and B": {delayed: 'C'}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useThreeNodes, func(s *scenario) {
				s.allowOnlyCatchUps()
				s.commitAndCrash("ABC")
				var hasAwaitedAnswer atomic.Bool
				s.network.AddFilter(func(message *simnet.Message) simnet.Action {
					if _, isList := message.Request.(*wire.ListLocks); !isList || message.Client != s.getMember('D').name {
						return simnet.Deliver
					}
					if test.awaited != 0 && message.Server == s.getMember(test.awaited).name && message.Reply != nil && message.Reply.Status == wire.StatusOK {
						hasAwaitedAnswer.Store(true)
					}
					if message.Server == s.getMember(test.delayed).name && !hasAwaitedAnswer.Load() {
						return simnet.Reset
					}
					return simnet.Deliver
				})
				s.replaceCWithD()
				s.waitForVote('D')
				s.requireEqual("records on D", s.countStoredRecords('D'), s.countStoredRecords('A'))
			})
		})
	}
}

// E starts late, so the others choose their sources without it.
func TestRestartOfAllMembersCopiesNoRecord(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.allowOnlyCatchUps()
		s.blockMessages(selectTypes("AB", &wire.Append{}))
		owner := s.writeLongLog()
		owner.client.killProcess()
		s.visitNodes((*nodeHost).cutPower)
		payloadCount := s.sumMessages(countPayloads)
		s.applyToMembers("ABCD", (*nodeHost).startProcess)
		time.Sleep(time.Second)
		s.getMember('E').startProcess()
		for _, letter := range memberLetters {
			s.waitForVote(letter)
		}
		s.requireAtMost("copied payloads", payloadCount.Load(), 0)
	})
}

// The owner has been granted a higher epoch, but cannot adopt it while its log's group is unavailable. It then asks for the next.
func TestAntiEntropyKeepsHolderOfLease(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		for epoch := uint64(1); epoch <= 2; epoch++ {
			for _, letter := range "ABC" {
				s.requireSuccess("grant", s.callMember(letter, &wire.Acquire{Route: s.getRoute(letter), Epoch: epoch, Owner: wire.Owner{Token: 1}}))
			}
			_, readCount := s.addFilter(simnet.Deliver, selector{client: s.getMember('A').name, types: []wire.Message{&wire.ReadLog{}}})
			request := &wire.RepairGroup{Databases: []wire.NameHash{wire.HashName(s.model.name)}}
			_, err := transport.Call(s.ctx, s.inventoryAuditor, s.getMember('A').getEndpoint(), transport.ClassControl, request)
			s.requireSuccess("request a pass", err)
			time.Sleep(time.Second)
			s.requireEqual("A has copied the log", readCount.Load() > 0, true)
		}
	})
}

func TestManyOpensOmitEarlyRetriesWhileMembersCatchUp(t *testing.T) {
	const databaseCount = 128
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		sessions := s.openDatabases(databaseCount)
		sessions[0].client.killProcess()
		s.visitNodes(func(host *nodeHost) { host.replaceReplies(&wire.Probe{}, &wire.Reply{Status: wire.StatusNotReady}) })
		_, probeCount := s.addFilter(simnet.Deliver, selector{client: "client-2", types: []wire.Message{&wire.Probe{}}})
		wait := s.startContenders(sessions, quorum.OpenOptions{})
		time.Sleep(time.Second)
		s.requireAtMost("probes per database", probeCount.Load()/databaseCount, 12)
		s.visitNodes(func(host *nodeHost) { host.getProcess().Serve(host.node) })
		s.requireSuccess("open", wait())
	})
}
