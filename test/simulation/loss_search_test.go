package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// requireBlockedFirstOpen requires that an open of name, which may create it, waits for the search of all nodes.
func (s *scenario) requireBlockedFirstOpen(name string) {
	databases := s.startOperator()
	defer databases.Close()
	_, err := databases.volumes.Open(s.ctx, name, quorum.OpenOptions{Creates: true})
	s.requireError("open", err, quorum.ErrUnavailable)
	s.requireEqual("the error names the search", strings.Contains(err.Error(), "search all nodes"), true)
}

// stopHoldersOfLostCommits leaves the only traces of the lost commits on A and B, which are down.
func (s *scenario) stopHoldersOfLostCommits() {
	s.createStripes()
	s.blockRepair()
	s.loseLastCommits()
	s.waitForDamage()
	s.applyToMembers("AB", (*nodeHost).killProcess)
	time.Sleep(10 * time.Second)
}

func TestFirstOpenAfterALossWaitsForDrainingNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stopHoldersOfLostCommits()
		s.applyToMembers("AB", func(host *nodeHost) { s.requireMonitorCommand("drain", &wire.DrainNode{Node: host.id}) })
		time.Sleep(time.Minute)
		s.requireEqual("a group still needs the search", s.monitors.getMap().Groups[0].NeedsFullSearch(), true)
		s.requireBlockedFirstOpen(s.model.name)
	})
}

func TestFirstOpenWaitsAfterEarlierReleaseHasCopiedTheMap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stopHoldersOfLostCommits()
		s.monitors.killProcesses()
		stored := s.monitors.getMap()
		editor := placement.NewEditor(stored)
		for _, row := range stored.Groups {
			editor.SetGroup(placement.Group{
				Index: row.Index, Members: row.Members, Leaving: row.Leaving, ChangeGeneration: row.ChangeGeneration,
				Replaced: row.Replaced, SourceCount: row.SourceCount, LossCount: row.LossCount, Demotions: row.Demotions,
			})
		}
		s.requireSuccess("store the fields of release 0.2.0", s.monitors.store.SaveMap(s.ctx, stored, editor.GetMap()))
		s.monitors.mapsByVersion.Store(editor.GetMap().Version, editor.GetMap())
		s.monitors.startProcesses()
		time.Sleep(10 * time.Second)
		s.requireBlockedFirstOpen(s.model.name)
	})
}

// The log has a record and no database, as after a killed import, so its next owner continues at the next LSN.
func TestCreationAfterALossWaitsIfItReusesLSNs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		process := s.startOperator()
		_, _, err := process.client.Open(s.ctx, "unfinished", quorum.OpenOptions{Creates: true, DefersCreation: true})
		s.requireSuccess("start a creation", err)
		process.Close()
		time.Sleep(2 * s.Lease)
		s.blockLossSearch()
		s.acceptRestoredDisks(memberLetters, s.copyDisksBeforeOtherCommit())
		time.Sleep(10 * time.Second)
		s.getMember('E').killProcess()
		time.Sleep(10 * time.Second)
		s.requireBlockedFirstOpen("unfinished")
		process = s.startOperator()
		defer process.Close()
		s.requireSuccess("create a name without a log", s.requireOpen(process, "new").Close(s.ctx))
	})
}

// Only E has a record of the name. It is down while a creation searches the other nodes, and then fails before its first record.
func TestCreationBesideAStoppedNodeRecordsNoSearch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		failCreation := func(blockedMembers string) {
			defer s.blockMessages(selectTypes(blockedMembers, &wire.Append{}))()
			process := s.startOperator()
			defer process.Close()
			_, _, err := process.client.Open(s.ctx, "unfinished", quorum.OpenOptions{Creates: true, DefersCreation: true})
			s.requireError("start a creation", err, quorum.ErrUnavailable)
			s.getMember('E').killProcess()
		}
		s.blockLossSearch()
		restoreDisks := s.copyDisks("B")
		failCreation("ABCD")
		s.acceptRestoredDisks("B", restoreDisks)
		time.Sleep(10 * time.Second)
		failCreation(memberLetters)
		s.getMember('E').startProcess()
		time.Sleep(registrationDelay)
		s.getMember('D').killProcess()
		time.Sleep(2 * s.Lease)
		s.requireBlockedFirstOpen("unfinished")
	})
}

