package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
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

// No record needs the chunk, but it stays until the next checkpoint, and the compaction of A's log waits for it.
func TestUnreadableUnusedChunkIsReplaced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn("ABC")
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'b'))
		time.Sleep(3 * time.Minute) // The owner stores a checkpoint.
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Append{}}})
		s.requireEqual("the commit fails", owner.fillBlocks(0, chunkedBlockCount, 'c') != nil, true)
		owner.client.killProcess()
		host, group := s.getMember('A'), s.monitors.getMap().Groups[0]
		member, _ := group.FindMember(host.id)
		route := wire.Route{Name: s.model.name, Generation: group.Generation, Joined: member.Joined}
		page, err := callNode[*wire.LogPage](s.cluster, host.id, &wire.ReadLog{Route: route, FirstLSN: 1, LastLSN: math.MaxUint64, OmitsPayloads: true})
		s.requireSuccess("list the chunks", err)
		s.requireEqual("A has a chunk and no record", len(page.Chunks) > 0 && len(page.Entries) == 0, true)

		var isReplaced atomic.Bool
		host.changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if strings.HasPrefix(operation.Path, "locks/chunks") && strings.HasSuffix(operation.Path, ".segment") {
					if operation.Kind == memdisk.OperationWrite {
						isReplaced.Store(true)
					} else if operation.Kind == memdisk.OperationRead && !isReplaced.Load() {
						return syscall.EIO
					}
				}
				return nil
			})
		})
		readChunk := func() error {
			_, err := callNode[*wire.Chunk](s.cluster, host.id, &wire.ReadChunk{Route: route, ID: page.Chunks[0]})
			return err
		}
		s.requireError("read the chunk", readChunk(), wire.StatusInternal)
		s.requireSuccess("read the replacement", s.waitUntil(readChunk))
	})
}

// listCommitSegments returns the paths of the segment files of a member's commit log.
func (s *scenario) listCommitSegments(letter rune) (paths []string) {
	s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { paths = fileSystem.ListFiles() })
	return slices.DeleteFunc(paths, func(path string) bool {
		return !strings.HasPrefix(path, "locks/commits") || !strings.HasSuffix(path, ".segment")
	})
}

// Only A has the record of a failed commit, and its database stays closed while another one commits.
func TestReclaimerFreesUnreadableOnlyCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		unblock := s.blockMessages(selectTypes("A", &wire.ReadLog{}))
		owner := s.openOn(memberLetters)
		s.commitOnlyOnA(owner)
		badPath := slices.Min(s.listCommitSegments('A'))
		s.getMember('A').changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind == memdisk.OperationRead && operation.Path == badPath {
					return syscall.EIO
				}
				return nil
			})
		})
		time.Sleep(2 * s.Lease)
		unblock()
		writer := s.startLimitedClient("ABC").requireSession(s.addDatabase("other"))
		for index := range 500 {
			s.requireSuccess("commit", writer.fillBlocks(0, 1, byte(index%255+1)))
			time.Sleep(100 * time.Millisecond)
		}
		checkLogSize := func() error {
			if count, peerCount := len(s.listCommitSegments('A')), len(s.listCommitSegments('B')); count > 2*peerCount {
				return fmt.Errorf("the commit log has %d segments on A, and %d on B", count, peerCount)
			}
			return nil
		}
		s.requireEqual("the log has grown", checkLogSize() != nil, true)
		reclaimer := catalog.Reclaimer{Logger: newLogger("reclaimer"), UnreadableNames: s.getMember('A').listUnreadableDatabases()}
		s.runPasses(&reclaimer, lapsedOwnerPassCount)
		s.requireSuccess("compact after the reclaimer's checkpoint", s.waitUntil(checkLogSize))
	})
}
