package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) changeAllDisks(change func(*memdisk.FileSystem)) {
	for _, letter := range memberLetters {
		s.getMember(letter).changeDisk(change)
	}
}

// P1, P6: flushes are slower than the network, and the power fails as soon as the commit returns.
func TestPromiseCommitSurvivesPowerLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.changeAllDisks(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(50 * time.Millisecond) })
		owner.requireCommit(1, "durable")
		owner.client.killProcess()
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// P2: the owner's stopped clock keeps its deadlines valid, so only the epoch rejects its commit.
func TestPromiseEpochFencesOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fenced := s.openFrozenOwner()
		successor := s.openOn(memberLetters)
		s.requireError("commit of the earlier owner", fenced.fillBlocks(0, 1, 'f'), quorum.ErrFailed)
		successor.client.killProcess()
		s.verifyOn(memberLetters, successor)
	})
}

// P2: writes arrive after the lease has lapsed, at nodes that have seen no later owner.
func TestPromiseNodesRejectLapsedLease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		writes := selector{client: owner.client.name, types: []wire.Message{&wire.WriteShard{}}}
		releaseBatches, batchCount := s.addFilter(simnet.Hold, writes)
		owner.requireCommit(1, "acknowledged")
		time.Sleep(checkpointDelay)
		writes.types = []wire.Message{&wire.Append{}}
		releaseRecords, recordCount := s.addFilter(simnet.Hold, writes)
		time.AfterFunc(time.Second, owner.client.killProcess)
		s.requireError("commit", owner.fillBlocks(1, 1, 'l'), quorum.ErrFailed)
		s.requireEqual("writes are in flight", batchCount.Load() > 0 && recordCount.Load() > 0, true)

		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if message.Client == owner.client.name && message.Reply != nil && message.Reply.Status == wire.StatusOK {
				s.reportFailure("%s accepted %T after the lease had lapsed", message.Server, message.Request)
			}
			return simnet.Deliver
		})
		time.Sleep(s.Lease)
		releaseBatches()
		releaseRecords()
		time.Sleep(time.Second)
		removeFilter()
		s.verifyOn("ABC", owner)
	})
}

// P4: without a majority each operation fails in bounded time, and a rejected commit is absent.
func TestPromiseMinorityFailsInBoundedTime(t *testing.T) {
	const timeout = 15 * time.Second
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner := s.openOn(memberLetters)
		heal, _ := s.addFilter(simnet.Drop, selector{members: "BCD"})
		time.Sleep(s.Lease)
		for index, operation := range []func() error{
			owner.checkLease,
			owner.verifyContent,
			func() error { return owner.fillBlocks(0, 1, 'r') },
			func() error {
				_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{})
				return err
			},
		} {
			start, description := time.Now(), fmt.Sprintf("operation %d", index)
			s.requireError(description, operation(), quorum.ErrUnavailable)
			s.requireEqual(description+" has bounded time", time.Since(start) < timeout, true)
		}
		heal()
		s.requireSuccess("read after the partition", owner.verifyContent())
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// P4: the lock's group is reachable, but an open reaches one replica of each stripe, and a read reaches none.
func TestPromiseUnreachableStripeFailsInBoundedTime(t *testing.T) {
	const timeout = 15 * time.Second
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock := s.blockMessages(selectTypes("BC", &wire.FenceShard{}))
		start := time.Now()
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.requireEqual("the open has bounded time", time.Since(start) < timeout, true)
		unblock()

		owner := s.openOn(memberLetters)
		unblock = s.blockMessages(selectTypes("", &wire.ReadBlocks{}))
		start = time.Now()
		s.requireError("read", owner.verifyContent(), quorum.ErrUnavailable)
		s.requireEqual("the read has bounded time", time.Since(start) < timeout, true)
		unblock()
		s.requireSuccess("read after the partition", owner.verifyContent())
	})
}

// P5 holds with every monitor down, and with a member down.
func TestPromiseTakeoverNeedsNoMonitor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.monitors.killProcesses()
		s.getMember('A').cutPower()
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "without monitors")
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)
	})
}

// Only the monitors raise a generation, so without them a restarted node counts as stopped.
func TestPromiseRestartWithoutMonitorsCountsAsStop(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.monitors.killProcesses()
		restartMember := func(letter rune) {
			s.getMember(letter).cutPower()
			s.getMember(letter).startProcess()
		}
		restartMember('A')
		restartMember('D')
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "on B, C and E")
		owner.client.killProcess()
		s.verifyOn(memberLetters, owner)

		restartMember('E')
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.monitors.startProcesses()
		s.requireHealth()
		s.verifyOn(memberLetters, owner)
	})
}

// When commits have filled every disk, a takeover and a delete still work, and the delete restores service.
func TestPromiseDeleteFreesFullDisks(t *testing.T) {
	const freeSize, maxCommitCount = 1 << 20, 400
	for name, blockCount := range map[string]int{"records": 2, "chunks": chunkedBlockCount} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.changeAllDisks(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes() + freeSize) })
				owner := s.openOn(memberLetters)
				var err error
				for index := 0; err == nil && index < maxCommitCount; index++ {
					err = owner.fillBlocks(index*blockCount, blockCount, 'f')
				}
				s.requireError("commit to full disks", err, wire.StatusDiskFull)
				owner.client.killProcess()

				deleter := s.openOn(memberLetters)
				s.requireSuccess("read from full disks", deleter.verifyContent())
				s.requireSuccess("delete", deleter.deleteDatabase())
				s.requireSuccess("close", deleter.closeSession())
				creator := s.openOn(memberLetters)
				s.requireSuccess("commit after the delete", creator.fillBlocks(0, blockCount, 'g'))
				s.requireSuccess("close", creator.closeSession())
			})
		})
	}
}
