package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// commitSecondBlock opens the database, commits value to block 1, and closes it, which stores a checkpoint.
func (s *scenario) commitSecondBlock(process operator, value byte) {
	owner, err := process.volumes.Open(s.ctx, survivorDatabaseName, quorum.OpenOptions{Creates: true, LockTimeout: new(3 * s.Lease)})
	s.requireSuccess("open", err)
	transaction := owner.Begin()
	_, err = transaction.WriteAt(bytes.Repeat([]byte{value}, blockSize), blockSize)
	s.requireSuccess("write", err)
	s.requireSuccess("commit", transaction.Commit())
	s.requireSuccess("close", owner.Close(s.ctx))
}

func readSecondBlock(reader *volume.Volume) (string, error) {
	content := make([]byte, 1)
	_, err := reader.ReadAt(content, blockSize)
	return string(content), err
}

// runReaderRestoreScenarios calls run with a reader whose log ends with ten commits to block 0. Block 1 has "a".
// restore loses those commits, and commits "n" to block 1 at one of their LSNs.
func runReaderRestoreScenarios(t *testing.T, run func(s *scenario, reader *volume.Volume, restore func())) {
	for name, copyServers := range map[string]func(*scenario) (restore func()){
		"all servers": (*scenario).copyAllServers,
		"accepted disks": func(s *scenario) func() {
			restoreDisks := s.copyDisks(memberLetters)
			return func() {
				s.acceptRestoredDisks(memberLetters, restoreDisks)
				s.requireHealth()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				survivor, other := s.startOperator(), s.startOperator()
				defer survivor.Close()
				defer other.Close()
				s.commitSecondBlock(other, 'a')
				restoreServers, unblock := copyServers(s), s.blockCheckpoints()
				owner := s.requireOpen(other, survivorDatabaseName)
				s.commitValues(owner, "0123456789")
				reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
				s.requireSuccess("open a reader", err)
				defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
				run(s, reader, func() {
					_ = owner.Close(s.ctx) // Its checkpoint is blocked.
					restoreServers()
					unblock()
					s.commitSecondBlock(other, 'n')
				})
			})
		})
	}
}

func TestReadTransactionMixesNoTwoHistories(t *testing.T) {
	runReaderRestoreScenarios(t, func(s *scenario, reader *volume.Volume, restore func()) {
		_, err := reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		restore()
		_, err = readSecondBlock(reader)
		s.requireError("read in the same transaction", err, quorum.ErrPinLost)
		reader.EndRead()
		s.requireFirstByte(reader, 0)
	})
}

func TestReadTransactionContinuesAfterARestartOfAllNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.commitSecondBlock(process, 'a')
		reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		value, err := readSecondBlock(reader)
		s.requireSuccess("read", err)
		s.requireEqual("second block", value, "a")
	})
}

// readAcrossRestarts returns the error of a transaction's read after restartNodes. Another open's barrier and checkpoint have passed its last record.
func (s *scenario) readAcrossRestarts(restartNodes func()) error {
	process, writer := s.startOperator(), s.startOperator()
	defer process.Close()
	defer writer.Close()
	s.commitSecondBlock(writer, 'a')
	reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
	s.requireSuccess("open a reader", err)
	defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
	_, err = reader.BeginRead(s.ctx)
	s.requireSuccess("begin a read", err)
	s.commitAsNewOwner(writer, "")
	restartNodes()
	s.requireHealth()
	value, err := readSecondBlock(reader)
	if err == nil {
		s.requireEqual("second block", value, "a")
	}
	return err
}

func (s *scenario) restartEachMember(interval time.Duration) {
	s.applyToMembers(memberLetters, func(host *nodeHost) {
		host.killProcess()
		host.startProcess()
		time.Sleep(interval)
	})
}

// The restarts start at each phase of the pins' renewals, which are 2 s apart.
func TestReadTransactionContinuesAfterARollingRestart(t *testing.T) {
	for _, interval := range []time.Duration{600 * time.Millisecond, registrationDelay} {
		for delay := time.Duration(0); delay < 2*time.Second; delay += 250 * time.Millisecond {
			runScenarioWith(t, useLongLease, func(s *scenario) {
				s.requireSuccess(fmt.Sprintf("read after restarts from %v on, %v apart", delay, interval), s.readAcrossRestarts(func() {
					time.Sleep(delay)
					s.restartEachMember(interval)
				}))
			})
		}
	}
}

