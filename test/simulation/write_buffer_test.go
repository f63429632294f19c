package simulation

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// restartWithSuspendedReplay restarts a member whose log in directory cannot be read until finishReplay.
func (s *scenario) restartWithSuspendedReplay(letter rune, directory string) (finishReplay func()) {
	host, replayed := s.getMember(letter), make(chan struct{})
	finishReplay = sync.OnceFunc(func() { close(replayed) })
	host.cutPower()
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationRead && strings.HasPrefix(operation.Path, directory) {
				<-replayed
			}
			return nil
		})
	})
	host.startProcess()
	time.Sleep(10 * time.Second)
	s.requireEqual("the member votes", s.isVoter(letter), true)
	return finishReplay
}

func TestNodeAcceptsCommitsDuringReplayOfShardLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		finishReplay := s.restartWithSuspendedReplay('A', "shards/log/")
		defer finishReplay()

		unblock := s.blockMessages(selectTypes("DE", &wire.Append{}))
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "needs A")
		unblock()
		s.requireSuccess("close", owner.closeSession())
		s.requireSuccess("close the next owner", s.openOn(memberLetters).closeSession())
		s.requireEqual("the cluster is healthy", s.checkHealth() == nil, false)

		finishReplay()
		s.requireHealth()
		s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
	})
}

// The successor has only the records, and the replicas in ahead have already applied the first of their copies.
func TestRuleCopyAppliesOnlyToItsBase(t *testing.T) {
	for ahead, behind := range map[string]string{"none": "ABC", "A": "BC", "BC": "A", "all": "E"} {
		t.Run(ahead, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockRepair()
				owner, text := s.openOn(memberLetters), fmt.Sprintf("%d", []byte("an array of cell pointers"))
				owner.requireCommit(1, text)
				time.Sleep(checkpointDelay)
				unblockBatches := s.blockMessages(selectTypes(behind, &wire.WriteShard{}))
				unblockCheckpoints := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
				owner.requireCommit(1, "ab"+text)
				time.Sleep(checkpointDelay)
				owner.requireCommit(1, "cdab"+text)
				owner.client.killProcess()
				successor := s.openOn(memberLetters)
				s.requireSuccess("read", successor.verifyRange(blockSize, blockSize, owner.content))
				unblockBatches()
				unblockCheckpoints()
				s.requireSuccess("close", successor.closeSession())
				s.requireSuccess("compare the replicas", s.checkStripes(s.model.name, owner.content))
			})
		})
	}
}
