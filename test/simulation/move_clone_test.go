package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// sendAsClone sends a request with the epoch and the token of owner to all members of the group at offset.
func (s *moveScenario) sendAsClone(offset uint32, owner wire.Claim, buildRequest func(wire.Guard) wire.Message) {
	_, replies := s.queryMembers(s.model.name, s.getLogGroup(offset), func(route wire.Route, node placement.NodeID) wire.Message {
		route.Reading = wire.NodeTime{BootID: s.getNode(node).getReport().BootID, Time: s.getNode(node).getProcess().clock.readTime()}
		claim := wire.Claim{Route: route, Epoch: owner.Epoch, Token: owner.Token}
		return buildRequest(wire.Guard{Claim: claim, Deadline: wire.NodeTime{BootID: route.Reading.BootID, Time: math.MaxInt64}})
	})
	s.requireSuccess("request of the clone", replies.AwaitSuccesses(s.ctx, len(memberLetters)))
}

// hideLogEnds loses the replies to renewals from the holders of a clone's record.
func (s *moveScenario) hideLogEnds() {
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Reply != nil {
			if result, isRenewal := message.Reply.Body.(*wire.RenewResult); isRenewal && len(result.LogEnds) > 0 {
				return simnet.Reset
			}
		}
		return simnet.Deliver
	})
}

// A clone has the owner's epoch and token. It moves the log home and stores a checkpoint, and the first group forgets the log.
func TestRegressionForgottenLogAdmitsNoStaleClone(t *testing.T) {
	for _, hidesLogEnds := range []bool{false, true} {
		runMoveScenario(t, func(s *moveScenario) {
			checkpointRequest := captureRequest[wire.SetCheckpoint](s.scenario)
			stale := s.openMovedOwner(memberLetters)
			time.Sleep(checkpointDelay)
			stored := checkpointRequest.Load()
			s.requireEqual("LSN of the checkpoint", stored.Checkpoint.LSN, stale.volume.GetStatus().LSN)
			// With hidesLogEnds only the checkpoint reveals the clone, as for an owner that reaches no holder of the clone's record.
			if hidesLogEnds {
				s.hideLogEnds()
			}
			previous := stored.Checkpoint.Position
			move := wire.Record{Position: wire.Position{LSN: previous.LSN + 1, Size: previous.Size, Exists: true}, PreviousChecksum: previous.Checksum, OriginEpoch: stored.Epoch}
			move.Checksum = move.ComputeChecksum()
			s.sendAsClone(firstOffset, stored.Claim, func(guard wire.Guard) wire.Message {
				return &wire.Append{Records: []wire.GuardedRecord{{Guard: guard, Record: move}}}
			})
			s.sendAsClone(homeOffset, stored.Claim, func(guard wire.Guard) wire.Message {
				return &wire.SetCheckpoint{Guard: guard, Checkpoint: wire.Checkpoint{Position: move.Position, ShardVersions: stored.Checkpoint.ShardVersions}}
			})
			s.requireSuccess("forget the log", s.waitUntil(func() error { return checkEqual(s.hasEpoch(firstOffset), false) }))
			s.requireError("commit of the stale clone", stale.fillBlocks(1, 1, 's'), quorum.ErrFailed)
		})
	}
}

// A clone of an idle owner commits, and stops before its checkpoint.
func TestRegressionRecordOfCloneEndsReads(t *testing.T) {
	for _, offset := range []uint32{homeOffset, firstOffset} {
		runMoveScenario(t, func(s *moveScenario) {
			appendRequest := captureRequest[wire.Append](s.scenario)
			idle := s.openOn(memberLetters)
			s.commitMove(idle, offset)
			own := appendRequest.Load().Records[0]
			time.Sleep(checkpointDelay)
			s.requireSuccess("lease before the clone's commit", idle.checkLease())

			s.commitAsClone(offset, own)
			time.Sleep(s.Lease / 2)
			s.requireError("lease after the clone's commit", idle.checkLease(), quorum.ErrFailed)
		})
	}
}

// The idle copy gets no answer from a holder of the clone's record, but the clone has named that commit in a renewal.
func TestRenewalOfCloneEndsReads(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		renewRequest := captureRequest[wire.Renew](s.scenario)
		idle := s.openMovedOwner(memberLetters)
		time.Sleep(checkpointDelay)
		s.requireSuccess("lease before the clone's renewal", idle.checkLease())
		own, cloneLSN := renewRequest.Load().Claims[0], idle.volume.GetStatus().LSN+1
		s.sendAsClone(homeOffset, own, func(guard wire.Guard) wire.Message {
			return &wire.Renew{Claims: []wire.Claim{guard.Claim}, CommittedLSNs: []uint64{cloneLSN}}
		})
		time.Sleep(s.Lease / 2)
		s.requireError("lease after the clone's renewal", idle.checkLease(), quorum.ErrFailed)
	})
}
