package simulation

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// delayMessages delivers the selected messages only at multiples of interval.
func (s *scenario) delayMessages(selected selector, interval time.Duration) {
	s.processes.Go(func() {
		for err := error(nil); err == nil; {
			release, _ := s.addFilter(simnet.Hold, selected)
			err = clock.Sleep(s.ctx, interval)
			release()
		}
	})
}

// D and E have missed the dead owner's epoch, and so may not copy its record.
func TestReaderProceedsBesideMembersAtOlderEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		s.blockMessages(selectTypes("", &wire.ListLocks{}))
		owner := s.openOn("ABC")
		owner.requireCommit(1, "on ABC")
		owner.client.killProcess()
		s.getMember('A').killProcess()
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
	})
}

// The shards are at the barrier, which a reader would omit because it changes nothing.
func TestReaderProceedsWithShardsAtUndecidedBarrier(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
		first := s.openOn(memberLetters)
		first.requireCommit(1, "acknowledged")
		first.client.killProcess()
		second := s.openOn(memberLetters)
		time.Sleep(checkpointDelay)
		second.client.killProcess()
		s.abandonTakeover(memberLetters, 0)
		s.requireRead(s.openFollowerOn(memberLetters, ""), first.state)
	})
}

// The chunks of a failed commit reserve the next LSN, so no barrier follows the owner's last record.
func TestReaderProceedsBesideOwnerWithoutLateBarrier(t *testing.T) {
	runScenario(t, func(s *scenario) {
		limits := volume.ComputeLimits(smallMemoryBudget)
		limits.IdleCheckpointSize = limits.CheckpointSize
		owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
		owner.requireCommit(1, "acknowledged")
		unblock := s.blockMessages(selectTypes("", &wire.WriteChunk{}))
		s.requireError("commit in chunks", owner.fillBlocks(0, chunkedBlockCount, 'c'), quorum.ErrUnavailable)
		unblock()
		s.forceReacquisition(owner)
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
	})
}

// Several checkpoints pass during each round trip of the reader.
func TestReaderProceedsBesideContinuousCheckpoints(t *testing.T) {
	const roundTripTime = 40 * time.Millisecond
	for _, offset := range []uint32{homeOffset, firstOffset} {
		runMoveScenario(t, func(s *moveScenario) {
			s.createStripes()
			owner, reader := s.openOn(memberLetters), s.openFollowerOn(memberLetters, "")
			s.commitMove(owner, offset)
			s.delayMessages(selector{client: reader.client.name, isReply: true}, roundTripTime)
			ctx, stopOwner := context.WithCancel(s.ctx)
			defer stopOwner()
			waitForOwner := startOperation(func() (err error) {
				for value := byte(0); err == nil && clock.Sleep(ctx, 10*time.Millisecond) == nil; value++ {
					err = owner.fillBlocks(0, chunkedBlockCount, value)
				}
				return err
			})
			for range 3 {
				start := time.Now()
				s.requireSuccess("begin a read", reader.beginRead())
				// A reader that only retries also begins at some time, by chance.
				s.requireAtMost("round trips before a read", int64(time.Since(start)/roundTripTime), 14)
				reader.requireState()
			}
			stopOwner()
			s.requireSuccess("commit", waitForOwner())
		})
	}
}

// A has missed the checkpoint, B has lost its disk, and C answers last.
func TestReaderProceedsWithOneCurrentReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}))
		s.blockMessages(selectTypes("A", &wire.WriteShard{}))
		s.createStripes()
		s.restartOnDisk('B', nil)
		s.requireSuccess("catch-up", s.waitUntil(func() error { return checkEqual(s.isVoter('B'), true) }))
		s.delayMessages(selectTypes("C", &wire.PinShard{}), 300*time.Millisecond)
		s.requireRead(s.openFollowerOn(memberLetters, ""), s.model.lastAcknowledgedState)
	})
}

