package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// failRecordReadsOnA fails the reads of A's commit log, and makes B and C answer last.
func (s *scenario) failRecordReadsOnA(delayed ...wire.Message) {
	time.Sleep(2 * s.Lease)
	s.getMember('A').changeDisk(func(fileSystem *memdisk.FileSystem) {
		fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationRead && strings.HasPrefix(operation.Path, "locks/commits") {
				return syscall.EIO
			}
			return nil
		})
	})
	s.delayMessages(selectTypes("BC", delayed...), 100*time.Millisecond)
}

// commitOnlyOnABC makes a record that the members in idleMembers do not copy in the background.
func (s *scenario) commitOnlyOnABC(idleMembers string) (owner *session) {
	s.blockCheckpoints()
	for _, letter := range idleMembers {
		s.blockMessages(selector{client: s.getMember(letter).name, types: []wire.Message{&wire.ReadLog{}}})
	}
	owner = s.openOn("ABC")
	owner.requireCommit(1, "acknowledged")
	return owner
}

func TestTakeoverReadsAroundUnreadableRecord(t *testing.T) {
	for name, hasUncommittedRecord := range map[string]bool{"committed": false, "uncommitted": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				owner := s.commitOnlyOnABC(memberLetters)
				if hasUncommittedRecord {
					s.commitOnlyOnA(owner)
				} else {
					owner.client.killProcess()
				}
				s.failRecordReadsOnA(&wire.Acquire{})
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

func TestReaderReadsAroundUnreadableRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.commitOnlyOnABC(memberLetters)
		owner.client.killProcess()
		s.failRecordReadsOnA(&wire.Probe{}, &wire.ProbeLog{})
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
	})
}

func TestCatchUpReadsAroundUnreadableRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitOnlyOnABC("ACDE").client.killProcess()
		s.failRecordReadsOnA(&wire.ListLocks{})
		s.restartOnDisk('B', memdisk.New(memdisk.Options{}))
		time.Sleep(5 * time.Second)
		s.requireEqual("B votes", s.isVoter('B'), true)
	})
}
