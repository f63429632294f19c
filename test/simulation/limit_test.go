package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// setLimit returns when members have the limit. The other members keep their map.
func (s *scenario) setLimit(members string, limit placement.Limit) {
	for _, letter := range memberLetters {
		if !strings.ContainsRune(members, letter) {
			s.blockMessages(selector{client: s.getMember(letter).name, types: []wire.Message{&wire.Heartbeat{}, &wire.GetMap{}}, isReply: true})
		}
	}
	s.requireSuccess("set the limit", s.waitUntil(func() error {
		for _, endpoint := range s.monitors.endpoints {
			s.admin.Send(endpoint, transport.ClassControl, &wire.SetLimit{Limit: limit}, transport.CompletionFunc(func(*wire.Reply, error) {}))
		}
		limits := s.monitors.getMap().Limits
		for _, letter := range members {
			if s.getMember(letter).getReport().MapVersion < limits.Version {
				return fmt.Errorf("%c lacks map version %d", letter, limits.Version)
			}
		}
		return checkEqual(limits.FindLimit(limit.Prefix), limit)
	}))
}

// openWithFixedMap returns the owner of a database of eight blocks, which learns of no limit.
func (s *scenario) openWithFixedMap() *session {
	s.createStripes()
	owner := s.openOn(memberLetters)
	s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.GetMap{}}})
	return owner
}

// Only the members know the limit, which is below the database's size.
func TestMembersRefuseOnlyGrowth(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{1, 40} {
		runScenario(t, func(s *scenario) {
			owner := s.openWithFixedMap()
			s.setLimit(memberLetters, placement.Limit{Prefix: "d", MaxSize: 2 * blockSize})
			release, heldCount := s.addFilter(simnet.Hold, selectTypes("", &wire.Acquire{}))
			waitForCommit := startOperation(func() error { return owner.fillBlocks(8, blockCount, 'g') })
			s.requireSuccess("start of the settlement", s.waitUntil(func() error { return checkEqual(heldCount.Load() > 0, true) }))
			time.AfterFunc(time.Millisecond, release)
			s.requireSuccess("lease during the settlement", owner.volume.CheckLease())
			err := waitForCommit()
			s.requireError("growth", err, wire.StatusSizeLimit)
			s.requireEqual("the outcome is unknown", errors.Is(err, quorum.ErrUnknownOutcome), false)

			s.blockMessages(selector{client: owner.client.name, members: "AB", types: []wire.Message{&wire.Append{}}})
			s.requireSuccess("overwrite on the standbys", owner.fillBlocks(0, 8, 'o'))
			shrinking := owner.beginTransaction()
			shrinking.truncateContent(6 * blockSize)
			s.requireSuccess("shrink", shrinking.commitWrites(nil))
			owner.client.killProcess()
			s.verifyOn("ABC", owner)
		})
	}
}

// A lacks the limit and stores the record. The next owner reads the majority that would suggest the opposite outcome.
func TestRefusedCommitHasFinalOutcome(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		silent, next string
		expected     error
	}{{"DE", "BDE", nil}, {"AB", "ABC", wire.StatusSizeLimit}} {
		runScenario(t, func(s *scenario) {
			owner := s.openWithFixedMap()
			s.blockCheckpoints()
			s.setLimit("BCDE", placement.Limit{MaxSize: 8 * blockSize})
			unblock := s.blockMessages(selectTypes("BCDE", &wire.Append{}))
			time.AfterFunc(200*time.Millisecond, func() {
				s.blockMessages(selector{client: owner.client.name, members: c.silent, types: []wire.Message{&wire.Acquire{}, &wire.Append{}}})
				unblock()
			})
			err := owner.fillBlocks(8, 1, 'g')
			s.requireEqual(fmt.Sprintf("the result %v is %v", err, c.expected), errors.Is(err, c.expected) && !errors.Is(err, quorum.ErrUnknownOutcome), true)
			owner.client.killProcess()
			s.verifyOn(c.next, owner)
		})
	}
}

