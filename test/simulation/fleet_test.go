package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// openDatabases opens count new databases in one process, and commits to each.
func (s *scenario) openDatabases(count int) []*session {
	owner := s.startLimitedClient(memberLetters)
	sessions := make([]*session, count)
	for index := range sessions {
		sessions[index] = owner.requireSession(s.addDatabase(fmt.Sprintf("%s-db-%d", owner.name, index)))
		sessions[index].requireCommit(1, "first")
	}
	return sessions
}

// startContenders opens the databases of sessions at once, in a new process. wait returns the joined errors.
func (s *scenario) startContenders(sessions []*session, options quorum.OpenOptions) (wait func() error) {
	contender := s.startLimitedClient(memberLetters)
	var waits []func() error
	for _, previous := range sessions {
		waits = append(waits, startOperation(func() error {
			_, err := contender.openSession(previous.model, options)
			return err
		}))
	}
	return func() (err error) {
		for _, waitForOpen := range waits {
			err = errors.Join(err, waitForOpen())
		}
		return err
	}
}

func (s *scenario) requireAtMost(description string, actual, limit int64) {
	s.requireEqual(fmt.Sprintf("%s: %d is at most %d", description, actual, limit), actual <= limit, true)
}

func TestManyContendersPollRarelyAndReadTheLogsBeforeExpiry(t *testing.T) {
	const databaseCount = 133
	runScenarioWith(t, useLongLease, func(s *scenario) {
		unblock := s.blockCheckpoints()
		sessions := s.openDatabases(databaseCount)
		sessions[0].client.killProcess()
		unblock()
		start := time.Now()
		_, probeCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Probe{}))
		wait := s.startContenders(sessions, quorum.OpenOptions{})
		time.Sleep(s.Lease * 3 / 4)
		// A node's anti-entropy pass also reads the logs, if it runs between the expiry and the opens.
		contenderName := fmt.Sprintf("client-%d", s.clientCount)
		_, logReadCount := s.addFilter(simnet.Deliver, selector{client: contenderName, types: []wire.Message{&wire.ReadLog{}}})
		s.requireSuccess("open", wait())
		s.requireAtMost("probes per database", probeCount.Load()/databaseCount, 20)
		s.requireAtMost("late log reads", logReadCount.Load(), 0)
		s.requireAtMost("milliseconds to open", time.Since(start).Milliseconds(), (s.Lease * 5 / 4).Milliseconds())
	})
}

func TestContendersNoticeRenewalAndRelease(t *testing.T) {
	for _, test := range []struct {
		databaseCount int
		maxDelay      time.Duration
	}{{1, 300 * time.Millisecond}, {133, 2100 * time.Millisecond}} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			sessions := s.openDatabases(test.databaseCount)
			start := time.Now()
			s.requireError("open beside a live owner", s.startContenders(sessions, quorum.OpenOptions{})(), quorum.ErrLocked)
			s.requireAtMost("milliseconds until busy", time.Since(start).Milliseconds(), (s.Lease/3 + 2*test.maxDelay).Milliseconds())

			wait := s.startContenders(sessions, quorum.OpenOptions{LockTimeout: new(time.Minute)})
			time.Sleep(2 * s.Lease)
			for _, owner := range sessions {
				s.requireSuccess("close", owner.closeSession())
			}
			start = time.Now()
			s.requireSuccess("open after the release", wait())
			s.requireAtMost("milliseconds to open", time.Since(start).Milliseconds(), test.maxDelay.Milliseconds())
		})
	}
}

// A node reads the renewal class late, so it can count a dead owner's last renewal after a contender's first probe.
func TestLateRenewalOfDeadOwnerIsNotASignOfLife(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		sessions := s.openDatabases(1)
		deliverRenewals, renewalCount := s.addFilter(simnet.Hold, selectTypes("", &wire.Renew{}))
		for renewalCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10 * time.Millisecond)
		s.blockMessages(selector{client: sessions[0].client.name})
		wait := s.startContenders(sessions, quorum.OpenOptions{})
		time.Sleep(transport.RenewalBatchDelay)
		deliverRenewals()
		s.requireSuccess("open", wait())
	})
}

// The databases are open, closed and abandoned. The quiet period includes renewals, anti-entropy and scrubs.
func TestIdleDatabasesCauseNoDiskWrites(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.requireSuccess("close", s.openDatabases(20)[0].closeSession())
		s.openDatabases(2)[0].client.killProcess()
		// The last writes are the checkpoints, and the fold that follows them after 5 to 10 minutes.
		time.Sleep(12 * time.Minute)
		var readCount atomic.Int64
		for _, host := range s.nodes[:s.NodeCount] {
			host.disk.SetFaultHook(func(operation memdisk.Operation) error {
				readKinds := []memdisk.OperationKind{memdisk.OperationRead, memdisk.OperationOpen, memdisk.OperationGetSize, memdisk.OperationListDirectory}
				if readCount.Add(1); !slices.Contains(readKinds, operation.Kind) {
					s.reportFailure("idle %s ran the disk operation %+v", host.name, operation)
				}
				return nil
			})
		}
		time.Sleep(11 * time.Minute)
		for _, host := range s.nodes[:s.NodeCount] {
			host.disk.SetFaultHook(nil)
		}
		s.requireEqual("the scrubber has read", readCount.Load() > 0, true)
	})
}
