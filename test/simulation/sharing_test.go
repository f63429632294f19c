package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

const sharedBlockCount = 1024

// runWithLargeShard calls run with a closed database that has one shard of sharedBlockCount blocks.
func runWithLargeShard(t *testing.T, run func(*scenario)) {
	runScenarioWith(t, func(changed *settings) {
		changed.ShardMemoryBudget, changed.Layout.ShardCount, changed.Layout.StripeBlockCount, changed.SegmentSize = 1, 1, 256, 1<<20
		useDefaultPromotion(changed)
	}, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.requireSuccess("commit", errors.Join(owner.fillBlocks(0, sharedBlockCount, 'a'), owner.closeSession()))
		run(s)
	})
}

// restartAAndCheckSharing fails if repair pulls more than maxPulledSize bytes, or leaves A with over 1.5 times the database's size in its files.
func (s *scenario) restartAAndCheckSharing(maxPulledSize uint64) error {
	const maxStoredSize = sharedBlockCount * blockSize * 3 / 2
	previousSize := s.sumCounter("repair_pulled_bytes")
	s.getMember('A').startProcess()
	time.Sleep(90 * time.Second)
	s.requireHealth()
	pulledSize, storedSize := s.sumCounter("repair_pulled_bytes")-previousSize, s.measureShardFiles('A')
	if pulledSize > maxPulledSize || storedSize > maxStoredSize {
		return fmt.Errorf("node A pulled %d bytes and stores %d, expected at most %d and %d", pulledSize, storedSize, maxPulledSize, maxStoredSize)
	}
	return nil
}

// replaceWhileAIsStopped deletes replaced and creates it again, after a standby has taken the role of A.
func (s *scenario) replaceWhileAIsStopped(replaced *derived) {
	s.getMember('A').cutPower()
	s.demoteA()
	s.waitForLeavingNode(0)
	owner := s.openOn(memberLetters)
	owner.requireCommit(1, "missed by A")
	s.requireSuccess("close", owner.closeSession())
	s.requireSuccess("delete", owner.client.deleteDerived(replaced))
	s.requireSuccess("create again", owner.client.cloneDatabase(s.model, replaced))
}

func TestRegressionRepairSharesSnapshotWithReusedLabel(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		snapshot := s.requireSnapshot("daily")
		s.replaceWhileAIsStopped(snapshot)
		s.requireSuccess("repair", s.restartAAndCheckSharing(16*blockSize))
		// A is the only source of the new replicas.
		s.restartOnDisk('B', nil)
		s.restartOnDisk('C', nil)
		s.requireHealth()
		s.startLimitedClient(memberLetters).requireDerivedContent([]*derived{snapshot})
	})
}

func TestRepairSharesCloneWithReusedName(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		clone := s.newSnapshot("")
		clone.Name += "-clone"
		s.requireSuccess("create a clone", s.startLimitedClient(memberLetters).cloneDatabase(s.model, clone))
		s.replaceWhileAIsStopped(clone)
		knownbug.ExpectFailure(t, "repair unshares a clone with a reused name", s.restartAAndCheckSharing(16*blockSize))
		s.startLimitedClient(memberLetters).requireDerivedContent([]*derived{clone})
	})
}

func TestRepairOfTruncatedSharedFileStoresOneCopy(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		snapshots := []*derived{s.requireSnapshot("1"), s.requireSnapshot("2"), s.requireSnapshot("3")}
		s.getMember('A').stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
			stopped := previous.Kill()
			for _, path := range stopped.ListFiles() {
				if isShardFile(path) {
					file, err := stopped.OpenFile(path, 0)
					s.requireSuccess("open "+path, err)
					size, err := file.GetSize()
					s.requireSuccess("measure "+path, errors.Join(err, file.Close()))
					if size > sharedBlockCount*blockSize {
						s.requireSuccess("halve "+path, halveFile(stopped, path))
					}
				}
			}
			return stopped
		})
		knownbug.ExpectFailure(t, "repair patches a shared file once for each snapshot", s.restartAAndCheckSharing(sharedBlockCount*blockSize))
		s.startLimitedClient(memberLetters).requireDerivedContent(snapshots)
	})
}
