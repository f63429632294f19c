package simulation

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Without the barrier, a commit that one open showed absent reappears at the next.
func TestRuleOpenEndsWithBarrier(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		owner.requireCommit(1, "acknowledged")
		s.commitOnlyOnA(owner)
		s.verifyOn("BCD", owner)
		s.verifyOn("ABC", owner)
	})
}

// Owner 2 rewrites L on A and dies, and owner 3 builds on the original. Owner 4 must not drop what follows the rewrite.
func TestRuleRecordBytesNeverChange(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		first := s.openOn("ABC")
		first.requireCommit(1, "first")
		first.client.killProcess()
		unblock := s.blockMessages(selectTypes("BCDE", &wire.Append{}))
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)
		unblock()
		third := s.openOn("CDE")
		third.requireCommit(2, "third")
		third.client.killProcess()
		s.verifyOn("ADE", third)
	})
}

func TestRuleGapFailsOpen(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		var captured atomic.Pointer[wire.Append]
		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isAppend := message.Request.(*wire.Append); isAppend && message.Server == s.getMember('A').name {
				captured.Store(request)
			}
			return simnet.Deliver
		})
		owner.requireCommit(1, "acknowledged")
		removeFilter()
		owner.client.killProcess()
		forged := captured.Load().Records[0]
		forged.Record.LSN += 2
		forged.Record.Checksum = forged.Record.ComputeChecksum()
		_, err := transport.Call(s.ctx, s.admin, s.getMember('A').getEndpoint(), transport.ClassCommit, &wire.Append{Records: []wire.GuardedRecord{forged}})
		s.requireSuccess("store a record after a gap", err)

		contender := s.startLimitedClient("ABC")
		_, err = contender.manager.Open(contender.ctx, s.model.name, quorum.OpenOptions{})
		s.requireError("open", err, commitlog.ErrBrokenChain)
		time.Sleep(s.Lease)
		_, err = contender.quorumClient.VerifyLog(contender.ctx, s.model.name, 0)
		s.requireError("verify the log", err, commitlog.ErrBrokenChain)
	})
}

// L is only on A. A barrier at L+1 on B would leave a hole for an open that does not read A.
func TestRuleNextRecordWaitsForQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		owner.requireCommit(1, "acknowledged")
		partialLSN := owner.volume.GetStatus().LSN + 1
		_, nextRecordCount := s.addFilter(simnet.Deliver, selector{types: []wire.Message{&wire.Append{}}, minLSN: partialLSN + 1})
		s.commitOnlyOnA(owner)
		unblock := s.blockMessages(selectTypes("BCDE", &wire.Append{}))
		s.requireFailedOpen("ABC", quorum.ErrUnavailable)
		s.requireEqual("number of records sent after one without a quorum", nextRecordCount.Load(), int64(0))
		unblock()
		s.verifyOn("BCD", owner)
	})
}

// Only A learns of the checkpoint, and it is the only link between the commits on ADE and an open on ABC.
func TestRuleTrimFollowsOwnCheckpoint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockMessages(selectTypes("BCDE", &wire.SetCheckpoint{}))
		unblock := s.blockMessages(selectTypes("DE", &wire.Append{}))
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "on ABC")
		unblock()
		s.blockMessages(selector{client: owner.client.name, members: "BC", types: []wire.Message{&wire.Append{}}})
		owner.requireCommit(2, "on ADE")
		time.Sleep(checkpointDelay)
		owner.client.killProcess()

		page := s.readLog('A')
		s.requireEqual("checkpoint of A", page.Checkpoint.LSN, owner.volume.GetStatus().LSN)
		s.requireEqual("number of entries of A", len(page.Entries), 0)
		page = s.readLog('B')
		s.requireEqual("first LSN of B", page.Entries[0].Record.LSN, page.Checkpoint.LSN+1)
		s.verifyOn("ABC", owner)
		s.verifyOn("BDE", owner)
	})
}

func (s *scenario) readLog(letter rune) *wire.LogPage {
	route := wire.Route{Name: s.model.name, Generation: s.monitors.getMap().Groups[0].Generation, Joined: placement.InitialVersion}
	request := &wire.ReadLog{Route: route, FirstLSN: 1, LastLSN: math.MaxUint64}
	page, err := callNode[*wire.LogPage](s.cluster, s.getMember(letter).id, request)
	s.requireSuccess("read the log", err)
	return page
}

// A acknowledges, is wiped, and catches up from members that lack the record. A late copy on C must not complete "three".
func TestRuleQuorumHasOneGeneration(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		owner.requireCommit(1, "acknowledged")
		unblockMap := s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.GetMap{}}})
		releaseCopy, _ := s.addFilter(simnet.Hold, selectTypes("C", &wire.Append{}))
		s.blockMessages(selectTypes("B", &wire.ListLocks{}))
		waitForCommit := startOperation(func() error { return owner.fillBlocks(1, 1, 'y') })
		time.Sleep(10 * time.Millisecond)
		s.restartOnDisk('A', nil)
		s.requireHealth()
		releaseCopy()
		time.Sleep(100 * time.Millisecond)
		unblockMap()
		s.requireSuccess("commit", waitForCommit())
		key := recordKey{name: s.model.name, lsn: owner.volume.GetStatus().LSN}
		for _, letter := range "ABC" {
			snapshot, _ := s.getMember(letter).snapshotDisk()
			s.requireSuccess("find the record on "+string(letter), s.checkDurableRecord(snapshot, key))
		}
	})
}

