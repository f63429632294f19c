package simulation

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// commitTogether starts one commit on each session at the same instant, and returns their errors and durations.
func commitTogether(sessions []*session) (errs []error, durations []time.Duration) {
	errs, durations = make([]error, len(sessions)), make([]time.Duration, len(sessions))
	start := time.Now()
	var commits sync.WaitGroup
	for index, owner := range sessions {
		commits.Go(func() {
			errs[index] = owner.beginTransaction().commitWrites(nil)
			durations[index] = time.Since(start)
		})
	}
	commits.Wait()
	return errs, durations
}

// commitPeriodically calls commitTogether once per interval, for duration.
func (s *scenario) commitPeriodically(sessions []*session, interval, duration time.Duration) (maxLatency time.Duration) {
	ticks := time.Tick(interval)
	for end := time.Now().Add(duration); (<-ticks).Before(end); {
		errs, durations := commitTogether(sessions)
		s.checkSuccess("commit", errors.Join(errs...))
		maxLatency = max(maxLatency, slices.Max(durations))
	}
	return maxLatency
}

func useManyGroups(changed *settings) {
	useLongLease(changed)
	changed.NodeCount, changed.Layout.GroupCount, changed.DiskAuditPeriod = maxNodeCount, 32, 1000
}

// requireSharedGroup returns the one group in which the logs of all sessions continue.
func (s *scenario) requireSharedGroup(sessions []*session) *placement.Group {
	index := sessions[0].volume.GetStatus().LogGroup
	for _, owner := range sessions {
		s.requireEqual("log group of "+owner.model.name, owner.volume.GetStatus().LogGroup, index)
	}
	return s.monitors.getMap().Groups[index]
}

func (s *scenario) openBusyDatabases(count int) []*session {
	sessions := s.openDatabases(count)
	s.commitPeriodically(sessions, 50*time.Millisecond, 2*time.Second)
	return sessions
}

func TestBusyDatabasesShareFrames(t *testing.T) {
	const databaseCount = 40
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		sessions := s.openBusyDatabases(databaseCount)
		s.requireSharedGroup(sessions)
		_, messageCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.Append{}))
		errs, _ := commitTogether(sessions)
		s.requireSuccess("commit", errors.Join(errs...))
		s.requireAtMost("messages of 40 commits", messageCount.Load(), 5*placement.ReplicaCount)
	})
}

// One database of a frame is fenced in the shared group, and cannot learn why.
func TestRefusedRecordDelaysNoOther(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		s.clientOptions.BusyRecordCount = 1
		sessions := s.openBusyDatabases(12)
		group := s.requireSharedGroup(sessions)
		sessions = slices.DeleteFunc(sessions, func(owner *session) bool { return s.Layout.GetLockGroup(owner.model.name) == group.Index })
		name := sessions[1].model.name
		s.blockMessages(selector{client: sessions[1].client.name, types: []wire.Message{&wire.Probe{}}})
		s.queryMembers(name, s.Layout.GetLogGroup(name, group.Index), func(route wire.Route, node placement.NodeID) wire.Message {
			route.Reading = wire.NodeTime{BootID: s.getNode(node).getReport().BootID, Time: s.getNode(node).getProcess().clock.readTime()}
			return &wire.Seal{Route: route, Epoch: 10}
		})
		waitForFirst := startOperation(func() error { return sessions[0].beginTransaction().commitWrites(nil) })
		time.Sleep(time.Microsecond)
		errs, durations := commitTogether(sessions[1:])
		s.requireError("commit of the fenced database", errs[0], quorum.ErrUnknownOutcome)
		s.requireSuccess("the other commits", errors.Join(append(errs[1:], waitForFirst())...))
		s.requireAtMost("microseconds of the other commits", slices.Max(durations[1:]).Microseconds(), 2000)
		s.requireEqual("a shared frame had a refusal", s.counts["refusals in shared frames"] > 0, true)
	})
}

// Half of the databases are idle when a member fails. After the owner's crash, no takeover needs the group that they have left.
func TestLogsLeaveDegradedGroup(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		sessions := s.openBusyDatabases(8)
		degraded := s.requireSharedGroup(sessions)
		sessions = slices.DeleteFunc(sessions, func(owner *session) bool { return s.Layout.GetLockGroup(owner.model.name) == degraded.Index })
		s.getNode(degraded.Members[0].Node).killProcess()
		latency := s.commitPeriodically(sessions[:len(sessions)/2], 50*time.Millisecond, 2*s.Lease)
		s.requireAtMost("milliseconds of the slowest commit", latency.Milliseconds(), 5)
		_, hasFailedMember := s.requireSharedGroup(sessions).FindMember(degraded.Members[0].Node)
		s.requireEqual("the new group has the failed member", hasFailedMember, false)

		sessions[0].client.killProcess()
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if seal, isSeal := message.Request.(*wire.Seal); isSeal && s.Layout.ResolveLogGroup(seal.Name, seal.Group) == degraded.Index {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		s.requireSuccess("take over", s.startContenders(sessions, quorum.OpenOptions{})())
	})
}

// The rates of the processes differ by a factor of four.
func TestProcessesSpreadTheirLoad(t *testing.T) {
	const processCount, warmUpTime, measuredTime = 16, 6 * time.Second, 2 * time.Second
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		var processes sync.WaitGroup
		for index := range processCount {
			sessions := s.openDatabases(2)
			processes.Go(func() {
				s.commitPeriodically(sessions, time.Duration(1+index%4)*4*time.Millisecond, warmUpTime+measuredTime)
			})
		}
		time.Sleep(warmUpTime)
		recordCounts, totalCount := map[string]int64{}, int64(0)
		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if frame, isAppend := message.Request.(*wire.Append); isAppend && message.Reply == nil {
				recordCounts[message.Server] += int64(len(frame.Records))
				totalCount += int64(len(frame.Records))
			}
			return simnet.Deliver
		})
		processes.Wait()
		removeFilter()
		for _, host := range s.nodes {
			percent := 100 * recordCounts[host.name] * maxNodeCount / totalCount
			s.requireAtMost("percent by which the load of "+host.name+" differs from the mean", max(percent-100, 100-percent), 25)
		}
	})
}
