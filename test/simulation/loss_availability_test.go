package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// openBesideStoppedNode stops a member, and then reads and opens the database of commitAsNewOwner.
func (s *scenario) openBesideStoppedNode() error {
	s.getMember('E').killProcess()
	time.Sleep(10 * time.Second)
	process := s.startOperator()
	defer process.Close()
	reader, err := process.volumes.OpenReader(s.ctx, survivorDatabaseName)
	s.requireSuccess("open a reader", err)
	_, err = reader.BeginRead(s.ctx)
	if s.requireSuccess("close the reader", reader.Close(s.ctx)); err != nil {
		return err
	}
	owner, err := process.volumes.Open(s.ctx, survivorDatabaseName, quorum.OpenOptions{})
	if err != nil {
		return err
	}
	return owner.Close(s.ctx)
}

func TestLossOfEarlierReleaseNeedsNoStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "a")
		process.Close()
		s.monitors.killProcesses()
		stored := s.monitors.getMap()
		editor := placement.NewEditor(stored)
		for _, row := range stored.Groups {
			group := *row
			group.LossCount = 1
			editor.SetGroup(group)
		}
		s.requireSuccess("store the loss as release 0.2.0 does", s.monitors.store.SaveMap(s.ctx, stored, editor.GetMap()))
		s.monitors.mapsByVersion.Store(editor.GetMap().Version, editor.GetMap())
		s.monitors.startProcesses()
		s.requireHealth()
		s.requireSuccess("open", s.openBesideStoppedNode())
	})
}

// No command asks for an audit.
func TestRegressionFirstOpenAfterASearchedLossNeedsNoStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "a")
		process.Close()
		s.acceptRestoredDisks(memberLetters, s.copyDisksBeforeOtherCommit())
		time.Sleep(10 * time.Second)
		s.requireSuccess("open", s.openBesideStoppedNode())
	})
}

// The model's database has the same home group, and has lost commits.
func TestKnownBugFirstOpenBesideLostCommitsNeedsStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "a")
		process.Close()
		s.createStripes()
		s.loseLastCommits()
		s.waitForDamage()
		knownbug.ExpectFailure(t, "the first open of an intact database beside a damaged one needs a stopped node", s.openBesideStoppedNode())
	})
}

// blockLossSearch keeps the monitors from listing the shards of member E.
func (s *scenario) blockLossSearch() (unblock func()) {
	return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if _, isList := message.Request.(*wire.ListShards); isList && strings.HasPrefix(message.Client, "monitor") && message.Server == s.getMember('E').name {
			return simnet.Reset
		}
		return simnet.Deliver
	})
}

func TestStatusShowsThatFirstOpensNeedAStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "a")
		process.Close()
		unblock := s.blockLossSearch()
		s.acceptRestoredDisks(memberLetters, s.copyDisksBeforeOtherCommit())
		s.waitForHealth(status.Degraded)
		s.requireLastingHealth(status.Degraded)
		s.requireError("open", s.openBesideStoppedNode(), quorum.ErrUnavailable)
		unblock()
		s.requireLastingHealth(status.Unavailable)
		current := s.requireStatus()
		s.requireEqual("groups with blocked first opens", current.Groups.FirstOpenBlocked, current.Groups.Total)
		s.requireEqual("E blocks first opens", current.GetNode(s.getMember('E').id).BlocksFirstOpens, true)

		s.getMember('E').startProcess()
		s.waitForHealth(status.Healthy)
		s.requireSuccess("open after the search", s.openBesideStoppedNode())
	})
}

// abandonDisks restarts members on empty disks, and then accepts the loss.
func (s *scenario) abandonDisks(members string) {
	request := &wire.AbandonDisks{IsForced: true}
	var hosts []*nodeHost
	s.applyToMembers(members, func(host *nodeHost) { hosts, request.Nodes = append(hosts, host), append(request.Nodes, host.id) })
	s.wipeDisks(hosts)
	time.Sleep(registrationDelay)
	s.requireMonitorCommand("abandon the disks", request)
}

// An owner with an older map could otherwise write lost commits to an unaffected group, after the monitors' search.
func TestLossRaisesEveryGeneration(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		version := s.monitors.getMap().Version
		s.abandonDisks("ABC")
		current := s.monitors.getMap()
		isUnaffected := func(group *placement.Group) bool { return group.LossCount == 0 }
		s.requireEqual("a group has had no loss", slices.ContainsFunc(current.Groups, isUnaffected), true)
		for _, group := range current.Groups {
			s.requireEqual(fmt.Sprint("generation of group ", group.Index), group.Generation > version && group.Generation == current.Groups[0].Generation, true)
		}
	})
}

// The logs have moved, and grow during the search.
func TestLossSearchEndsBesideBusyDatabases(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		unblock := s.blockLossSearch()
		s.abandonDisks("ABC")
		time.Sleep(2 * s.Lease)
		sessions := s.openBusyDatabases(20)
		s.requireEqual("a group needs the search", s.requireStatus().Groups.Unsearched > 0, true)
		unblock()
		s.commitPeriodically(sessions, 20*time.Millisecond, 6*time.Second)
		s.requireEqual("a group still needs the search", slices.ContainsFunc(s.monitors.getMap().Groups, (*placement.Group).NeedsFullSearch), false)
	})
}

// copyDisksBeforeOtherCommit returns a restore that loses only the creation of another database.
func (s *scenario) copyDisksBeforeOtherCommit() (restoreDisks func()) {
	restoreDisks = s.copyDisks(memberLetters)
	process := s.startOperator()
	defer process.Close()
	s.requireSuccess("close", s.requireOpen(process, "other").Close(s.ctx))
	return restoreDisks
}

// A stopped node may have the only trace of commits that the abandoned disks have lost.
func TestFirstOpenAfterAnAbandonWaitsForStoppedNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "")
		process.Close()
		s.requireHealth()
		s.blockLossSearch()
		s.abandonDisks("BCD")
		s.waitForHealth(status.Degraded)
		time.Sleep(10 * time.Second)
		s.requireError("open", s.openBesideStoppedNode(), quorum.ErrUnavailable)
	})
}
