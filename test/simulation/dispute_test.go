package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// emptyDisk restarts a member on an empty disk. It catches up without the locks of unreadMember.
func (s *scenario) emptyDisk(letter rune, unreadMember string) {
	defer s.blockMessages(selectTypes(unreadMember, &wire.ListLocks{}))()
	s.restartOnDisk(letter, nil)
	time.Sleep(registrationDelay)
	s.waitForVote(letter)
}

// readDisputedValue returns what storeRivalRecord has written, as a read-only connection of process finds it.
func (s *scenario) readDisputedValue(process operator) (_ string, err error) {
	reader, err := process.volumes.OpenReader(s.ctx, s.model.name)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, reader.Close(s.ctx)) }()
	if _, err := reader.BeginRead(s.ctx); err != nil {
		return "", err
	}
	defer reader.EndRead()
	value := make([]byte, len("on ABC"))
	_, err = reader.ReadAt(value, blockSize)
	return string(value), err
}

// requireDispute returns the result of listDisputedValues.
func (s *scenario) requireDispute(process operator) map[string]string {
	_, err := process.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{})
	s.requireError("open", err, commitlog.ErrBrokenChain)
	_, err = s.readDisputedValue(process)
	s.requireError("read", err, commitlog.ErrBrokenChain)
	s.waitForHealth(status.Unavailable)
	commitIDs := s.listDisputedValues(process)
	s.requireEqual("values of the commits", fmt.Sprint(slices.Sorted(maps.Keys(commitIDs))), "[on ABC on CDE]")
	return commitIDs
}

// C has acknowledged the record of A and B. Without its disk, that record cannot be told from the one of D and E.
func TestLostDiskBesideClonedOwnerNeedsOperator(t *testing.T) {
	for _, unreadMember := range []string{"B", "E"} {
		runScenario(t, func(s *scenario) {
			process := s.startOperator()
			defer process.Close()
			owner, unblockCheckpoints := s.storeRivalRecord()
			s.emptyDisk('C', unreadMember)
			unblockCheckpoints()
			for _, members := range []string{"CDE", "ABC", "ABDE"} {
				s.requireFailedOpen(members, quorum.ErrUnavailable)
			}
			s.requireDispute(process)
			time.Sleep(3 * time.Minute) // Anti-entropy and the audits' repairs must add no copy.
			s.cutPower(s.nodes[:s.NodeCount])()
			time.Sleep(2 * s.Lease)
			commitIDs := s.requireDispute(process)

			s.requireEqual("refusal of an unknown commit", process.ResolveConflict(s.ctx, s.model.name, "1") != nil, true)
			s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, commitIDs["on ABC"]))
			s.verifyOn("CDE", owner)
			s.waitForHealth(status.Healthy)
		})
	}
}

// Three members still have the committed record, so the loss of a rival's disk needs no operator.
func TestLostDiskOfFailedCloneIsNoDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		owner, _ := s.storeRivalRecord()
		s.emptyDisk('E', "A")
		value, err := s.readDisputedValue(process)
		s.requireSuccess("read", err)
		s.requireEqual("value", value, "on ABC")
		damages, err := process.FindDamage(s.ctx)
		s.requireSuccess("check the databases", err)
		s.requireEqual("number of damaged databases", len(damages), 0)
		s.verifyOn(memberLetters, owner)
	})
}

// listDisputedValues returns the ID of each conflicting commit by the value that it has written.
func (s *scenario) listDisputedValues(process operator) map[string]string {
	damages, err := process.FindDamage(s.ctx)
	s.requireSuccess("check the databases", err)
	s.requireEqual("number of damaged databases", len(damages), 1)
	commitIDs := map[string]string{}
	for _, commitID := range damages[0].ConflictingCommits {
		exporter := s.startOperator()
		s.requireSuccess("select a commit", exporter.SelectCommit(s.ctx, s.model.name, commitID))
		value, err := s.readDisputedValue(exporter)
		exporter.Close()
		s.requireSuccess("read with the commit", err)
		commitIDs[value] = commitID
	}
	return commitIDs
}

// Without A and B, the failed commit of D and E would be on a majority of the three remaining members.
func TestShrinkWaitsForResolutionOfDispute(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.storeRivalRecord()
		drained := []*nodeHost{s.getMember('A'), s.getMember('B')}
		for _, host := range drained {
			s.sendDrain(host.id, false)
		}
		time.Sleep(3 * time.Minute)
		commitIDs := s.requireDispute(process)

		s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, commitIDs["on ABC"]))
		for _, host := range drained {
			s.requireSuccess("drain "+host.name, s.waitUntil(func() error { return checkEqual(s.isMember(host.id), false) }))
		}
		value, err := s.readDisputedValue(process)
		s.requireSuccess("read", err)
		s.requireEqual("value", value, "on ABC")
	})
}

// In the end every member has a marker, and none has either record as its own.
func TestReplacedMembersKeepDisputedCommits(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = len(memberLetters) + 2 }, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.storeRivalRecord()
		s.emptyDisk('C', "E")
		s.emptyDisk('D', "A")
		s.emptyDisk('E', "A")
		s.drainMember('A')
		s.drainMember('B')
		time.Sleep(time.Minute)
		s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, s.requireDispute(process)["on ABC"]))
		value, err := s.readDisputedValue(process)
		s.requireSuccess("read", err)
		s.requireEqual("value", value, "on ABC")
	})
}
