package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const survivorDatabaseName = "orders"

// runSurvivorScenarios calls run with a process whose logs stay at home, and with one that moves them at every commit.
// other is a second process.
func runSurvivorScenarios(t *testing.T, run func(s *scenario, survivor, other operator)) {
	for _, movesLog := range []bool{false, true} {
		t.Run(fmt.Sprint("moved log ", movesLog), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.Layout.GroupCount = 3 }, func(s *scenario) {
				options := quorum.Options{Network: s.admin, Clock: newSkewedClock(0).readTime, Seeds: s.monitors.endpoints, Seed: s.random.Uint64()}
				if home := s.Layout.GetLockGroup(survivorDatabaseName); movesLog {
					options.ChooseLogGroup = func(_ string, current placement.GroupIndex) placement.GroupIndex {
						if current == (home+1)%3 {
							return (home + 2) % 3
						}
						return (home + 1) % 3
					}
				}
				survivor, other := startOperatorWith(options), s.startOperator()
				defer survivor.Close()
				defer other.Close()
				run(s, survivor, other)
			})
		})
	}
}

// copyAllServers takes a snapshot of every server. restoreServers boots them from it, and returns once they are healthy.
func (s *scenario) copyAllServers() (restoreServers func()) {
	time.Sleep(witnessDelay)
	restoreDisks, restoreMonitors := s.copyDisks(memberLetters), s.monitors.store.TakeSnapshot()
	return func() {
		restorePower := s.cutPower(s.nodes[:s.NodeCount])
		restoreDisks()
		restoreMonitors()
		s.observer.forgetHistory()
		restorePower()
		s.requireHealth()
	}
}

func (s *scenario) commitValues(owner *volume.Volume, values string) {
	for _, value := range []byte(values) {
		s.requireSuccess("commit "+string(value), commitBlock(owner, value))
	}
}

// commitAsNewOwner opens the database, commits values and closes it.
func (s *scenario) commitAsNewOwner(process operator, values string) {
	owner, err := process.volumes.Open(s.ctx, survivorDatabaseName, quorum.OpenOptions{Creates: true, LockTimeout: new(3 * s.Lease)})
	s.requireSuccess("open", err)
	s.commitValues(owner, values)
	s.requireSuccess("close", owner.Close(s.ctx))
}

func (s *scenario) requireStoredByte(process operator, expected byte) {
	s.commitAsNewOwner(process, "")
	reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
	s.requireSuccess("open a reader", err)
	s.requireFirstByte(reader, expected)
	s.requireSuccess("close the reader", reader.Close(s.ctx))
}

func (s *scenario) requireLostOwnership(owner *volume.Volume, expected error) {
	s.requireError("commit of the surviving owner", commitBlock(owner, 'X'), expected)
	s.requireError("read of the surviving owner", owner.CheckLease(), quorum.ErrFailed)
	_ = owner.Close(s.ctx) // It cannot write its memtable.
}

func TestSurvivingOwnerNeedsItsLastCommit(t *testing.T) {
	runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
		owner := s.requireOpen(survivor, survivorDatabaseName)
		s.commitValues(owner, "ab")
		restoreServers := s.copyAllServers()
		s.commitValues(owner, "cde")
		restoreServers()
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
		s.requireStoredByte(other, 'b')
	})
}

// The new owner reuses an epoch below the survivor's, and its log ends below the survivor's too.
func TestSurvivingOwnerNeedsItsGrant(t *testing.T) {
	runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
		s.commitAsNewOwner(survivor, "a")
		restoreServers := s.copyAllServers()
		for range 3 {
			s.commitAsNewOwner(survivor, "bc")
		}
		owner := s.requireOpen(survivor, survivorDatabaseName)
		unblockRenewals := s.blockMessages(selectTypes("", &wire.Renew{}))
		restoreServers()
		successor := s.requireOpen(other, survivorDatabaseName)
		epoch := successor.GetStatus().Epoch
		s.commitValues(successor, "MN")
		unblockRenewals()
		time.Sleep(s.Lease)
		s.commitValues(successor, "O")
		s.requireEqual("epoch of the new owner", successor.GetStatus().Epoch, epoch)
		s.requireSuccess("close", successor.Close(s.ctx))
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
		s.requireStoredByte(other, 'O')
	})
}

// The new owner takes the survivor's epoch, and writes an identical barrier.
func TestSurvivingOwnerNeedsItsToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitAsNewOwner(other, "a")
		restoreServers := s.copyAllServers()
		owner := s.requireOpen(survivor, survivorDatabaseName)
		unblockRenewals := s.blockMessages(selectTypes("", &wire.Renew{}))
		restoreServers()
		successor := s.requireOpen(other, survivorDatabaseName)
		s.requireEqual("epoch of the new owner", successor.GetStatus().Epoch, owner.GetStatus().Epoch)
		unblockRenewals()
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
		s.commitValues(successor, "M")
		s.requireSuccess("close", successor.Close(s.ctx))
		s.requireStoredByte(other, 'M')
	})
}