// Only D and E, which answer last, are processes from the start of the transaction.
func TestReadTransactionContinuesAfterARestartOfTheReplicas(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.requireSuccess("read", s.readAcrossRestarts(func() {
			s.delayMessages(selector{client: "admin", members: "DE", isReply: true, types: []wire.Message{&wire.Probe{}}}, 50*time.Millisecond)
			s.applyToMembers("ABC", (*nodeHost).killProcess)
			s.applyToMembers("ABC", (*nodeHost).startProcess)
		}))
	})
}

// A renewal of the pins has found the other open's checkpoint on a known process.
func TestReadTransactionContinuesAfterAnOpenAndARestartOfAllMembers(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.requireSuccess("read", s.readAcrossRestarts(func() {
			time.Sleep(3 * time.Second)
			s.restartEachMember(0)
		}))
	})
}

// The restored history reaches the LSNs of the reader's last record and of the later checkpoint, with another second block.
func TestReadTransactionRejectsAnotherCheckpointAtTheSameLSN(t *testing.T) {
	runScenario(t, func(s *scenario) {
		survivor, other := s.startOperator(), s.startOperator()
		defer survivor.Close()
		defer other.Close()
		s.commitSecondBlock(other, 'x')
		restoreServers := s.copyAllServers()
		s.commitSecondBlock(other, 'a')
		reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		s.commitAsNewOwner(other, "")
		time.Sleep(3 * time.Second)
		restoreServers()
		s.commitSecondBlock(other, 'n')
		s.commitAsNewOwner(other, "")
		_, err = readSecondBlock(reader)
		s.requireError("read in the same transaction", err, quorum.ErrPinLost)
	})
}

// The other open is between the same two renewals as the restarts.
func TestKnownBugRestartsBetweenTwoRenewalsFailAReadTransaction(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		err := s.readAcrossRestarts(func() { s.restartEachMember(200 * time.Millisecond) })
		if err != nil {
			s.requireError("read", err, quorum.ErrPinLost)
		}
		knownbug.ExpectFailure(t, "a quick restart of all members fails a read transaction on an unchanged database", err)
	})
}

// A has missed the restore, and alone answers the first attempt, with a tombstone above the restored log.
func TestDescriptionCombinesNoHistories(t *testing.T) {
	runScenario(t, func(s *scenario) {
		survivor := s.startOperator()
		defer survivor.Close()
		s.commitAsNewOwner(survivor, "a")
		restoreServers := s.copyServers("BCDE")
		s.commitAsNewOwner(survivor, "bcdefgh")
		s.requireSuccess("delete", survivor.DeleteDatabase(s.ctx, survivorDatabaseName, false))
		resume := s.pauseMember('A')
		restoreServers()
		unblock := s.blockMessages(selector{client: "admin", members: "BCDE"})
		unblockMaps := s.blockMessages(selector{client: "admin", types: []wire.Message{&wire.GetMap{}}})
		resume()
		waitForDescription := startOperation(func() error {
			_, err := survivor.client.DescribeDatabase(s.ctx, survivorDatabaseName)
			return err
		})
		time.Sleep(time.Second)
		s.getMember('A').cutPower()
		unblock()
		unblockMaps()
		s.requireSuccess("describe", waitForDescription())
	})
}

// Group 0 answers before the restore, and group 1 after it.
func TestListCombinesNoHistories(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Layout.GroupCount = 2 }, func(s *scenario) {
		survivor := s.startOperator()
		defer survivor.Close()
		restoreDisks, restoreMonitors := s.copyDisks(memberLetters), s.monitors.store.TakeSnapshot()
		for index := range 8 {
			s.requireSuccess("close", s.requireOpen(survivor, fmt.Sprint("lost-", index)).Close(s.ctx))
		}
		time.Sleep(witnessDelay)
		_, err := survivor.client.FetchMap(s.ctx)
		s.requireSuccess("fetch the map", err)
		var isRestored atomic.Bool
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isList := message.Request.(*wire.ListLocks); isList && message.Client == "admin" && request.Group == 1 && !isRestored.Load() {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		waitForList := startOperation(func() error {
			states, err := survivor.client.ListLockStates(s.ctx)
			return cmp.Or(err, checkEqual(len(states), 0))
		})
		time.Sleep(100 * time.Millisecond)
		restorePower := s.cutPower(s.nodes[:s.NodeCount])
		restoreDisks()
		restoreMonitors()
		s.observer.forgetHistory()
		restorePower()
		isRestored.Store(true)
		s.requireSuccess("list", waitForList())
	})
}
