package simulation

import (
	"bytes"
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// corruptLastPayload flips a bit in the last record or chunk that a member has accepted.
func (s *scenario) corruptLastPayload(letter rune) {
	host := s.getMember(letter)
	payload := s.observer.getLastPayload(host.name)
	host.changeDisk(func(fileSystem *memdisk.FileSystem) { s.corruptPayload(fileSystem, payload) })
}

// The only copy of an uncommitted record is corrupt, and its member is always among the first to answer.
func TestRegressionCorruptUncommittedRecord(t *testing.T) {
	for name, restartedMembers := range map[string]string{"open": "", "catch-up": "B", "catch-ups": "BCDE"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.blockCheckpoints()
				owner := s.openOn("ABC")
				owner.requireCommit(1, "acknowledged")
				s.commitOnlyOnA(owner)
				s.corruptLastPayload('A')
				for _, letter := range "DE" {
					s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(10 * time.Millisecond) })
				}
				for _, letter := range restartedMembers {
					s.getMember(letter).killProcess()
					s.getMember(letter).startProcess()
				}
				s.requireHealth()
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// In a group of three, the catch-up has no other source to turn to.
func TestRegressionCorruptRecordInSmallGroup(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		owner.requireCommit(1, "acknowledged")
		s.commitOnlyOnA(owner)
		s.corruptLastPayload('A')
		s.getMember('B').killProcess()
		s.getMember('B').startProcess()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

// A is blank, since its chunk log is damaged, and has the only copy of an uncommitted record, which is corrupt.
func TestRegressionBlankMemberIgnoresOwnCorruptRecord(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		s.commitOnlyOnA(owner)
		unblock := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		host := s.getMember('A')
		host.killProcess()
		host.changeDisk(func(fileSystem *memdisk.FileSystem) {
			s.corruptPayload(fileSystem, bytes.Repeat([]byte{'c'}, blockSize))
		})
		host.startProcess()
		time.Sleep(time.Second)
		_, err := callNode[*wire.LockList](s.cluster, host.id, &wire.ListLocks{})
		s.requireError("list the locks of A", err, wire.StatusBlank)
		s.corruptLastPayload('A')
		unblock()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

// corruptChunks corrupts a member's chunks that are filled with 'c', and makes it detect that.
func (s *scenario) corruptChunks(letter rune) {
	host, group := s.getMember(letter), s.monitors.getMap().Groups[0]
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		s.corruptPayload(fileSystem, bytes.Repeat([]byte{'c'}, blockSize))
	})
	member, _ := group.FindMember(host.id)
	route := wire.Route{Name: s.model.name, Generation: group.Generation, Joined: member.Joined}
	page, err := callNode[*wire.LogPage](s.cluster, host.id, &wire.ReadLog{Route: route, FirstLSN: 1, LastLSN: math.MaxUint64, OmitsPayloads: true})
	s.requireSuccess("list the chunks", err)
	var errs []error
	for _, id := range page.Chunks {
		_, err := callNode[*wire.Chunk](s.cluster, host.id, &wire.ReadChunk{Route: route, ID: id})
		errs = append(errs, err)
	}
	s.requireError("read the chunks", errors.Join(errs...), wire.StatusCorrupt)
}

// A chunk is on A and C only, and A finds its copy corrupt. D must not replace C with what A and B have.
func TestRegressionNewcomerLearnsOfCorruptChunk(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.blockCheckpoints()
		s.blockMessages(selector{client: s.getMember('A').name, types: []wire.Message{&wire.ListLocks{}}})
		s.blockMessages(selector{client: s.getMember('B').name, types: []wire.Message{&wire.ListLocks{}}})
		owner := s.openOn("AC")
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		owner.client.killProcess()
		time.Sleep(time.Second)
		s.corruptChunks('A')
		unblock := s.blockMessages(selectTypes("C", &wire.ListLocks{}))
		s.replaceCWithD()
		time.Sleep(time.Second)
		unblock()
		// A and B cannot repair their logs, so the cluster stays degraded, and only D can supply the chunk.
		s.requireSuccess("finish the change", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().Groups[0].ChangeGeneration, uint64(0)) }))
		s.verifyOn("ABD", owner)
	})
}

// The only copy of a chunk of an uncommitted record is corrupt. That must not block a catch-up.
func TestRegressionCorruptUncommittedChunk(t *testing.T) {
	runScenarioWith(t, useThreeNodes, func(s *scenario) {
		s.blockCheckpoints()
		owner := s.openOn("ABC")
		owner.requireCommit(1, "acknowledged")
		s.blockMessages(selector{client: owner.client.name, members: "BC", types: []wire.Message{&wire.WriteChunk{}}})
		s.requireError("commit on one member", owner.fillBlocks(0, chunkedBlockCount, 'c'), quorum.ErrUnavailable)
		owner.client.killProcess()
		s.corruptChunks('A')
		s.getMember('B').killProcess()
		s.getMember('B').startProcess()
		s.requireHealth()
		s.verifyOn("ABC", owner)
	})
}

func foldImmediately(changed *settings) { changed.ShardMemoryBudget = 1 }

// corruptOnlyCopyOfBatch sends a batch to A alone, kills the owner, and zeroes A's blocks and their checksums.
func (s *scenario) corruptOnlyCopyOfBatch() (owner *session, checkpointed []byte) {
	s.createStripes()
	owner = s.openOn(memberLetters)
	return owner, s.corruptNextBatch(owner)
}

