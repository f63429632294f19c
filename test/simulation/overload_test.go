package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The service times are about a thousand times those of a real node, so that few commits overload it.
const (
	requestServiceTime = 100 * time.Microsecond
	recordServiceTime  = 20 * time.Millisecond
	// commitCapacity is the commits per second that one process's three members can store.
	commitCapacity = int64(time.Second / recordServiceTime)
)

func getServiceCost(message *simnet.Message) (stepCount int, stepDuration time.Duration) {
	if message.Reply != nil {
		return countPayloads(message), recordServiceTime
	}
	if frame, isAppend := message.Request.(*wire.Append); isAppend {
		return 1, requestServiceTime + time.Duration(len(frame.Records))*recordServiceTime
	}
	return 1, requestServiceTime
}

// countPayloads returns the number of records that a node has read from its disk for message.
func countPayloads(message *simnet.Message) int {
	if request, isLogRead := message.Request.(*wire.ReadLog); isLogRead && !request.OmitsPayloads && message.Reply != nil {
		if page, isPage := message.Reply.Body.(*wire.LogPage); isPage {
			return len(page.Entries)
		}
	}
	return 0
}

func countRecords(message *simnet.Message) int {
	if frame, isAppend := message.Request.(*wire.Append); isAppend && message.Reply == nil {
		return len(frame.Records)
	}
	return 0
}

// sumMessages returns the running sum of measure over all further messages.
func (s *scenario) sumMessages(measure func(*simnet.Message) int) *atomic.Int64 {
	sum := new(atomic.Int64)
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		sum.Add(int64(measure(message)))
		return simnet.Deliver
	})
	return sum
}

func (s *scenario) visitNodes(visit func(*nodeHost)) {
	for _, host := range s.nodes[:s.NodeCount] {
		visit(host)
	}
}

func limitServiceRate(host *nodeHost) { host.getProcess().SetServiceCost(getServiceCost) }

// useOverloadSettings omits the audits of commits, which would take a share of the service rate.
func useOverloadSettings(changed *settings) {
	useLongLease(changed)
	changed.Layout.GroupCount, changed.DiskAuditPeriod = 4, 1<<40
}

// startLargeClient returns a client whose memtables never fill.
func (s *scenario) startLargeClient(name string) *client {
	return s.startClient(name, volume.ComputeLimits(volume.DefaultMemoryBudget), s.random, func(*client) {})
}

// offeredLoad is a process that commits at a fixed rate if it can.
type offeredLoad struct {
	commitCount, errorCount atomic.Int64
	stopLoad                func()
}

func (s *scenario) offerLoad(databaseCount int, rate int64) *offeredLoad {
	ctx, cancel := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	load, owner := &offeredLoad{stopLoad: func() { cancel(); writers.Wait() }}, s.startLargeClient("application")
	period := time.Duration(databaseCount) * time.Second / time.Duration(rate)
	for index := range databaseCount {
		model := s.addDatabase(fmt.Sprint("db-", index))
		writers.Go(func() {
			time.Sleep(period * time.Duration(index) / time.Duration(databaseCount))
			for ctx.Err() == nil {
				if load.runSession(ctx, owner, model, period) != nil {
					load.errorCount.Add(1)
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	return load
}

func (l *offeredLoad) runSession(ctx context.Context, owner *client, model *database, period time.Duration) error {
	opened, err := owner.openSession(model, quorum.OpenOptions{Creates: true})
	for err == nil && ctx.Err() == nil {
		start := time.Now()
		if err = opened.beginTransaction().commitWrites(nil); err != nil {
			_ = opened.closeSession() // The session has already failed.
			break
		}
		l.commitCount.Add(1)
		_ = clock.Sleep(ctx, period-time.Since(start)) // The loop checks ctx.
	}
	return err
}

// requireGoodput requires at least 90% of rate, and no error, for duration.
func (s *scenario) requireGoodput(load *offeredLoad, rate int64, duration time.Duration) {
	load.commitCount.Store(0)
	load.errorCount.Store(0)
	time.Sleep(duration)
	percent := 100 * load.commitCount.Load() / (rate * int64(duration/time.Second))
	s.t.Logf("goodput is %d%% of %d commits/s", percent, rate)
	s.requireAtMost("missing percent of the goodput", 100-percent, 10)
	s.requireAtMost("errors", load.errorCount.Load(), 0)
}

func TestGoodputReturnsAfterOutage(t *testing.T) {
	const rate, outageDuration, recoveryDuration = commitCapacity * 3 / 4, 15 * time.Second, 15 * time.Second
	for name, runOutage := range map[string]func(*scenario){
		"stall": func(s *scenario) {
			s.visitNodes(func(host *nodeHost) { host.getProcess().Pause() })
			time.Sleep(outageDuration)
			s.visitNodes(func(host *nodeHost) { host.getProcess().Resume() })
		},
		"partition": func(s *scenario) {
			heal, _ := s.addFilter(simnet.Drop, selector{client: "application"})
			time.Sleep(outageDuration)
			heal()
		},
		"restart": func(s *scenario) {
			s.visitNodes((*nodeHost).cutPower)
			time.Sleep(outageDuration)
			s.visitNodes((*nodeHost).startProcess)
			s.visitNodes(limitServiceRate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useOverloadSettings, func(s *scenario) {
				s.visitNodes(limitServiceRate)
				load := s.offerLoad(24, rate)
				defer load.stopLoad()
				time.Sleep(17 * time.Second)
				s.requireGoodput(load, rate, 4*time.Second)
				runOutage(s)
				time.Sleep(recoveryDuration)
				s.requireGoodput(load, rate, 3*time.Second)
			})
		})
	}
}

// A commit takes 1.3 s, which is longer than the client's first timeouts.
func TestOverloadAddsNoCopies(t *testing.T) {
	for _, factor := range []int64{2, 5} {
		runScenarioWith(t, useOverloadSettings, func(s *scenario) {
			s.visitNodes(limitServiceRate)
			load := s.offerLoad(64, factor*commitCapacity)
			defer load.stopLoad()
			time.Sleep(15 * time.Second)
			recordCount := s.sumMessages(countRecords)
			_, acquisitionCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Acquire{}))
			s.requireGoodput(load, commitCapacity, 25*time.Second)
			percent := 100 * recordCount.Load() / placement.ReplicaCount / load.commitCount.Load()
			t.Logf("the copies are %d%% of three for each commit", percent)
			s.requireAtMost("percent of additional copies", percent-100, 5)
			s.requireAtMost("requests for an epoch", acquisitionCount.Load(), 0)
		})
	}
}

// Each open gets one page of payloads.
func TestRepeatedOpensReadEachRecordOnce(t *testing.T) {
	const commitCount = 300
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		owner := s.startLargeClient("owner").requireSession(s.model)
		for range commitCount {
			owner.requireCommit(1, "value")
		}
		owner.client.killProcess()
		payloadCount, successor := s.sumMessages(countPayloads), s.startLargeClient("successor")
		var allowedCount atomic.Int64
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			request, isLogRead := message.Request.(*wire.ReadLog)
			if isLogRead && !request.OmitsPayloads && message.Reply == nil && (message.Client != successor.name || allowedCount.Add(-1) < 0) {
				return simnet.Drop
			}
			return simnet.Deliver
		})
		for _, expected := range []error{quorum.ErrUnavailable, quorum.ErrUnavailable, nil} {
			allowedCount.Store(1)
			_, err := successor.openSession(s.model, quorum.OpenOptions{})
			if expected == nil {
				s.requireSuccess("open with the last page", err)
			} else {
				s.requireError("open without all pages", err, expected)
			}
		}
		s.requireAtMost("payloads", payloadCount.Load(), commitCount)
	})
}

