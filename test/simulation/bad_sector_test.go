package simulation

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func listLogDirectories() []string {
	return []string{"locks/commits", "locks/chunks", "shards/log", "hints"}
}

type filePage struct {
	path   string
	offset int64
}

// listWrittenPages returns the readable pages with data in the segments of a log.
func listWrittenPages(fileSystem *memdisk.FileSystem, directory string) (pages []filePage) {
	data := make([]byte, disk.Alignment)
	for _, filePath := range fileSystem.ListFiles() {
		if path.Dir(filePath) != directory || !strings.HasSuffix(filePath, ".segment") {
			continue
		}
		file, err := fileSystem.OpenFile(filePath, 0)
		for offset := int64(0); err == nil; offset += disk.Alignment {
			if _, err = file.ReadAt(data, offset); err == nil && slices.Max(data) > 0 {
				pages = append(pages, filePage{filePath, offset})
			}
		}
	}
	return pages
}

func (c *cluster) setBadSectors(fileSystem *memdisk.FileSystem, pages []filePage, isBad bool) {
	for _, page := range pages {
		c.checkSuccess("set a bad sector", ignoreRemovedFile(fileSystem.SetBadSector(page.path, page.offset, isBad)))
	}
}

// addBadLogSector restarts a node with an unreadable page in one or more of its logs.
func (in *injector) addBadLogSector() func() {
	host := in.claimBadDisk()
	host.stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
		crashed := previous.Crash()
		host.diskVersion++
		if now := time.Now(); now.After(host.damageTime) {
			host.damageTime = now
		}
		for range 1 + in.random.IntN(3) {
			if pages := listWrittenPages(crashed, drawElement(in.random, listLogDirectories()...)); len(pages) > 0 {
				page := drawElement(in.random, pages...)
				in.logger.Info("adding a bad sector to "+page.path, "offset", page.offset)
				in.setBadSectors(crashed, []filePage{page}, true)
			}
		}
		return crashed
	})
	if !slices.Contains(in.corruptHosts, host) {
		in.watchRepair()
	}
	return host.startProcess
}

// restartWithBadLog makes the last written pages of one of the member's logs unreadable, and returns them.
func (s *scenario) restartWithBadLog(letter rune, directory string) (pages []filePage) {
	const maxPageCount = 32
	host := s.getMember(letter)
	host.killProcess()
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		pages = listWrittenPages(fileSystem, directory)
		pages = pages[max(len(pages)-maxPageCount, 0):]
		s.setBadSectors(fileSystem, pages, true)
	})
	s.requireAtMost("pages expected and found in "+directory, 1, int64(len(pages)))
	host.startProcess()
	return pages
}

func TestNodeWithBadLogSectorKeepsItsShards(t *testing.T) {
	for _, directory := range []string{"locks/commits", "locks/chunks"} {
		t.Run(directory, func(t *testing.T) {
			runScenarioWith(t, foldImmediately, func(s *scenario) {
				s.createFoldedStripes()
				time.Sleep(checkpointDelay)
				unblock := s.blockMessages(selectTypes("", &wire.WriteShard{}))
				owner := s.openOn(memberLetters)
				unblockCommits := s.blockMessages(selectTypes("DE", &wire.Append{}, &wire.WriteChunk{}))
				s.requireSuccess("commit in chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
				unblockCommits()
				s.restartWithBadLog('A', directory)
				s.requireSuccess("A votes", s.waitUntil(func() error { return checkEqual(s.isVoter('A'), true) }))
				unblock()
				s.waitForHealth(status.Healthy)
				s.requireEqual("lowered versions", s.getNodeCounter(s.getMember('A'), "shard_lowered_versions"), uint64(0))
				s.requireEqual("copied bytes", s.getNodeCounter(s.getMember('A'), "repair_pulled_bytes"), uint64(0))
				s.requireSuccess("close", owner.closeSession())
				s.verifyOn("ADE", owner)
			})
		})
	}
}

// Only A, B and C have the commits, and all three start during a read error that later passes.
func TestBadCommitLogIsKeptWhilePeersLackItsCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		owner := s.commitAndCrash("ABC")
		s.applyToMembers("ABC", (*nodeHost).killProcess)
		badPages := map[rune][]filePage{}
		for _, letter := range "ABC" {
			badPages[letter] = s.restartWithBadLog(letter, "locks/commits")
		}
		s.observeStatus(func(*status.Cluster) { s.requireEqual("A votes", s.isVoter('A'), false) })
		s.endReadErrors(badPages)
		s.verifyOn(memberLetters, owner)
	})
}