func TestTakeoverRewritesGrowthBeyondLimit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		owner := s.openWithFixedMap()
		s.blockCheckpoints()
		s.requireSuccess("growth before the limit", owner.fillBlocks(8, 1, 'g'))
		owner.client.killProcess()
		s.setLimit(memberLetters, placement.Limit{MaxSize: blockSize, MaxWriteRate: 1})
		s.verifyOn("CDE", owner)
	})
}

func TestMembersRefuseBulkLoadBeyondLimit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.GetMap{}}})
		s.setLimit(memberLetters, placement.Limit{MaxSize: blockSize})
		_, err := owner.volume.StageBulkLoad(context.Background(), bytes.NewReader(make([]byte, 2*blockSize)), 2*blockSize)
		s.requireError("bulk load", err, wire.StatusSizeLimit)
		owner.requireCommit(0, "within the limit")
	})
}

func TestWriteRateDelaysOnlyItsDatabase(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.setLimit(memberLetters, placement.Limit{Prefix: "db", MaxWriteRate: 10 * blockSize})
		owner := s.openOn(memberLetters)
		neighbor := owner.client.requireSession(s.addDatabase("neighbor"))
		checkDuration := func(writer *session, commitCount, blockCount int, expected time.Duration) error {
			start := time.Now()
			for index := range commitCount {
				s.requireSuccess("commit", writer.fillBlocks(0, blockCount, byte(blockCount+index)))
			}
			return checkEqual(time.Since(start).Truncate(time.Second), expected)
		}
		s.requireSuccess("duration of the records", checkDuration(owner, 21, 1, 2*time.Second))
		wait := startOperation(func() error { return checkDuration(owner, 1, 42, 4*time.Second) })
		time.Sleep(time.Second)
		s.requireSuccess("duration of the neighbor's chunks", checkDuration(neighbor, 1, 42, 0))
		s.requireSuccess("duration of the chunks", wait())

		s.setLimit(memberLetters, placement.Limit{Prefix: "db", MaxWriteRate: 1})
		time.Sleep(s.Lease)
		wait = startOperation(func() error { return owner.fillBlocks(0, 1, 'w') })
		s.setLimit(memberLetters, placement.Limit{Prefix: "db"})
		s.requireSuccess("commit whose limit is removed", wait())
	})
}

func TestRegressionLimitDuringBulkLoadRefusesCommit(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		load, err := owner.volume.StageBulkLoad(s.ctx, bytes.NewReader(make([]byte, 2*blockSize)), 2*blockSize)
		s.requireSuccess("bulk load before the limit", err)
		s.setLimit(memberLetters, placement.Limit{MaxSize: blockSize})
		s.requireError("commit of the bulk load", load.Commit(), wire.StatusSizeLimit)
		owner.requireCommit(0, "within the limit")
		s.requireSuccess("close", owner.closeSession())
		s.verifyOn(memberLetters, owner)
	})
}

// Each member is down for as long as the rate delays the commit, and one is down at the end of each upload.
func TestRegressionWriteRateFailsNoCommitInRollingRestart(t *testing.T) {
	t.Parallel()
	runScenarioWith(t, useLongLease, func(s *scenario) {
		const uploadTime = 10 * time.Second
		s.setLimit(memberLetters, placement.Limit{MaxWriteRate: 10 * blockSize})
		limits := volume.ComputeLimits(smallMemoryBudget)
		limits.TransferBlockCount = int(s.Layout.StripeBlockCount)
		owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
		var isFinished atomic.Bool
		waitForRestarts := startOperation(func() error {
			time.Sleep(uploadTime / 2)
			for index := 0; !isFinished.Load(); index++ {
				member := s.getMember(rune(memberLetters[index%len(memberLetters)]))
				member.killProcess()
				time.Sleep(uploadTime)
				member.startProcess()
			}
			return nil
		})
		start := time.Now()
		err := owner.fillBlocks(0, 100, 'r')
		elapsed := time.Since(start)
		isFinished.Store(true)
		s.requireSuccess("commit", errors.Join(err, waitForRestarts()))
		s.requireAtMost("milliseconds of the commit", elapsed.Milliseconds(), (uploadTime * 3 / 2).Milliseconds())
	})
}