// Only A has the lost commits, and its drain ends while it is down. Its version stays above that of the new history.
func TestDrainedNodeBringsNoLostCommitsBack(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		s.createStripes()
		holder, databases := s.getMember('A'), s.startOperator()
		defer databases.Close()
		restoreDisks := s.copyDisks("BCDE")
		s.databases = nil
		owner := s.requireOpen(databases, s.model.name)
		for value := range byte(30) {
			s.requireSuccess("commit after the snapshots", commitBlock(owner, value))
		}
		s.requireSuccess("close", owner.Close(s.ctx))
		time.Sleep(witnessDelay)
		holder.killProcess()
		s.acceptRestoredDisks("BCDE", restoreDisks)
		s.drainMember('A')
		s.requireSuccess("retire A", s.waitUntil(func() error { return checkEqual(s.monitors.getMap().GetNode(holder.id).State, placement.NodeRetired) }))
		owner = s.requireOpen(databases, s.model.name)
		s.requireSuccess("commit after the loss", commitBlock(owner, 'N'))
		s.requireSuccess("close", owner.Close(s.ctx))

		s.requireRefusedStarts(holder)
		s.requireEqual("a monitor refuses to cancel the drain", slices.ContainsFunc(s.monitors.endpoints, func(endpoint transport.Endpoint) bool {
			_, err := transport.Call(s.ctx, s.admin, endpoint, transport.ClassControl, &wire.DrainNode{Node: holder.id, Cancels: true})
			return err != nil && strings.Contains(err.Error(), "may have lost commits")
		}), true)
		later := s.startOperator()
		defer later.Close()
		reader, err := later.volumes.OpenReader(s.ctx, s.model.name)
		s.requireSuccess("open a reader", err)
		s.requireFirstByte(reader, 'N')
		s.requireSuccess("close the reader", reader.Close(s.ctx))
	})
}

// The surviving log has records and no database. The lost commits have filled the shards and emptied them again.
func TestEmptyShardAheadOfAnUnfinishedCreationIsDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.databases = nil
		process := s.startOperator()
		_, _, err := process.client.Open(s.ctx, s.model.name, quorum.OpenOptions{Creates: true, DefersCreation: true})
		s.requireSuccess("start a creation", err)
		process.Close()
		time.Sleep(2 * s.Lease)
		restoreDisks := s.copyDisks("CDE")
		unblockA := s.blockMessages(selector{client: s.getMember('A').name, types: []wire.Message{&wire.ListLocks{}}})
		unblockB := s.blockMessages(selector{client: s.getMember('B').name, types: []wire.Message{&wire.ListLocks{}}})
		unblockLogs := s.blockMessages(selectTypes("AB", &wire.Acquire{}, &wire.Seal{}, &wire.Append{}, &wire.SetCheckpoint{}))
		s.commitInNewProcess("LLLLLLLLLLLLLLLLLLLLLLLLLLLLLL")
		process = s.startOperator()
		s.requireSuccess("delete", process.DeleteDatabase(s.ctx, s.model.name, false))
		process.Close()
		s.acceptRestoredDisks("CDE", func() {
			restoreDisks()
			unblockA()
			unblockB()
			unblockLogs()
		})
		time.Sleep(time.Minute)
		process = s.startOperator()
		defer process.Close()
		damages, err := process.FindDamage(s.ctx)
		s.requireSuccess("check", err)
		s.requireEqual("databases that the check lists", len(damages), 1)
		s.requireEqual("the group needs the search", s.monitors.getMap().Groups[0].NeedsFullSearch(), true)
		_, err = process.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{Creates: true})
		s.requireError("open", err, commitlog.ErrBrokenChain)

		s.requireSuccess("delete after the loss", process.DeleteDatabase(s.ctx, s.model.name, false))
		s.commitInNewProcess("N")
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('N')
	})
}

// The disk of the stopped node might have the last copy of what the damaged database lacks.
func TestNoNodeIsRetiredWhileADatabaseIsDamaged(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.NodeCount = 6 }, func(s *scenario) {
		s.createStripes()
		s.blockRepair()
		s.loseLastCommits()
		s.waitForDamage()
		stopped := s.getMember('E')
		stopped.killProcess()
		s.drainMember('E')
		time.Sleep(time.Minute)
		s.requireEqual("state of E", s.monitors.getMap().GetNode(stopped.id).State, placement.NodeDraining)
		s.requireEqual("refused starts", s.countRefusedStarts(stopped), 0)
		s.requireDamageUntilDelete(false)
		s.databases = nil
	})
}
