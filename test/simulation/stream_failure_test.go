package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// openStream returns three members of the group of a new process's stream, and the databases whose home groups have a majority without them.
func (s *scenario) openStream() (members []*nodeHost, sessions []*session) {
	// The memtables must outlast the failed checkpoints of shards that have lost two replicas.
	owner := s.startClient("owner", volume.ComputeLimits(volume.DefaultMemoryBudget), s.random, func(*client) {})
	for index := range 12 {
		sessions = append(sessions, owner.requireSession(s.addDatabase(fmt.Sprint("db-", index))))
	}
	s.commitPeriodically(sessions, 50*time.Millisecond, 2*time.Second)
	for _, member := range s.requireSharedGroup(sessions).Members[:placement.ReplicaCount] {
		members = append(members, s.getNode(member.Node))
	}
	return members, slices.DeleteFunc(sessions, func(owner *session) bool {
		home := placement.ListNodes(s.monitors.getMap().Groups[s.Layout.GetLockGroup(owner.model.name)].Members)
		return !slices.ContainsFunc(members, func(host *nodeHost) bool { return !slices.Contains(home, host.id) })
	})
}

// Two members die and a third becomes slow at the same instant, so each record in the group needs the slow one.
func TestStreamLeavesSlowMemberWithoutStandbys(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		members, sessions := s.openStream()
		members[0].killProcess()
		members[1].killProcess()
		members[2].changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(50 * time.Millisecond) })
		latency := s.commitPeriodically(sessions, 10*time.Millisecond, 750*time.Millisecond)
		s.requireEqual("a commit has waited for the slow member", latency >= 50*time.Millisecond, true)
		latency = s.commitPeriodically(sessions, 10*time.Millisecond, 500*time.Millisecond)
		s.requireAtMost("milliseconds of the slowest later commit", latency.Milliseconds(), 5)
		members[2].changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(0) })
	})
}

// A move is a record in the old group, so a log cannot leave a group without a majority.
func TestStreamWaitsForMajorityOfItsGroup(t *testing.T) {
	const outageDuration = 3 * time.Second
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		members, sessions := s.openStream()
		removeFilter := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if message.Client == sessions[0].client.name && slices.Contains(members, s.findNode(message.Server)) {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		time.AfterFunc(outageDuration, removeFilter)
		errs, durations := commitTogether(sessions)
		s.requireSuccess("commit", errors.Join(errs...))
		s.requireEqual("a commit has returned during the outage", slices.Min(durations) < outageDuration, false)
		s.requireAtMost("milliseconds from the end of the outage", (slices.Max(durations) - outageDuration).Milliseconds(), 500)
	})
}