// A copy of A's disk from just before a commit on ABC would let ADE put a barrier over that commit.
func TestRuleNoNodeVotesBeforeCatchUp(t *testing.T) {
	for name, isWiped := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.blockCheckpoints()
				owner := s.openOn("ABC")
				var snapshot *memdisk.FileSystem
				if owner.requireCommit(1, "in the snapshot"); !isWiped {
					snapshot, _ = s.getMember('A').snapshotDisk()
				}
				owner.requireCommit(1, "after the snapshot")
				owner.client.killProcess()
				unblock := s.blockMessages(selectTypes("BC", &wire.ListLocks{}))
				s.restartOnDisk('A', snapshot)
				s.requireFailedOpen("ADE", quorum.ErrUnavailable)
				unblock()
				s.requireHealth()
				s.verifyOn("ADE", owner)
			})
		})
	}
}

// A commit on ABE must reach C and D before E and then B have left.
func TestRuleMembersCatchUpAfterRemoval(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABE")
		owner.requireCommit(1, "on ABE")
		owner.client.killProcess()
		s.drainMember('E')
		s.drainMember('B')
		s.requireHealth()
		s.verifyOn("CD", owner)
	})
}

// While E leaves, C and D would be enough sources for a group of four, but they miss a commit on ABE.
func TestRuleRestartDuringChangeReadsBothQuorums(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		snapshot, _ := s.getMember('A').snapshotDisk()
		owner := s.openOn("ABE")
		owner.requireCommit(1, "on ABE")
		owner.client.killProcess()
		unblockB := s.blockMessages(selectTypes("B", &wire.ListLocks{}))
		unblockA := s.blockMessages(selectTypes("A", &wire.ListLocks{}))
		s.blockMessages(selectTypes("E", &wire.ListLocks{}))
		s.drainMember('E')
		s.requireEqual("source count", int(s.monitors.getMap().Groups[0].SourceCount), 3)
		s.restartOnDisk('A', snapshot)
		unblockA()
		time.Sleep(5 * time.Second)
		s.requireEqual("vote of A without B and E", s.isVoter('A'), false)
		unblockB()
		s.requireHealth()
		s.verifyOn("ACD", owner)
	})
}

// A and B miss the delete and still hold the database's records.
func TestRuleDeleteIsLogRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		unblock := s.blockCheckpoints()
		writer := s.openOn("ABC")
		writer.requireCommit(1, "deleted later")
		writer.client.killProcess()
		deleter := s.openOn("CDE")
		unblock()
		s.requireSuccess("delete", deleter.deleteDatabase())
		deleted := deleter.volume.GetStatus()
		s.requireSuccess("close", deleter.closeSession())
		s.requireFailedOpen("ABC", quorum.ErrNotFound)

		creator := s.openOn("ABD")
		created := creator.volume.GetStatus()
		s.requireEqual("state of the new database", creator.state, history.Empty)
		s.requireEqual("growth of the epoch and the LSN", created.Epoch > deleted.Epoch && created.LSN > deleted.LSN, true)
	})
}

// chunkedBlockCount is the size of a transaction that needs chunks under smallMemoryBudget.
const chunkedBlockCount = 24

func TestRuleIndexFollowsChunkQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selectTypes("CDE", &wire.WriteChunk{}))
		_, recordCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Append{}))
		s.requireError("commit with two copies of each chunk", owner.fillBlocks(0, chunkedBlockCount, 'c'), quorum.ErrUnavailable)
		s.requireEqual("number of records sent", recordCount.Load(), int64(0))
	})
}

// The chunks are on ABC and their index is on CDE. A and B must keep them, and a wiped C must copy them.
func TestRuleChunksAreKeptAndCopied(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn(memberLetters)
		unblock := s.blockMessages(selectTypes("AB", &wire.Append{}))
		s.blockMessages(selectTypes("DE", &wire.WriteChunk{}))
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		s.requireEqual("use of chunks", owner.volume.GetStatus().ChunkBytes > 0, true)
		owner.client.killProcess()
		unblock()
		s.verifyOn("ADE", owner)
		s.restartOnDisk('C', nil)
		s.requireHealth()
		s.verifyOn("CDE", owner)
	})
}

// The owner's renewals are lost, so the contender reads the log early. The owner then commits within its lease.
func TestRuleGrantsConfirmPrefetchedLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "before the prefetch")
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}}})
		contender := s.startLimitedClient(memberLetters)
		_, logReadCount := s.addFilter(simnet.Deliver, selector{client: contender.name, types: []wire.Message{&wire.ReadLog{}}})
		var successor *session
		waitForOpen := startOperation(func() (err error) {
			successor, err = contender.openSession(s.model, quorum.OpenOptions{})
			return err
		})
		time.Sleep(s.Lease * 2 / 3)
		s.requireEqual("the contender has read the log", logReadCount.Load() > 0, true)
		owner.requireCommit(2, "after the prefetch")
		owner.client.killProcess()
		s.requireSuccess("open", waitForOpen())
		s.requireEqual("state after the takeover", successor.state, owner.state)
	})
}
