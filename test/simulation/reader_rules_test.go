package simulation

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// openFollowerOn returns a reader in a new process, with startLimitedClient. It gets no confirmation from silentMembers.
func (s *scenario) openFollowerOn(members, silentMembers string) *follower {
	f, err := s.startLimitedClient(members).openFollower(s.model)
	s.requireSuccess("open a reader", err)
	if silentMembers != "" {
		s.blockMessages(selector{client: f.client.name, members: silentMembers, types: []wire.Message{&wire.ConfirmRecord{}}})
	}
	return f
}

// requireState reads the whole content in the running transaction, and ends that.
func (f *follower) requireState() history.State {
	defer f.volume.EndRead()
	content, err := f.readContent(func() {})
	f.client.cluster.requireSuccess("read without a lease", err)
	return history.State(binary.LittleEndian.Uint64(content))
}

func (s *scenario) requireRead(f *follower, expected history.State) {
	s.requireSuccess("begin a read", f.beginRead())
	s.requireEqual("state of a read", f.requireState(), expected)
}

// abandonTakeover lets a contender take an epoch on C, D and E, and crash. Its records from minLSN on reach no member in blockedMembers.
func (s *scenario) abandonTakeover(blockedMembers string, minLSN uint64) {
	contender := s.startLimitedClient("CDE")
	s.blockMessages(selector{client: contender.name, members: "AB", types: []wire.Message{&wire.Seal{}}})
	_, appendCount := s.addFilter(simnet.Reset, selector{client: contender.name, members: blockedMembers, types: []wire.Message{&wire.Append{}}, minLSN: minLSN})
	waitForOpen := startOperation(func() error {
		_, err := contender.openSession(s.model, quorum.OpenOptions{})
		return err
	})
	s.requireSuccess("wait for the contender", s.waitUntil(func() error { return checkEqual(appendCount.Load() > 0, true) }))
	time.Sleep(100 * time.Millisecond)
	contender.killProcess()
	s.requireEqual("the contender's open has failed", waitForOpen() != nil, true)
}

func TestRuleReaderOmitsRecordThatMajorityLacks(t *testing.T) {
	for _, members := range []string{"ABC", "ABCD", memberLetters} {
		runScenarioWith(t, func(changed *settings) { changed.NodeCount = len(members) }, func(s *scenario) {
			s.blockCheckpoints()
			s.blockMessages(selectTypes("", &wire.ListLocks{}))
			owner := s.openOn(memberLetters)
			owner.requireCommit(1, "acknowledged")
			continuing := s.openFollowerOn(memberLetters, "")
			s.requireRead(continuing, owner.state)
			s.blockMessages(selector{client: owner.client.name, members: members[1:], types: []wire.Message{&wire.Append{}}})
			s.requireError("commit on A", owner.fillBlocks(1, 1, 'p'), quorum.ErrUnknownOutcome)
			owner.client.killProcess()
			for _, reader := range []*follower{continuing, s.openFollowerOn(memberLetters, "")} {
				s.blockMessages(selector{client: reader.client.name, members: members[len(members)/2+1:], types: []wire.Message{&wire.Probe{}}})
				s.requireRead(reader, owner.state)
			}
			s.blockMessages(selectTypes("A", &wire.Acquire{}))
			s.verifyOn(memberLetters, owner)
		})
	}
}

// The record is on A, B and C. The reader reaches C, D and E, which do not show whether it was acknowledged.
func TestRuleMembersCopyLastRecordForReader(t *testing.T) {
	for _, offset := range []uint32{homeOffset, firstOffset} {
		runMoveScenario(t, func(s *moveScenario) {
			s.blockCheckpoints()
			s.blockAntiEntropy()
			s.blockMessages(selectTypes("DE", &wire.Append{}))
			owner := s.openOn(memberLetters)
			s.commitMove(owner, offset)
			owner.requireCommit(2, "on ABC")
			epoch := owner.volume.GetStatus().Epoch
			s.requireRead(s.openFollowerOn("CDE", "AB"), owner.state)
			owner.requireCommit(2, "after the read")
			s.requireEqual("epoch of the owner", owner.volume.GetStatus().Epoch, epoch)
		})
	}
}

