package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// storeLegacyLoss records a loss in every group, as release 0.2.1 does.
func (s *scenario) storeLegacyLoss(isSearched bool, retiredNodes ...placement.NodeID) {
	s.monitors.killProcesses()
	stored := s.monitors.getMap()
	editor := placement.NewEditor(stored)
	for _, row := range stored.Groups {
		group := *row
		group.LossCount, group.IsLossRanked, group.IsLossSearched = 1, true, isSearched
		editor.SetGroup(group)
	}
	for _, id := range retiredNodes {
		row := *stored.GetNode(id)
		row.State, row.IsUp = placement.NodeRetired, false
		editor.SetNode(row)
	}
	s.requireSuccess("store the loss", s.monitors.store.SaveMap(s.ctx, stored, editor.GetMap()))
	s.monitors.mapsByVersion.Store(editor.GetMap().Version, editor.GetMap())
	s.monitors.startProcesses()
	time.Sleep(registrationDelay)
}

// E may have the only trace of commits that the log has lost.
func TestRuleUnsearchedLossOfEarlierReleaseWaitsForEveryNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		stopped := s.getMember('E')
		stopped.cutPower()
		s.storeLegacyLoss(false)
		s.requireOpenResult(s.model.name, quorum.ErrUnavailable)
		s.requireLastingHealth(status.Unavailable)
		s.requireEqual("E blocks first opens", s.requireStatus().GetNode(stopped.id).BlocksFirstOpens, true)
		s.requireEqual("refused starts", s.countRefusedStarts(stopped), 0)
		s.waitForHealth(status.Healthy)
		stopped.cutPower()
		s.requireOpenResult(s.model.name, nil)
	})
}

func TestAbandonEndsTheWaitAfterALossOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		s.getMember('E').cutPower()
		s.storeLegacyLoss(false)
		s.requireRecovery(s.createAbandonRequest("E"))
		s.requireOpenResult(s.model.name, nil)
		s.requireRefusedStarts(s.getMember('E'))
	})
}

func TestSearchedLossOfEarlierReleaseNeedsNoStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.databases = nil
		s.commitInNewProcess("x")
		s.getMember('E').cutPower()
		s.storeLegacyLoss(true)
		s.requireOpenResult(s.model.name, nil)
	})
}

// The logs have moved, and grow during the survey. Their required LSNs must not make them look damaged.
func TestMigrationDisturbsNoBusyDatabase(t *testing.T) {
	runScenarioWith(t, useManyGroups, func(s *scenario) {
		unblock := s.blockMessages(selectTypes("", &wire.SurveyDisk{}))
		s.storeLegacyLoss(true)
		sessions := s.openBusyDatabases(20)
		time.AfterFunc(time.Second, unblock)
		s.commitPeriodically(sessions, 20*time.Millisecond, 4*time.Second)
		s.requireEqual("the migration is pending", s.monitors.getMap().HasLegacyLoss(), false)
		s.requireEqual("damaged databases", s.requireStatus().DamagedDatabaseCount, 0)
	})
}

// Release 0.2.1 has started A without its volume, which may have the only copy of what a damaged database lacks.
func TestMigrationGivesUpNoAwaitedDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireHealth()
		s.getMember('A').changeDisk(func(disk *memdisk.FileSystem) { s.requireSuccess("mark the disk", disk.CreateDirectory("replacement")) })
		s.storeLegacyLoss(false)
		time.Sleep(time.Minute)
		s.requireEqual("unsearched groups", s.requireStatus().Groups.Unsearched, 1)
		s.requireRecovery(s.createAbandonRequest("A"))
		s.requireEqual("unsearched groups after the command", s.requireStatus().Groups.Unsearched, 0)
	})
}

func TestMigrationGivesUpADrainedNodeOnlyAfterASearch(t *testing.T) {
	for _, isSearched := range []bool{false, true} {
		runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
			s.requireHealth()
			s.drainMember('E')
			s.waitForHealth(status.Healthy)
			s.getMember('E').cutPower()
			s.storeLegacyLoss(isSearched)
			time.Sleep(time.Minute)
			s.requireEqual("the migration is pending", s.monitors.getMap().HasLegacyLoss(), !isSearched)
			s.requireEqual("the disk is refused", s.countRefusedStarts(s.getMember('E')) > 0, isSearched)
		})
	}
}

func TestRetiredNodeOfEarlierReleaseStaysOut(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		retired := s.getMember('E')
		s.requireHealth()
		s.drainMember('E')
		s.waitForHealth(status.Healthy)
		retired.cutPower()
		unblock := s.blockMessages(selectTypes("", &wire.SurveyDisk{}))
		s.storeLegacyLoss(false, retired.id)
		s.requireRefusedStarts(retired)
		unblock()
		s.waitForHealth(status.Healthy)
		s.requireRefusedStarts(retired)
	})
}

// The opener has a map from before the search, and so do the members that grant its lease.
func TestOpenWaitsForTheSearchOfAnEarlierLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		unblock := s.blockMessages(selectTypes("", &wire.SurveyDisk{}))
		s.storeLegacyLoss(false)
		time.Sleep(2 * s.Lease)
		process := s.startOperator()
		defer process.Close()
		waitForOpen := startOperation(func() error {
			owner, err := process.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{})
			if err == nil {
				err = owner.Close(s.ctx)
			}
			return err
		})
		time.Sleep(time.Second)
		unblock()
		s.requireSuccess("open", waitForOpen())
	})
}