func (s *scenario) corruptNextBatch(owner *session) (checkpointed []byte) {
	s.requireSuccess("fill the cache, so that the commit is a delta", owner.verifyContent())
	unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
	unblockBatches := s.blockMessages(selectTypes("BC", &wire.WriteShard{}))
	checkpointed = bytes.Clone(owner.content)
	owner.requireCommit(1, "delta")
	time.Sleep(checkpointDelay)
	owner.client.killProcess()
	s.zeroShardFiles('A')
	unblockRepair()
	time.Sleep(checkpointDelay)
	unblockBatches()
	return checkpointed
}

// B and C must keep their older copies.
func TestRegressionRepairKeepsOlderIntactBlock(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		owner, _ := s.corruptOnlyCopyOfBatch()
		s.verifyOn(memberLetters, owner)
		s.requireSuccess("close", s.openOn(memberLetters).closeSession())
		s.requireSuccess("repair", s.waitUntil(func() error { return s.checkStripes(s.model.name, owner.content) }))
	})
}

// A must return to the checkpoint's version, although nobody opens the database.
func TestRegressionOwnerlessShardReturnsToCheckpoint(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		owner, checkpointed := s.corruptOnlyCopyOfBatch()
		s.requireSuccess("repair", s.waitUntil(func() error { return s.checkStripes(s.model.name, checkpointed) }))
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// With a second bad disk, the corrupt replica has the only copy of a checkpoint. It must keep that.
func TestRuleCorruptReplicaKeepsCheckpointedVersion(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		version := s.corruptLastCopy(func(owner *session) {
			owner.requireCommit(1, "on A and B")
			s.requireSuccess("close", owner.closeSession())
		})
		checkpoint, err := s.readCheckpoint(s.model.name)
		s.requireSuccess("read the checkpoint", err)
		s.requireEqual("version of shard 0 on A", version, checkpoint.ShardVersions[0])
	})
}

// The same holds for a bulk load of which only the log knows.
func TestRuleCorruptReplicaKeepsBulkLoadVersion(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		var intentLSN uint64
		version := s.corruptLastCopy(func(owner *session) {
			commit := owner.requireBulkLoad()
			intentLSN = owner.volume.GetStatus().LSN
			s.blockCheckpoints()
			s.requireSuccess("commit", commit())
			owner.client.killProcess()
		})
		s.requireEqual("version of shard 0 on A", version, intentLSN)
	})
}

// corruptLastCopy lets writeShards reach A and B, and damages both. It returns A's version of shard 0 after the repair.
func (s *scenario) corruptLastCopy(writeShards func(owner *session)) (version uint64) {
	s.blockMessages(selectTypes("", &wire.ReadHint{}))
	owner := s.openOn(memberLetters)
	unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
	s.blockMessages(selectTypes("C", &wire.WriteShard{}))
	writeShards(owner)
	time.Sleep(checkpointDelay)
	s.zeroShardFiles('A')
	s.restartOnDisk('B', nil)
	unblockRepair()
	time.Sleep(time.Minute)
	list, err := callNode[*wire.ShardList](s.cluster, s.getMember('A').id, &wire.ListShards{Groups: []placement.GroupIndex{0}})
	s.requireSuccess("list the shards of A", err)
	return list.Shards[0].AppliedLSN
}

func (s *scenario) zeroShardFiles(letter rune) {
	s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) {
		for _, path := range fileSystem.ListFiles() {
			if isShardFile(path) {
				s.checkSuccess("zero "+path, zeroAfterHeader(fileSystem, path))
			}
		}
	})
}

func zeroAfterHeader(fileSystem *memdisk.FileSystem, path string) error {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	return errors.Join(err, file.Truncate(blockSize), file.Truncate(size), file.Close())
}

// The attempt to read ends while the first replica returns a corrupt copy. The others have not been asked.
func TestRegressionTimeoutIsNoCorruption(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		reader := s.startLimitedClient(memberLetters)
		opened, _, err := reader.quorumClient.Open(s.ctx, s.model.name, quorum.OpenOptions{})
		s.requireSuccess("open", err)
		defer func() { _ = opened.Close(s.ctx, nil) }() // Its outcome does not matter.
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		err = opened.ReadBlocks(ctx, quorum.BlockRead{BlockCount: 1, MaxVersion: math.MaxUint64}, func(*wire.BlockRange) error {
			cancel()
			return &quorum.CorruptBlockError{}
		})
		s.requireError("read that ends after one corrupt copy", err, quorum.ErrUnavailable)
	})
}

// A checkpoint has passed the chunks, and only A still has the reader's pin.
func TestCorruptCopyOfFreedChunkIsNoCorruption(t *testing.T) {
	runScenario(t, func(s *scenario) {
		unblock := s.blockCheckpoints()
		owner, process := s.openOn("ABC"), s.startOperator()
		defer process.Close()
		s.requireSuccess("commit chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		reader, err := process.volumes.OpenReader(s.ctx, s.model.name)
		s.requireSuccess("open a reader", err)
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		s.blockMessages(selectTypes("BCDE", &wire.PinChunks{}))
		unblock()
		s.requireSuccess("close", owner.closeSession())
		time.Sleep(time.Minute)
		s.corruptChunks('A')
		_, err = reader.ReadAt(make([]byte, chunkedBlockCount*blockSize), 0)
		s.requireError("read", err, quorum.ErrPinLost)
		s.requireEqual("the database counts as corrupt", errors.Is(err, volume.ErrCorrupt), false)
		reader.EndRead()
		s.requireSuccess("close the reader", reader.Close(s.ctx))
	})
}