func TestSurvivingOwnerContinuesIfNothingIsLost(t *testing.T) {
	runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
		owner := s.requireOpen(survivor, survivorDatabaseName)
		unblockCheckpoint := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
		s.commitValues(owner, "abc")
		time.Sleep(3 * time.Minute)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		unblockCheckpoint()
		_, checkpointCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.SetCheckpoint{}))
		time.Sleep(checkpointDelay)
		s.requireEqual("the owner has sent its checkpoint", checkpointCount.Load() > 0, true)
		s.commitValues(owner, "d")
		s.requireSuccess("close", owner.Close(s.ctx))
		s.requireStoredByte(other, 'd')
	})
}

// The new history ends before the reader's position, at it, and after it.
func TestSurvivingReaderFollowsTheRestoredLog(t *testing.T) {
	for _, values := range []string{"M", "MN", "MNO", "MNOP", "MNOPQRS"} {
		t.Run(values, func(t *testing.T) {
			runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
				s.commitAsNewOwner(other, "a")
				restoreServers := s.copyAllServers()
				owner := s.requireOpen(survivor, survivorDatabaseName)
				s.commitValues(owner, "bcd")
				reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
				s.requireSuccess("open a reader", err)
				s.requireFirstByte(reader, 'd')
				s.requireSuccess("close", owner.Close(s.ctx))
				restoreServers()
				successor := s.requireOpen(other, survivorDatabaseName)
				s.commitValues(successor, values)
				s.requireFirstByte(reader, values[len(values)-1])
				s.requireSuccess("close the reader", reader.Close(s.ctx))
				s.requireSuccess("close the new owner", successor.Close(s.ctx))
			})
		})
	}
}

// The snapshot has the commits in the log, and lacks the checkpoint that the reader has seen.
func TestSurvivingReaderForgetsLostCheckpoint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitAsNewOwner(other, "a")
		unblock := s.blockCheckpoints()
		owner := s.requireOpen(other, survivorDatabaseName)
		s.commitValues(owner, "b")
		restoreServers := s.copyAllServers()
		unblock()
		s.requireSuccess("close", owner.Close(s.ctx))
		reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
		s.requireFirstByte(reader, 'b')
		restoreServers()
		s.requireFirstByte(reader, 'b')
	})
}

// The restore loses no commit, so the owner continues. It does lose the chunks that its open transaction has sent.
func TestSurvivingOwnerSendsLostChunksAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockCheckpoints()
		limits := volume.ComputeLimits(smallMemoryBudget)
		limits.TransferBlockCount = int(s.Layout.StripeBlockCount)
		owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
		restoreServers := s.copyAllServers()
		s.monitors.killProcesses() // A lost tick would show the restore.
		_, chunkCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.WriteChunk{}))
		transaction := owner.beginTransaction()
		for index := range 200 {
			transaction.writeBytes(bytes.Repeat([]byte{byte(index + 1)}, blockSize), index*blockSize)
		}
		time.Sleep(3 * time.Second)
		s.requireEqual("presence of early chunks", chunkCount.Load() > 0, true)
		restoreServers()
		s.requireSuccess("commit", transaction.commitWrites(nil))
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// The restore loses no commit, but it loses the batches of a checkpoint that the lock object does not have yet.
func TestSurvivingOwnerNeedsTheBatchesOfItsCheckpoint(t *testing.T) {
	runSurvivorScenarios(t, func(s *scenario, survivor, other operator) {
		unblockBatches := s.blockMessages(selectTypes("", &wire.WriteShard{}, &wire.WriteHint{}))
		unblockCheckpoint, checkpointCount := s.addFilter(simnet.Reset, selectTypes("", &wire.SetCheckpoint{}))
		owner := s.requireOpen(survivor, survivorDatabaseName)
		s.commitValues(owner, "a")
		restoreServers := s.copyAllServers()
		s.monitors.killProcesses() // A lost tick would show the restore.
		unblockBatches()
		time.Sleep(3 * time.Minute)
		s.requireEqual("the owner has sent its checkpoint", checkpointCount.Load() > 0, true)
		restoreServers()
		unblockCheckpoint()
		time.Sleep(checkpointDelay)
		s.requireLostOwnership(owner, lease.ErrHistoryLost)
		s.requireStoredByte(other, 'a')
	})
}
