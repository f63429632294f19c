package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The checkpoint of the successful commit has written its batch, but has not reached the lock object.
func TestRegressionBatchExcludesFailedCommit(t *testing.T) {
	for name, c := range map[string]struct {
		// rivalBlock is in the shard of the successful commit if it is below 4.
		rivalBlock uint64
		isOnlyHint bool
	}{"same block": {1, false}, "same shard": {2, false}, "other shard": {5, false}, "hint": {5, true}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				process := s.startOperator()
				defer process.Close()
				s.createStripes()
				batch := captureRequest[wire.WriteShard](s)
				unblockCheckpoints := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
				unblockBatches := s.blockMessages(selectTypes("", &wire.WriteShard{}, &wire.WriteHint{}))
				content := bytes.Repeat([]byte{'r'}, blockSize)
				checksum := delta.ComputeChecksum(delta.GetSeed(s.model.name), c.rivalBlock, content)
				owner := s.storeRivalPayload(delta.AppendWholeBlock([]byte{byte(wire.RecordDeltas)}, c.rivalBlock, checksum, content), false)
				if !c.isOnlyHint {
					unblockBatches()
				}
				time.Sleep(checkpointDelay)
				owner.client.killProcess()
				s.requireEqual("target of the batch", batch.Load().Part.Target, owner.volume.GetStatus().LSN)
				if unblockBatches(); c.isOnlyHint {
					s.storeUnreadHint(*batch.Load())
				}
				s.emptyDisk('C', "E")
				unblockCheckpoints()
				s.waitForHealth(status.Unavailable)
				s.requireOnlySuccessfulCommit(process)
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// disputeWithUnreadableRival leaves a batch of the successful commit in the shards, and a failed commit whose chunk no member has.
// It empties the disks of emptiedMembers one after another, and returns the IDs that an operator can select.
func (s *scenario) disputeWithUnreadableRival(process operator, emptiedMembers string) (owner *session, commitIDs []string) {
	s.createStripes()
	unblockCheckpoints := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
	index := wire.ChunkIndex{BlockCount: 8, ChunksByShard: [][]wire.ChunkReference{{{ID: wire.ChunkID{LSN: 1, Checksum: 1}, FirstBlock: 1, LastBlock: 1}}, nil}}
	owner = s.storeRivalPayload(codec.AppendValue([]byte{byte(wire.RecordChunkIndex)}, &index), false)
	time.Sleep(checkpointDelay)
	owner.client.killProcess()
	for _, letter := range emptiedMembers {
		s.emptyDisk(letter, "E")
		time.Sleep(checkpointDelay)
	}
	unblockCheckpoints()
	s.waitForHealth(status.Unavailable)
	damages, err := process.FindDamage(s.ctx)
	s.requireSuccess("check the databases", err)
	s.requireEqual("number of commits", len(damages[0].ConflictingCommits), 2)
	return owner, slices.DeleteFunc(damages[0].ConflictingCommits, func(commitID string) bool {
		exporter := s.startOperator()
		defer exporter.Close()
		return exporter.SelectCommit(s.ctx, s.model.name, commitID) != nil
	})
}

func TestRegressionUnreadableRivalBlocksNoResolution(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		owner, commitIDs := s.disputeWithUnreadableRival(process, "C")
		s.requireEqual("number of commits that can be selected", len(commitIDs), 1)
		s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, commitIDs[0]))
		s.verifyOn(memberLetters, owner)
	})
}

// A copied replica keeps the stamps, so it lists no block that only the unreadable commit can have written.
func TestRegressionUnreadableRivalBesideCopiedReplicasBlocksNoResolution(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		owner, commitIDs := s.disputeWithUnreadableRival(process, "CBA")
		s.requireEqual("number of commits that can be selected", len(commitIDs), 1)
		s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, commitIDs[0]))
		s.verifyOn(memberLetters, owner)
	})
}

// storeUnreadHint gives D a hint with the only part of a batch, which no replica can fetch.
func (s *scenario) storeUnreadHint(batch wire.WriteShard) {
	for _, letter := range memberLetters {
		s.blockMessages(selector{client: s.getMember(letter).name, types: []wire.Message{&wire.ReadHint{}}})
	}
	batch.Deadline = wire.NodeTime{BootID: s.readClock('D').BootID, Time: math.MaxInt64}
	s.requireSuccess("store the hint", s.callMember('D', &wire.WriteHint{WriteShard: batch}))
}

// requireOnlySuccessfulCommit resolves a dispute of two commits, of which an operator can select only "on ABC".
func (s *scenario) requireOnlySuccessfulCommit(process operator) {
	damages, err := process.FindDamage(s.ctx)
	s.requireSuccess("check the databases", err)
	_, err = process.client.VerifyLog(s.ctx, s.model.name, 0)
	dispute, isDispute := errors.AsType[*commitlog.DisputeError](err)
	s.requireEqual("the log has a dispute", isDispute, true)
	s.requireEqual("number of commits", len(dispute.Checksums), 2)
	var selectedIDs []string
	for _, checksum := range dispute.Checksums {
		commitID := fmt.Sprintf("%016x", checksum)
		exporter := s.startOperator()
		defer exporter.Close()
		if err := exporter.SelectCommit(s.ctx, s.model.name, commitID); err != nil {
			s.requireError("select the failed commit", err, catalog.ErrFailedCommit)
			s.requireError("keep the failed commit", process.ResolveConflict(s.ctx, s.model.name, commitID), catalog.ErrFailedCommit)
		} else {
			selectedIDs = append(selectedIDs, commitID)
		}
	}
	s.requireEqual("number of commits that can be selected", len(selectedIDs), 1)
	s.requireEqual("commits that db check lists", strings.Join(damages[0].ConflictingCommits, " "), selectedIDs[0])
	s.requireSuccess("resolve", process.ResolveConflict(s.ctx, s.model.name, selectedIDs[0]))
}
