package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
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

// Another open's barrier and checkpoint have passed the reader's last record. A node restarts between any two renewals.
func TestReadTransactionContinuesAfterARollingRestart(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		process := s.startOperator()
		defer process.Close()
		s.commitSecondBlock(process, 'a')
		reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
		s.requireSuccess("open a reader", err)
		defer func() { s.requireSuccess("close the reader", reader.Close(s.ctx)) }()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		s.commitAsNewOwner(process, "")
		s.applyToMembers(memberLetters, func(host *nodeHost) {
			host.killProcess()
			host.startProcess()
			time.Sleep(registrationDelay)
			s.requireHealth()
		})
		value, err := readSecondBlock(reader)
		s.requireSuccess("read", err)
		s.requireEqual("second block", value, "a")
	})
}