// Only the shard logs have the checkpoint, and all three replicas start during a read error that later passes.
func TestBadShardLogIsKeptWhilePeersLackItsCheckpoint(t *testing.T) {
	runScenarioWith(t, keepDeltasInLog, func(s *scenario) {
		owner := s.createLoggedCheckpoint()
		s.applyToMembers("ABC", (*nodeHost).killProcess)
		badPages := map[rune][]filePage{}
		for _, letter := range "ABC" {
			badPages[letter] = s.restartWithBadLog(letter, "shards/log")
		}
		time.Sleep(observationTime)
		s.endReadErrors(badPages)
		s.verifyOn(memberLetters, owner)
	})
}

func TestNodeRepairsShardsAfterBadShardLogSector(t *testing.T) {
	runScenarioWith(t, keepDeltasInLog, func(s *scenario) {
		owner := s.createLoggedCheckpoint()
		for _, letter := range "ABC" {
			s.restartWithBadLog(letter, "shards/log")
			s.waitForHealth(status.Healthy)
			s.requireSuccess("replicas under a healthy status", s.checkStripes(s.model.name, owner.content))
		}
	})
}

func TestNodeStartsAfterBadHintLogSector(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		owner := s.leaveReplicaBehind()
		s.restartWithBadLog('D', "hints")
		unblockRepair()
		s.waitForHealth(status.Healthy)
		s.verifyOn(memberLetters, owner)
	})
}

func keepDeltasInLog(changed *settings) { changed.ShardMemoryBudget = 1 << 20 }

// createLoggedCheckpoint returns a closed session whose last commit is in the replicas' write buffers, and in no commit log.
func (s *scenario) createLoggedCheckpoint() *session {
	s.createStripes()
	owner := s.openOn(memberLetters)
	owner.requireCommit(0, "logged")
	s.requireSuccess("close", owner.closeSession())
	time.Sleep(checkpointDelay)
	s.waitForHealth(status.Healthy)
	return owner
}

// endReadErrors makes the pages of each member readable, restarts those members, and waits for a healthy status.
func (s *scenario) endReadErrors(badPages map[rune][]filePage) {
	for _, letter := range memberLetters {
		if host := s.getMember(letter); len(badPages[letter]) > 0 {
			host.killProcess()
			host.changeDisk(func(fileSystem *memdisk.FileSystem) { s.setBadSectors(fileSystem, badPages[letter], false) })
			host.startProcess()
		}
	}
	s.waitForHealth(status.Healthy)
}

// The home group, which knows the checkpoint, has no member in common with the group of the shard, and is down during the read errors.
func TestBadShardLogIsKeptWhileTheHomeGroupIsUnavailable(t *testing.T) {
	runScenarioWith(t, func(changed *settings) {
		keepDeltasInLog(changed)
		changed.NodeCount, changed.Layout.GroupCount, changed.Layout.ShardCount = 2*len(memberLetters), 2, 1
	}, func(s *scenario) {
		name := "db"
		for s.Layout.GetLockGroup(name) != 1 || s.Layout.GetShardGroup(name, 0) != 0 {
			name += "x"
		}
		s.model = s.addDatabase(name)
		owner := s.createLoggedCheckpoint()
		homeMembers := s.monitors.getMap().Groups[1].Members
		for _, member := range homeMembers {
			_, isShared := s.monitors.getMap().Groups[0].FindMember(member.Node)
			s.requireEqual("a member of both groups", isShared, false)
			s.getNode(member.Node).killProcess()
		}
		s.applyToMembers("ABC", (*nodeHost).killProcess)
		badPages := map[rune][]filePage{}
		for _, letter := range "ABC" {
			badPages[letter] = s.restartWithBadLog(letter, "shards/log")
		}
		time.Sleep(observationTime)
		for _, member := range homeMembers {
			s.getNode(member.Node).startProcess()
		}
		s.endReadErrors(badPages)
		s.verifyOn(memberLetters, owner)
	})
}