// The contender has given up by the time that the nodes read its requests.
func TestAbandonedRequestTakesNoLease(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		s.visitNodes(limitServiceRate)
		deliverRequests, _ := s.addFilter(simnet.Hold, selectTypes("", &wire.Acquire{}))
		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{Creates: true})
		s.requireError("open without grants", err, quorum.ErrUnavailable)
		time.Sleep(maxMessageAge)
		deliverRequests()
		time.Sleep(time.Second)
		_, err = s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{Creates: true, LockTimeout: new(time.Second)})
		s.requireSuccess("open after the late requests", err)
	})
}

func TestReopenAfterRestartWaitsForNoOwnLease(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.visitNodes((*nodeHost).cutPower)
		s.requireError("close without nodes", owner.closeSession(), quorum.ErrUnavailable)
		// Every open waits for one lease from the nodes' start. An unreleased lock adds one from the end of their catch-ups.
		unblockCatchUps := s.blockMessages(selectTypes("", &wire.ListLocks{}))
		s.visitNodes((*nodeHost).startProcess)
		time.Sleep(s.Lease)
		unblockCatchUps()
		start := time.Now()
		owner.client.requireSession(s.model)
		s.requireAtMost("milliseconds to reopen", time.Since(start).Milliseconds(), (s.Lease / 2).Milliseconds())
	})
}

func TestOpensRetryRarelyWhileLogGroupCatchesUp(t *testing.T) {
	const databaseCount, secondCount = 64, 4
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		s.clientOptions.ChooseLogGroup = func(name string, _ placement.GroupIndex) placement.GroupIndex { return s.Layout.GetLockGroup(name) ^ 1 }
		sessions := s.openDatabases(databaseCount)
		sessions[0].client.killProcess()
		time.Sleep(s.Lease + time.Second)
		s.visitNodes(func(host *nodeHost) { host.replaceReplies(&wire.Seal{}, &wire.Reply{Status: wire.StatusNotReady}) })
		wait := s.startContenders(sessions, quorum.OpenOptions{})
		time.Sleep(2 * time.Second)
		_, requestCount := s.addFilter(simnet.Deliver, selector{client: "client-2"})
		time.Sleep(secondCount * time.Second)
		s.requireAtMost("requests per second and database", requestCount.Load()/secondCount/databaseCount, 10)
		s.visitNodes(func(host *nodeHost) { host.getProcess().Serve(host.node) })
		s.requireSuccess("open", wait())
	})
}

// With four copies at a time, the round trips alone would take 3 s.
func TestUnavailableGroupCopiesManyDatabasesAtOnce(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.openDatabases(100)[0].client.killProcess()
		s.visitNodes((*nodeHost).cutPower)
		s.network.SetConditions(simnet.Conditions{MaxDelay: 100 * time.Millisecond})
		s.visitNodes((*nodeHost).startProcess)
		time.Sleep(2500 * time.Millisecond)
		voters := slices.DeleteFunc([]rune(memberLetters), func(letter rune) bool { return !s.isVoter(letter) })
		s.requireEqual("the voters "+string(voters)+" are a majority", len(voters) >= placement.ReplicaCount, true)
	})
}
