package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// openBesideStoppedNode stops a member of a healthy cluster, and then reads and opens the database of commitAsNewOwner.
func (s *scenario) openBesideStoppedNode() error {
	s.requireHealth()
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
		s.requireSuccess("open", s.openBesideStoppedNode())
	})
}

func TestKnownBugFirstOpenAfterALossNeedsStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		s.commitAsNewOwner(process, "a")
		process.Close()
		s.acceptRestoredDisks(memberLetters, s.copyDisksBeforeOtherCommit())
		knownbug.ExpectFailure(t, "the first open after a loss needs a stopped node", s.openBesideStoppedNode())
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
		request := &wire.AbandonDisks{IsForced: true}
		var hosts []*nodeHost
		s.applyToMembers("BCD", func(host *nodeHost) { hosts, request.Nodes = append(hosts, host), append(request.Nodes, host.id) })
		s.wipeDisks(hosts)
		time.Sleep(registrationDelay)
		s.requireMonitorCommand("abandon the disks", request)
		s.requireError("open", s.openBesideStoppedNode(), quorum.ErrUnavailable)
	})
}