// A prefetch of the previous transaction starts late, when the pinned replicas are ahead of it.
func TestLatePrefetchKeepsPin(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock, owner := s.blockMessages(selectTypes("", &wire.SetCheckpoint{})), s.openOn(memberLetters)
		previousLSN := owner.volume.GetStatus().LSN
		owner.requireCommit(1, "in the shards")
		time.Sleep(checkpointDelay)
		reader, err := s.startLimitedClient(memberLetters).quorumClient.OpenReader(s.ctx, s.model.name)
		s.requireSuccess("open a reader", err)
		log, err := reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		unblock()
		owner.requireCommit(1, "after the pin")
		s.requireSuccess("close", owner.closeSession())
		readAt := func(lsn uint64) error {
			return reader.ReadBlocks(s.ctx, quorum.BlockRead{BlockCount: 1, MaxVersion: lsn}, func(*wire.BlockRange) error { return nil })
		}
		s.requireError("prefetch", readAt(previousLSN), quorum.ErrPinLost)
		s.requireSuccess("read at the pin", readAt(log.GetLast().LSN))
	})
}

func TestPinnedChunksYieldToFullDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader, _ := s.beginReadBeforeOverwrite()
		owner := s.openOn(memberLetters)
		s.changeAllDisks(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 1) })
		s.blockCheckpoints()
		// Three full members fail a commit, but each of the others may keep the pin until it refuses chunks too.
		var isChunkStored atomic.Bool
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isWrite := message.Request.(*wire.WriteChunk); isWrite && message.Reply != nil && message.Reply.Status == wire.StatusOK {
				isChunkStored.Store(true)
			}
			return simnet.Deliver
		})
		var err error
		for value := byte(0); isChunkStored.Swap(false) || err == nil; value++ {
			err = owner.fillBlocks(0, chunkedBlockCount, value)
		}
		s.requireError("commit", err, wire.StatusDiskFull)
		time.Sleep(2 * s.Lease)
		_, err = reader.volume.ReadAt(make([]byte, blockSize), chunkedBlockCount*blockSize)
		s.requireError("read a chunk", err, quorum.ErrPinLost)
	})
}

func TestReaderPinsNoEmptiedShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		truncation := owner.beginTransaction()
		truncation.truncateContent(blockSize)
		s.requireSuccess("truncate", errors.Join(truncation.commitWrites(nil), owner.closeSession()))
		s.blockCheckpoints()
		owner = s.openOn(memberLetters)
		owner.requireCommit(6, "in the emptied shard")
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isPin := message.Request.(*wire.PinShard); isPin && request.Name == s.model.name && request.Shard > 0 {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
	})
}

func TestReaderFollowsCommitsInTwoRoundTrips(t *testing.T) {
	for _, offset := range []uint32{homeOffset, firstOffset} {
		runMoveScenario(t, func(s *moveScenario) {
			const roundTripTime = 5 * time.Millisecond
			s.blockCheckpoints()
			owner := s.openOn(memberLetters)
			s.commitMove(owner, offset)
			reader := s.openFollowerOn(memberLetters, "")
			s.requireRead(reader, owner.state)
			owner.requireCommit(1, "first")
			owner.requireCommit(2, "second")
			s.delayMessages(selector{client: reader.client.name, isReply: true}, roundTripTime)
			start := time.Now()
			time.Sleep(time.Microsecond)
			s.requireRead(reader, owner.state)
			s.requireEqual("number of round trips", int(time.Since(start)/roundTripTime), 2)
		})
	}
}

// Each block has a prefetch that starts just before the previous one times out. runOperation bounds the time.
func TestReadWaitsForOneFailedPrefetch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const blockCount = 6
		s.createStripes()
		reader := s.openFollowerOn(memberLetters, "")
		s.requireSuccess("begin a read", reader.beginRead())
		s.blockMessages(selector{client: reader.client.name})
		for block := range int64(blockCount) {
			time.AfterFunc(time.Duration(block)*(timing.OperationTimeout-time.Second), func() { reader.volume.GetReadAhead().StartPrefetch(block*blockSize, blockSize) })
		}
		time.Sleep(time.Millisecond)
		s.requireError("read", reader.client.runOperation("read", 0, func() error {
			_, err := reader.volume.ReadAt(make([]byte, blockCount*blockSize), 0)
			return err
		}), quorum.ErrUnavailable)
		s.requireSuccess("close", reader.volume.Close(s.ctx))
	})
}
