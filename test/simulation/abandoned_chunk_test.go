package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) sumChunkBytes() (size uint64) {
	for _, letter := range memberLetters {
		size += wire.GetCounterValue(s.getMember(letter).getReport().Counters, "chunk_log_live_bytes")
	}
	return size
}

// The next owner neither commits nor closes.
func TestNextOpenFreesChunksOfKilledOwner(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed chunks": true, "chunks without a record": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				owner, unblockCheckpoints := s.openOn(memberLetters), s.blockCheckpoints()
				unblockRecords := func() {}
				if !isCommitted {
					unblockRecords, _ = s.addFilter(simnet.Drop, selectTypes("", &wire.Append{}))
				}
				s.requireEqual("success of the commit", owner.fillBlocks(0, chunkedBlockCount, 'c') == nil, isCommitted)
				owner.client.killProcess()
				unblockCheckpoints()
				unblockRecords()
				s.requireEqual("the nodes have chunks", s.sumChunkBytes() > 0, true)
				s.openOn(memberLetters)
				time.Sleep(2 * time.Minute)
				s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
			})
		})
	}
}

// startLargeTransaction returns an owner whose open transaction has chunks on the nodes.
func (s *scenario) startLargeTransaction() (*session, *transaction) {
	limits := volume.ComputeLimits(smallMemoryBudget)
	limits.TransferBlockCount = int(s.Layout.StripeBlockCount)
	owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
	running := owner.beginTransaction()
	running.writeBytes(bytes.Repeat([]byte{1}, 200*blockSize), 0)
	time.Sleep(3 * time.Second)
	s.requireEqual("the nodes have chunks", s.sumChunkBytes() > 0, true)
	return owner, running
}

// runReclaimer makes passCount passes of a new reclaimer, after the lease of an absent owner has expired.
func (s *scenario) runReclaimer(passCount int) {
	s.runPasses(&catalog.Reclaimer{Logger: newLogger("reclaimer")}, passCount)
}

func (s *scenario) runPasses(reclaimer *catalog.Reclaimer, passCount int) {
	databases := s.startLimitedClient(memberLetters).getCatalog()
	for range passCount {
		time.Sleep(2 * s.Lease)
		s.requireSuccess("free the space", reclaimer.FreeSpace(s.ctx, databases))
	}
	time.Sleep(time.Second)
}

func TestRollbackFreesItsChunks(t *testing.T) {
	for name, isClosed := range map[string]bool{"idle": false, "closed": true} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, empty=%t", name, isEmpty), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					if !isEmpty {
						s.createStripes()
					}
					owner, _ := s.startLargeTransaction()
					if owner.volume.AbortTransaction(); isClosed {
						s.requireSuccess("close", owner.closeSession())
					}
					time.Sleep(2 * s.Lease)
					s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
					if !isClosed {
						s.requireSuccess("the next commit", owner.fillBlocks(0, 200, 'n'))
						owner.client.killProcess()
					}
					s.verifyOn(memberLetters, owner)
				})
			})
		}
	}
}

// The next transaction uploads its chunks at the LSN of the discarded ones, and a checkpoint precedes its record.
func TestDiscardedChunksDoNotSeparateNextTransactionFromItsIndex(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, _ := s.startLargeTransaction()
		owner.volume.AbortTransaction()
		next := owner.beginTransaction()
		next.writeBytes(bytes.Repeat([]byte{2}, 200*blockSize), 0)
		next.actual.SetPreparation(func() error {
			time.Sleep(2 * s.Lease)
			return nil
		})
		s.requireSuccess("commit", next.commitWrites(nil))
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

const lapsedOwnerPassCount = 31

func TestReclaimerFreesChunksOfKilledOwner(t *testing.T) {
	// A disk of this size is nearly full below 1/16.
	for name, freePercent := range map[string]uint64{"after an hour": 0, "at once on a nearly full disk": 2, "at once near the threshold": 5} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				owner, _ := s.startLargeTransaction()
				owner.client.killProcess()
				if freePercent > 0 {
					s.leaveFreeSpace(freePercent)
					s.runReclaimer(1)
				} else {
					s.runReclaimer(lapsedOwnerPassCount)
				}
				s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// leaveFreeSpace repeats the change of A's capacity, because its logs return their spare space after the first.
func (s *scenario) leaveFreeSpace(percent uint64) {
	for range 3 {
		s.getMember('A').changeDisk(func(fileSystem *memdisk.FileSystem) {
			fileSystem.SetCapacity(fileSystem.GetUsedBytes() * 100 / (100 - percent))
		})
		time.Sleep(2 * s.Lease)
	}
}

// Only C, D and E have the record, and no checkpoint follows it.
func TestReclaimerKeepsCommitOfKilledOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, unblockCheckpoints := s.openOn("CDE"), s.blockCheckpoints()
		s.requireSuccess("commit", owner.fillBlocks(0, chunkedBlockCount, 'c'))
		owner.client.killProcess()
		unblockCheckpoints()
		s.runReclaimer(lapsedOwnerPassCount)
		s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
		s.verifyOn(memberLetters, owner)
	})
}

func TestReclaimerSparesTransactionOfLiveOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, running := s.startLargeTransaction()
		s.runReclaimer(lapsedOwnerPassCount)
		s.requireSuccess("commit", running.commitWrites(nil))
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// commitAfterOutage cuts an owner off from the nodes for passCount passes of a reclaimer, and then commits its large transaction.
func (s *scenario) commitAfterOutage(passCount int) error {
	s.createStripes()
	owner, running := s.startLargeTransaction()
	return s.commitAfterPasses(owner, running, passCount)
}

func (s *scenario) commitAfterPasses(owner *session, running *transaction, passCount int) error {
	unblock := s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}}})
	s.runReclaimer(passCount)
	unblock()
	time.Sleep(s.Lease)
	err := running.commitWrites(nil)
	owner.client.killProcess()
	s.verifyOn(memberLetters, owner)
	return err
}

func TestReclaimerWaitsForDisconnectedOwner(t *testing.T) {
	runScenario(t, func(s *scenario) { s.requireSuccess("commit", s.commitAfterOutage(lapsedOwnerPassCount-1)) })
}

func TestReclaimerWaitsForDisconnectedOwnerUnlessDiskIsNearlyFull(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, running := s.startLargeTransaction()
		s.leaveFreeSpace(9)
		s.requireSuccess("commit", s.commitAfterPasses(owner, running, 1))
	})
}

// After a restore of the other servers, the absent member may have the only commit at the LSN of the chunks.
func TestReclaimerWaitsForAbsentMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, _ := s.startLargeTransaction()
		owner.client.killProcess()
		s.leaveFreeSpace(2)
		unblock := s.blockMessages(selectTypes("E", &wire.GetNodeReport{}))
		size := s.sumChunkBytes()
		s.runReclaimer(1)
		unblock()
		s.requireEqual("the chunks stay while E does not answer", s.sumChunkBytes() >= size, true)
		s.runReclaimer(1)
		s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
	})
}

func TestKnownBugReclaimerEndsSessionOfDisconnectedOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		err := s.commitAfterOutage(lapsedOwnerPassCount)
		if !errors.Is(err, quorum.ErrFailed) {
			err = nil
		}
		knownbug.ExpectFailure(t, "an owner with chunks needs a reopen after an outage of an hour", err)
	})
}

// The killed owner has also left a commit that extends the database, whose batch the full replicas refuse.
func TestKnownBugReclaimerNeedsSpaceForEarlierCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		unblockCheckpoints := s.blockCheckpoints()
		creator := s.openOn(memberLetters)
		s.requireSuccess("commit", creator.fillBlocks(0, 1, 'c'))
		creator.client.killProcess()
		owner, _ := s.startLargeTransaction()
		owner.client.killProcess()
		for _, letter := range memberLetters {
			s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) {
				file, err := fileSystem.OpenFile("filler", disk.OpenCreate)
				s.requireSuccess("create a file", err)
				_, err = file.WriteAt(make([]byte, 32<<20), 0)
				s.requireSuccess("fill the disk", errors.Join(err, file.Close()))
				fileSystem.SetCapacity(fileSystem.GetUsedBytes())
			})
		}
		unblockCheckpoints()
		time.Sleep(2 * s.Lease)
		reclaimer := catalog.Reclaimer{Logger: newLogger("reclaimer")}
		err := reclaimer.FreeSpace(s.ctx, s.startLimitedClient(memberLetters).getCatalog())
		if time.Sleep(time.Second); s.sumChunkBytes() == 0 {
			err = nil
		} else {
			s.requireError("free the space", err, wire.StatusDiskFull)
		}
		knownbug.ExpectFailure(t, "on full disks, the chunks of a killed owner stay behind its earlier commits", err)
		for _, letter := range memberLetters {
			s.getMember(letter).changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(1 << 30) })
		}
		s.runReclaimer(lapsedOwnerPassCount)
		s.requireEqual("bytes of chunks once there is space", s.sumChunkBytes(), uint64(0))
	})
}