// A barrier on D outranks the record on A. The other members forget the seal, and would accept a copy of that record.
func TestRuleReaderChecksHomeEpoch(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		s.blockAntiEntropy()
		owner := s.openOn(memberLetters)
		s.commitMove(owner, firstOffset)
		s.commitOnlyOnA(owner)
		s.abandonTakeover("ABCE", owner.volume.GetStatus().LSN+1)
		time.Sleep((retentionLeaseCount + 2) * s.Lease)
		reader := s.openFollowerOn("ABC", "DE")
		s.blockMessages(selector{client: reader.client.name, members: "DE", types: []wire.Message{&wire.ProbeLog{}}})
		s.requireSuccess("begin a read", reader.beginRead())
		s.requireEqual("state of a read", reader.requireState(), s.openWithoutAB().state)
	})
}

func (s *scenario) openWithoutAB() *session {
	s.blockMessages(selectTypes("AB", &wire.Seal{}))
	return s.openOn("CDE")
}

// After the reader's probes, a barrier on D outranks the record on A. Anti-entropy then gives that record three copies.
func TestRuleConfirmationChecksMemberEpoch(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		s.blockCheckpoints()
		unblockAntiEntropy := s.blockAntiEntropy()
		s.blockMessages(selectTypes("D", &wire.ListLocks{}))
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "acknowledged")
		reader := s.openFollowerOn("ABC", "")
		s.requireRead(reader, owner.state)
		s.commitOnlyOnA(owner)
		release, _ := s.addFilter(simnet.Hold, selector{client: reader.client.name, types: []wire.Message{&wire.ConfirmRecord{}}})
		waitForBegin := startOperation(reader.beginRead)
		time.Sleep(3100 * time.Millisecond) // The reader's third attempt lasts for 4 s.
		s.abandonTakeover("ABCE", owner.volume.GetStatus().LSN+1)
		unblockAntiEntropy()
		time.Sleep(s.Lease + time.Second)
		readLastPosition := func(letter rune) (last wire.Position) {
			for _, entry := range s.readLog(letter).Entries {
				last = entry.Record.Position
			}
			return last
		}
		s.requireEqual("anti-entropy has given C the record", readLastPosition('C'), readLastPosition('A'))
		release()
		s.requireSuccess("begin a read", waitForBegin())
		s.requireEqual("state of a read", reader.requireState(), s.openWithoutAB().state)
	})
}

// The owner is cut off while a contender dies. It regains its lease after the read.
func TestRuleMemberFinishesAbandonedTakeover(t *testing.T) {
	for _, offset := range []uint32{homeOffset, firstOffset} {
		runMoveScenario(t, func(s *moveScenario) {
			s.createStripes()
			s.blockCheckpoints()
			owner := s.openOn(memberLetters)
			s.commitMove(owner, offset)
			owner.requireCommit(2, "acknowledged")
			unblock := s.blockMessages(selector{client: owner.client.name})
			s.abandonTakeover(memberLetters, 0)
			s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
			unblock()
			owner.requireCommit(2, "after the read")
		})
	}
}

// beginReadBeforeOverwrite starts a transaction that needs shards and chunks, which the owner then replaces and frees.
func (s *scenario) beginReadBeforeOverwrite() (*follower, history.State) {
	s.createStripes()
	unblock, owner := s.blockCheckpoints(), s.openOn(memberLetters)
	s.requireSuccess("commit in chunks", owner.fillBlocks(4, chunkedBlockCount, 'c'))
	reader, state := s.openFollowerOn(memberLetters, ""), owner.state
	s.requireSuccess("begin a read", reader.beginRead())
	unblock()
	s.requireSuccess("overwrite", owner.fillBlocks(0, chunkedBlockCount, 'o'))
	s.requireSuccess("close", owner.closeSession())
	return reader, state
}

func TestRulePinsOutlastCheckpoints(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		reader, state := s.beginReadBeforeOverwrite()
		time.Sleep((retentionLeaseCount + 2) * s.Lease)
		s.requireEqual("state of a read", reader.requireState(), state)
	})
}

func TestRulePinsOfDeadOrIdleReaderEnd(t *testing.T) {
	for _, stopReader := range []func(*follower){func(f *follower) { f.client.killProcess() }, func(f *follower) { f.volume.EndRead() }} {
		runScenario(t, func(s *scenario) {
			requireCounters := func(arePositive bool) {
				for _, name := range []string{"shard_pins", "shard_pinned_bytes", "chunk_log_live_bytes"} {
					s.requireEqual(name+" > 0", s.sumCounter(name) > 0, arePositive)
				}
			}
			reader, _ := s.beginReadBeforeOverwrite()
			requireCounters(true)
			stopReader(reader)
			time.Sleep(3 * s.Lease / 2)
			requireCounters(false)
		})
	}
}
