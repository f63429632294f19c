package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// commitWithout commits a record that missedMembers lack, and that continues the log in the group at offset.
func (s *moveScenario) commitWithout(owner *session, missedMembers string, offset uint32) {
	defer s.blockMessages(selectTypes(missedMembers, &wire.Append{}))()
	s.commitMove(owner, offset)
}

// abandonDisks restarts A, B and C on empty disks, and abandons their data until all members vote.
func (s *moveScenario) abandonDisks() {
	s.scenario.abandonDisks("ABC")
	s.requireSuccess("vote", s.waitUntil(func() error {
		for offset := range uint32(moveGroupCount) {
			if _, probes := s.queryMembers(s.model.name, s.getLogGroup(offset), buildProbe); len(probes.Failures) > 0 {
				return probes.Failures[0].Err
			}
		}
		return nil
	}))
}

// The owner is alive and stores no checkpoint, so only the audit starts a repair of the record that B has found corrupt.
func TestMovedLogWithTwoCopiesIsNotHealthyUntilCopied(t *testing.T) {
	for name, nextOffset := range map[string]uint32{"commit": firstOffset, "move": secondOffset} {
		t.Run(name, func(t *testing.T) {
			runMoveScenario(t, func(s *moveScenario) {
				s.blockCheckpoints()
				unblockRepair := s.blockAntiEntropy()
				owner := s.openMovedOwner(memberLetters)
				s.commitWithout(owner, "DE", nextOffset)
				lsn := owner.volume.GetStatus().LSN
				s.corruptLastPayload('B')
				owner.requireCommit(1, "successor")
				readRecord := func() error {
					generation := s.monitors.getMap().Groups[s.getGroupIndex(firstOffset)].Generation
					route := wire.Route{Name: s.model.name, Generation: generation, Joined: placement.InitialVersion, Group: s.getLogGroup(firstOffset), Reading: s.readClock('B')}
					return s.callMember('B', &wire.ReadLog{Route: route, FirstLSN: lsn, LastLSN: lsn})
				}
				s.requireError("read the record on B", readRecord(), wire.StatusCorrupt)
				s.requireLastingHealth(status.Degraded)
				unblockRepair()
				s.waitForHealth(status.Healthy)
				s.requireSuccess("read the repaired record on B", s.waitUntil(readRecord))
			})
		})
	}
}

// One record is on the abandoned disks only. The operator then follows docs/operations.md.
func TestGapInMovedLogIsListedAndCanBeDeleted(t *testing.T) {
	offsets := []uint32{firstOffset, firstOffset, secondOffset, secondOffset, secondOffset, secondOffset, secondOffset, secondOffset}
	for lostIndex, name := range []string{"move from home", "commit", "second move"} {
		t.Run(name, func(t *testing.T) {
			runMoveScenario(t, func(s *moveScenario) {
				unblockCheckpoints, unblockAntiEntropy := s.blockCheckpoints(), s.blockAntiEntropy()
				owner := s.openOn(memberLetters)
				for index, offset := range offsets {
					s.commitWithout(owner, map[bool]string{true: "DE", false: "AB"}[index == lostIndex], offset)
				}
				owner.client.killProcess()
				unblockCheckpoints()
				unblockAntiEntropy()
				s.abandonDisks()
				s.requireDamageUntilDelete()
			})
		})
	}
}

// Members that have all restarted assume a full lease, which no owner holds.
func TestGapIsListedBesideAnAssumedLease(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		unblockCheckpoints, unblockAntiEntropy := s.blockCheckpoints(), s.blockAntiEntropy()
		// A record goes to only three members. Without the barrier on D and E, the home group would have no database to describe.
		unblockRecords := s.blockMessages(selectTypes("AB", &wire.Append{}))
		owner := s.openOn(memberLetters)
		unblockRecords()
		for _, missedMembers := range []string{"DE", "AB", "AB", "AB"} {
			s.commitWithout(owner, missedMembers, firstOffset)
		}
		owner.client.killProcess()
		unblockCheckpoints()
		unblockAntiEntropy()
		s.abandonDisks()
		s.waitForDamage()
		s.cutPower(s.nodes[:s.NodeCount])()
		time.Sleep(monitorDelay) // The leader first stores its timeline.
		operator := s.startOperator()
		defer operator.Close()
		state, err := operator.client.DescribeDatabase(s.ctx, s.model.name)
		s.requireSuccess("describe", err)
		s.requireEqual("the members assume a lease", state.RemainingLease > 0, true)
		_, err = operator.client.VerifyLog(s.ctx, s.model.name, owner.volume.GetStatus().LSN)
		s.requireError("verify the log", err, commitlog.ErrBrokenChain)
	})
}

// The home group has nothing of the database, which has had no checkpoint.
func TestMovedLogWithoutLockObjectIsListedAndCanBeDeleted(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		unblockCheckpoints, unblockAntiEntropy := s.blockCheckpoints(), s.blockAntiEntropy()
		unblockLocks := s.blockMessages(selectTypes("DE", &wire.Acquire{}, &wire.Renew{}, &wire.Append{}))
		owner := s.openOn(memberLetters)
		s.commitMove(owner, firstOffset)
		unblockLocks()
		for range 3 {
			s.commitWithout(owner, "AB", firstOffset)
		}
		owner.client.killProcess()
		unblockCheckpoints()
		unblockAntiEntropy()
		s.abandonDisks()
		s.requireDamageUntilDelete()
	})
}

// The checkpoint to which D and E have trimmed the first group is on the abandoned disks only.
func TestLostCheckpointOfMovedLogIsListedAndCanBeDeleted(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		unblockCheckpoints, unblockRecords := s.blockMessages(selectTypes("DE", &wire.SetCheckpoint{})), s.blockMessages(selectTypes("AB", &wire.Append{}))
		unblockAntiEntropy := s.blockAntiEntropy()
		owner := s.openMovedOwner(memberLetters)
		time.Sleep(checkpointDelay)
		owner.client.killProcess()
		unblockCheckpoints()
		unblockRecords()
		unblockAntiEntropy()
		s.abandonDisks()
		s.requireDamageUntilDelete()
	})
}

func (s *moveScenario) requireDamageUntilDelete() {
	s.scenario.requireDamageUntilDelete(false)
	s.requireSuccess("forget the moved log", s.waitUntil(func() error { return checkEqual(s.hasEpoch(firstOffset) || s.hasEpoch(secondOffset), false) }))
}

func TestDescriptionNamesGroupOfMovedLog(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters).client
		details, err := catalog.New(owner.quorumClient, owner.manager).DescribeDatabase(s.ctx, s.model.name)
		s.requireSuccess("describe", err)
		s.requireEqual("group of the lock", details.Lock.Group, s.getGroupIndex(homeOffset))
		s.requireEqual("group of the log", details.Log.Group, s.getGroupIndex(firstOffset))
	})
}
