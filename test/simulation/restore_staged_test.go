package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// stagedCommit prepares a commit of content. The snapshot of takeSnapshot has the owner's last record, and lacks content.
type stagedCommit func(s *scenario, owner *volume.Volume, content []byte, takeSnapshot func()) (commit func() error)

func stageChunks(s *scenario, owner *volume.Volume, content []byte, takeSnapshot func()) func() error {
	takeSnapshot()
	transaction := owner.Begin()
	_, err := transaction.WriteAt(content, 0)
	s.requireSuccess("write", err)
	return transaction.Commit
}

func stageShards(s *scenario, owner *volume.Volume, content []byte, takeSnapshot func()) func() error {
	unblock := s.blockMessages(selectTypes("", &wire.WriteShard{}))
	var load *volume.BulkLoad
	wait := startOperation(func() (err error) {
		load, err = owner.StageBulkLoad(s.ctx, bytes.NewReader(content), int64(len(content)))
		return err
	})
	takeSnapshot()
	unblock()
	s.requireSuccess("stage the bulk load", wait())
	return load.Commit
}

// All servers restart between the last check of a commit's content and its record, with or without that content.
func TestRecordNeedsItsStagedContent(t *testing.T) {
	for kind, stage := range map[wire.RecordKind]stagedCommit{wire.RecordChunkIndex: stageChunks, wire.RecordBulkLoadCommit: stageShards} {
		for _, isRestore := range []bool{false, true} {
			t.Run(fmt.Sprint("kind ", kind, " restore ", isRestore), func(t *testing.T) {
				runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
					owner := s.requireOpen(survivor, survivorDatabaseName)
					if kind == wire.RecordChunkIndex {
						s.commitValues(owner, "a")
					}
					previousSize, content := owner.GetSize(), bytes.Repeat([]byte{'b'}, 2<<20)
					var restoreServers func()
					commit := stage(s, owner, content, func() { restoreServers = s.copyAllServers() })
					finish := s.startUntilRecord(commit, func(record *wire.GuardedRecord) bool { return wire.GetRecordKind(record.Record.Payload) == kind })
					if !isRestore {
						s.cutPower(s.nodes[:s.NodeCount])()
						s.requireHealth()
						s.requireSuccess("commit", finish())
						s.requireSuccess("close", owner.Close(s.ctx))
						s.requireStoredByte(other, 'b')
						return
					}
					restoreServers()
					s.requireError("commit", finish(), lease.ErrHistoryLost)
					_ = owner.Close(s.ctx) // Its lease has failed.
					time.Sleep(s.Lease)
					successor := s.requireOpen(other, survivorDatabaseName)
					s.requireEqual("size", successor.GetSize(), previousSize)
					s.requireSuccess("close", successor.Close(s.ctx))
				})
			})
		}
	}
}

// The owner checks the batches of its checkpoint after a power loss, on members that have been drained since.
func TestStaleMapProvesNoLossOfBatches(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount, changed.Lease = 3, 10*time.Minute }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		unblockCheckpoint, checkpointCount := s.addFilter(simnet.Reset, selector{client: owner.client.name, types: []wire.Message{&wire.SetCheckpoint{}}})
		unblockLists, listCount := s.addFilter(simnet.Reset, selector{client: owner.client.name, types: []wire.Message{&wire.ListVersions{}}})
		s.requireSuccess("commit", owner.fillBlocks(0, 8, 'a'))
		time.Sleep(3 * time.Minute)
		s.requireEqual("the owner has sent its checkpoint", checkpointCount.Load() > 0, true)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireSuccess("wait for the check", s.waitUntil(func() error { return checkEqual(listCount.Load() > 0, true) }))
		unblockMaps := s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.GetMap{}}})
		for _, host := range s.nodes[s.NodeCount:] {
			host.startProcess()
		}
		time.Sleep(registrationDelay)
		for _, letter := range "ABC" {
			s.drainMember(letter)
		}
		time.Sleep(time.Minute)
		unblockLists()
		time.Sleep(checkpointDelay)
		unblockMaps()
		unblockCheckpoint()
		owner.requireCommit(1, "after")
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn(memberLetters, owner)
	})
}

// The restored processes answer renewals before they vote, and so before any other owner can open the database.
func TestSurvivingOwnerStopsReadingBeforeRestoredNodesVote(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Lease = time.Minute }, func(s *scenario) {
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitAsNewOwner(other, "a")
		restoreServers := s.copyAllServers()
		owner := s.requireOpen(survivor, survivorDatabaseName)
		s.commitValues(owner, "b")
		unblockCatchUps := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		waitForServers := startOperation(func() error {
			restoreServers()
			return nil
		})
		time.Sleep(s.Lease / 3)
		readErr := owner.CheckLease()
		unblockCatchUps()
		s.requireSuccess("restore", waitForServers())
		s.requireError("read before the nodes vote", readErr, quorum.ErrUnavailable)
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
	})
}

// The restarted nodes answer renewals, and cannot vote before the monitors return.
func TestReadWaitsForRestartedNodesAsLongAsARequest(t *testing.T) {
	for monitorDelay, expected := range map[time.Duration]error{timing.OperationTimeout - 3*time.Second: nil, 2 * timing.OperationTimeout: quorum.ErrUnavailable} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			owner := s.openOn(memberLetters)
			startMonitors := s.cutPower(nil)
			s.restartEachMember(0)
			start := time.Now()
			time.AfterFunc(monitorDelay, startMonitors)
			var err error
			for ; err == nil && time.Since(start) < monitorDelay; time.Sleep(10 * time.Millisecond) {
				err = owner.volume.CheckLease()
			}
			s.requireEqual(fmt.Sprintf("the read's result %v is %v", err, expected), errors.Is(err, expected), true)
			s.requireEqual("the read has ended in time", time.Since(start) < timing.OperationTimeout+3*time.Second, true)
			time.Sleep(monitorDelay)
			owner.requireCommit(0, "after the restart")
		})
	}
}
