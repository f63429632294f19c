package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Three nodes answer and have no load, but store no record. No log may move to a group that has all three.
func TestRegressionLogsAvoidGroupThatCannotCommit(t *testing.T) {
	const processCount = 12
	for name, disableNodes := range map[string]func(*scenario, []*nodeHost){"empty disks": (*scenario).wipeDisks, "full disks": (*scenario).fillCommitLogs} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useManyGroups, func(s *scenario) {
				disabled := s.nodes[:placement.ReplicaCount]
				disableNodes(s, disabled)
				for range processCount {
					sessions := s.openDatabasesWithOneMember(2, disabled)
					s.commitPeriodically(sessions, 50*time.Millisecond, 2*time.Second)
					s.requireSharedGroup(sessions)
					sessions[0].client.killProcess()
				}
			})
		})
	}
}

// wipeDisks restarts hosts together, on empty disks.
func (s *scenario) wipeDisks(hosts []*nodeHost) {
	for _, host := range hosts {
		host.replaceDisk(nil)
	}
	for _, host := range hosts {
		host.startProcess()
	}
	time.Sleep(s.Lease)
}

// fillCommitLogs leaves hosts without space for a record.
func (s *scenario) fillCommitLogs(hosts []*nodeHost) {
	defer s.blockDataCheckpoints("")()
	for _, host := range hosts {
		host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 1) })
	}
	for _, host := range hosts {
		s.requireSuccess("fill "+host.name, s.waitUntil(func() error {
			shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](s.commitUntilError(host))
			return checkEqual(isShortfall && slices.ContainsFunc(shortfall.Failures, func(failure fanout.Response) bool {
				return failure.Node == host.id && errors.Is(failure.Err, wire.StatusDiskFull)
			}), true)
		}))
	}
}

// commitUntilError commits to a new database, with host in each quorum.
func (s *scenario) commitUntilError(host *nodeHost) (err error) {
	owner := s.openDatabasesWithOneMember(1, []*nodeHost{host})[0]
	defer owner.client.killProcess()
	members := placement.ListNodes(s.monitors.getMap().Groups[owner.volume.GetStatus().LogGroup].Members)
	blockedNodes := slices.DeleteFunc(slices.Sorted(slices.Values(members)), func(node placement.NodeID) bool { return node == host.id })[:2]
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Client == owner.client.name && slices.Contains(blockedNodes, s.findNode(message.Server).id) {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	for value := byte(1); err == nil; value++ {
		err = owner.fillBlocks(1, 1, value)
	}
	return err
}

// openDatabasesWithOneMember opens count databases in a new process. The home group of each includes exactly one of hosts.
func (s *scenario) openDatabasesWithOneMember(count int, hosts []*nodeHost) (sessions []*session) {
	owner := s.startLimitedClient(memberLetters)
	for index := 0; len(sessions) < count; index++ {
		name := fmt.Sprintf("%s-db-%d", owner.name, index)
		members := placement.ListNodes(s.monitors.getMap().Groups[s.Layout.GetLockGroup(name)].Members)
		if len(slices.DeleteFunc(members, func(node placement.NodeID) bool { return !slices.Contains(hosts, s.getNode(node)) })) == 1 {
			sessions = append(sessions, owner.requireSession(s.addDatabase(name)))
		}
	}
	return sessions
}
