package simulation

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	// secretByte fills the databases whose erasure a test checks.
	secretByte = 0xa7
	// purgeTime is enough for a purge and an erasure with useFastPurges.
	purgeTime = 10 * time.Second
)

func useFastPurges(changed *settings) {
	changed.AntiEntropyInterval, changed.RepairInterval = 500*time.Millisecond, 500*time.Millisecond
}

func runPurgeScenario(t *testing.T, run func(*scenario)) { runScenarioWith(t, useFastPurges, run) }

// createSecrets creates a database whose LSNs exceed its epochs, with a copy of secretByte in each kind of log.
func (s *scenario) createSecrets() {
	owner := s.openOn(memberLetters)
	s.requireSuccess("commit chunks", owner.fillBlocks(0, chunkedBlockCount, secretByte))
	for block := range 10 {
		s.requireSuccess("commit a record", owner.fillBlocks(chunkedBlockCount+block, 1, secretByte))
	}
	s.requireSuccess("close", owner.closeSession())
}

func (s *scenario) deleteOn(members string) {
	deleter := s.openOn(members)
	s.requireSuccess("delete", deleter.deleteDatabase())
	s.requireSuccess("close", deleter.closeSession())
}

// countObjects returns the number of lock objects, logs and shards of the scenario's database on the running nodes.
func (s *scenario) countObjects() (count int) {
	database := wire.HashName(s.model.name)
	for _, host := range s.nodes {
		inventory, err := transport.Fetch[*wire.Inventory](s.ctx, s.inventoryAuditor, host.getEndpoint(), transport.ClassBulk, &wire.GetInventory{ListsCopies: true})
		if err != nil {
			continue
		}
		for _, group := range inventory.Groups {
			counts := map[wire.NameHash]int{}
			for _, log := range group.Logs {
				counts[log.Database]++
			}
			for _, shard := range group.Shards {
				counts[shard.Database]++
			}
			count += counts[database]
		}
	}
	return count
}

func (s *scenario) waitForPurge() {
	s.requireSuccess("objects of the deleted database", s.waitUntil(func() error { return checkEqual(s.countObjects(), 0) }))
}

// raiseFloors purges another database, which has twice the LSNs of createSecrets.
func (s *scenario) raiseFloors() {
	original := s.model
	s.model = s.addDatabase("deleted")
	s.createSecrets()
	s.createSecrets()
	s.deleteOn(memberLetters)
	s.waitForPurge()
	s.model = original
}

// purgeOnlyOnABC creates a database, calls deleteDatabase, and leaves the tombstone on D and E.
func (s *scenario) purgeOnlyOnABC(deleteDatabase func()) {
	s.createSecrets()
	s.raiseFloors()
	s.blockPurges("DE")
	deleteDatabase()
	time.Sleep(purgeTime)
	s.requireEqual("checkpoints on A and D differ", s.readLog('A').Checkpoint.LSN < s.readLog('D').Checkpoint.LSN, true)
	s.blockPurges("ABC")
}

func (s *scenario) findSecrets() (paths []string) {
	for _, host := range s.nodes {
		host.changeDisk(func(fileSystem *memdisk.FileSystem) {
			for _, path := range fileSystem.FindFiles(bytes.Repeat([]byte{secretByte}, 16)) {
				paths = append(paths, host.name+"/"+path)
			}
		})
	}
	return paths
}

func (s *scenario) checkErasure() error { return checkEqual(fmt.Sprint(s.findSecrets()), "[]") }

// blockPurges keeps the members from starting a purge. They still answer the others.
func (s *scenario) blockPurges(members string) {
	s.applyToMembers(members, func(host *nodeHost) {
		s.blockMessages(selector{client: host.name, types: []wire.Message{&wire.ListLocks{}}})
	})
}

// recreateOn creates the database again, with blockCount blocks in its stripes.
func (s *scenario) recreateOn(members string, blockCount int) *session {
	creator := s.openOn(members)
	s.requireSuccess("fill the new database", creator.fillBlocks(0, blockCount, 'n'))
	s.requireSuccess("close", creator.closeSession())
	return creator
}

func TestPurgeLeavesNoObjectAndKeepsHealth(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenarioWith(t, func(changed *settings) { changed.NodeCount, changed.AntiEntropyInterval = nodeCount, 5*time.Second }, func(s *scenario) {
				s.createSecrets()
				s.deleteOn(memberLetters)
				s.requireLastingHealth(status.Healthy)
				s.requireEqual("objects of the deleted database", s.countObjects(), 0)
				s.cutPower(s.nodes[:nodeCount])()
				s.requireHealth()
				s.requireFailedOpen(memberLetters, quorum.ErrNotFound)
				s.requireEqual("objects after a restart and a failed open", s.countObjects(), 0)
				s.verifyOn(memberLetters, s.recreateOn(memberLetters, 8))
			})
		})
	}
}

// E votes throughout, but misses the deletion.
func TestRulePurgeNeedsTombstoneOnEveryMember(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.createSecrets()
		s.raiseFloors()
		s.blockPurges("E")
		unblockLists := s.blockMessages(selectTypes("E", &wire.ListLocks{}))
		s.deleteOn("ABCD")
		time.Sleep(purgeTime)
		unblockLists()
		time.Sleep(purgeTime)
		s.requireFailedOpen("CDE", quorum.ErrNotFound)
	})
}

// The owner's clock stands still while its database is deleted and purged.
func TestRulePurgeKeepsOwnerFenced(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		fenced := s.openFrozenOwner()
		s.deleteOn(memberLetters)
		s.waitForPurge()
		s.requireError("commit of the earlier owner", fenced.fillBlocks(0, 1, 'f'), quorum.ErrFailed)
		s.requireFailedOpen(memberLetters, quorum.ErrNotFound)
		s.waitForPurge()
	})
}

func TestRuleOldDiskRevivesNoPurgedDatabase(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.createSecrets()
		restoreDisk := s.copyDisks("A")
		s.deleteOn(memberLetters)
		s.waitForPurge()
		restoreDisk()
		_, copyCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.ReadChanges{}))
		time.Sleep(4 * time.Minute)
		s.getMember('A').startProcess()
		s.requireSuccess("catch up", s.waitUntil(func() error { return checkEqual(s.isVoter('A'), true) }))
		s.requireFailedOpen("ABC", quorum.ErrNotFound)
		time.Sleep(purgeTime)
		s.waitForPurge()
		s.requireSuccess("files with deleted bytes", s.waitUntil(s.checkErasure))
		s.requireEqual("requests for the deleted blocks", copyCount.Load(), int64(0))
	})
}

// No monitor or witness has seen the later position of A's disk, so A answers from it as a source until it has caught up.
func TestRuleOldSourceRevivesNoPurgedDatabase(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.createSecrets()
		time.Sleep(witnessDelay)
		s.monitors.killProcesses()
		unblockHeartbeats := s.blockHeartbeats('A')
		restoreDisk := s.copyDisks("A")
		s.deleteOn(memberLetters)
		s.waitForPurge()
		s.getMember('A').cutPower()
		restoreDisk()
		unblockHeartbeats()
		s.blockPurges("A")
		s.getMember('B').killProcess()
		s.blockMessages(selector{client: s.getMember('B').name, members: "E", types: []wire.Message{&wire.ListLocks{}}})
		s.monitors.startProcesses()
		s.applyToMembers("AB", (*nodeHost).startProcess)
		s.requireSuccess("catch up from A, C and D", s.waitUntil(func() error { return checkEqual(s.isVoter('B'), true) }))
		time.Sleep(purgeTime)
		s.requireFailedOpen("BCD", quorum.ErrNotFound)
	})
}

// Every member loses its disk after the purge. A then returns with the shards of the deleted database, and serves the new one.
func TestRuleNewDatabaseOutranksOldDisk(t *testing.T) {
	for _, blockCount := range []int{2, 8} {
		t.Run(fmt.Sprint(blockCount, " blocks"), func(t *testing.T) {
			runPurgeScenario(t, func(s *scenario) {
				s.createSecrets()
				restoreDisk := s.copyDisks("A")
				s.deleteOn(memberLetters)
				s.waitForPurge()
				for _, letter := range memberLetters {
					s.restartOnDisk(letter, nil)
					s.requireHealth()
				}
				restoreDisk()
				creator := s.recreateOn("BCDE", blockCount)
				s.getMember('A').startProcess()
				time.Sleep(purgeTime)
				s.blockMessages(selectTypes("BC", &wire.ReadBlocks{}))
				s.verifyOn("ABC", creator)
				s.requireSuccess("files with deleted bytes", s.waitUntil(s.checkErasure))
			})
		})
	}
}

// Only D and E still have the tombstone. A creator that crashes finds it or not, and the next owner does the opposite.
func TestRulePartialPurgeAllowsCreation(t *testing.T) {
	for creatorMembers, successorMembers := range map[string]string{"ABD": "ABC", "ABC": "CDE"} {
		t.Run(creatorMembers, func(t *testing.T) {
			runPurgeScenario(t, func(s *scenario) {
				s.purgeOnlyOnABC(func() { s.deleteOn(memberLetters) })
				s.failSkip(creatorMembers, "")
				s.verifyOn(creatorMembers, s.commitAndCrash(successorMembers))
			})
		})
	}
}

// An owner is cut off after its deletion, and then reaches one member that still has the tombstone.
func TestRuleOwnerBuildsOnNoPurgedTombstone(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		var owner *session
		var reconnect func()
		s.purgeOnlyOnABC(func() {
			owner = s.openOn(memberLetters)
			s.requireSuccess("delete", owner.deleteDatabase())
			reconnect = s.blockMessages(selector{client: owner.client.name})
		})
		s.blockMessages(selector{client: owner.client.name, members: "CE"})
		reconnect()
		time.Sleep(purgeTime)
		s.requireError("lease of the deleter", owner.checkLease(), quorum.ErrFailed)
	})
}

// failSkip kills a creator whose checkpoint that skips LSNs has reached only receivers.
func (s *scenario) failSkip(members, receivers string) {
	creator, isReceiver := s.startLimitedClient(members), map[string]bool{}
	s.applyToMembers(receivers, func(host *nodeHost) { isReceiver[host.name] = true })
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		request, isCheckpoint := message.Request.(*wire.SetCheckpoint)
		if isCheckpoint && request.Checkpoint.Checksum == 0 && message.Client == creator.name && !isReceiver[message.Server] {
			time.AfterFunc(100*time.Millisecond, creator.killProcess)
			return simnet.Drop
		}
		return simnet.Deliver
	})
	_, err := creator.openSession(s.model, quorum.OpenOptions{Creates: true})
	s.requireEqual("the creation has failed", err != nil, true)
}

// E has the barrier of one failed creation, and A the much higher checkpoint of another.
func TestRuleInterruptedSkipTrimsNoCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockPurges(memberLetters)
		first := s.startLimitedClient("CDE")
		s.blockMessages(selector{client: first.name, members: "CD", types: []wire.Message{&wire.Append{}}})
		time.AfterFunc(time.Second, first.killProcess)
		_, err := first.openSession(s.model, quorum.OpenOptions{Creates: true})
		s.requireEqual("the creation has failed", err != nil, true)
		route := wire.Route{Name: s.model.name, Generation: s.monitors.getMap().Groups[0].Generation, Joined: placement.InitialVersion}
		s.requireSuccess("raise the epoch", s.callMember('A', &wire.Acquire{Route: route, Epoch: 100, Owner: wire.Owner{Token: 1}}))
		s.failSkip("ABC", "A")

		owner := s.openOn("CDE")
		owner.requireCommit(0, "acknowledged")
		owner.client.killProcess()
		s.verifyOn("ACD", owner)
	})
}

// The floors rise above a live database that D and E have never heard of.
func TestRuleFloorsDenyNoLiveDatabase(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		owner := s.openOn("ABC")
		s.requireSuccess("fill the stripes", owner.fillBlocks(0, 8, 'l'))
		s.raiseFloors()
		s.blockPurges("DE")
		for _, letter := range "ABC" {
			s.getMember(letter).cutPower()
			s.getMember(letter).startProcess()
			s.requireSuccess("catch up", s.waitUntil(func() error { return checkEqual(s.isVoter(letter), true) }))
		}
		time.Sleep(observationTime)
		owner.client.killProcess()
		s.verifyOn("CDE", owner)
	})
}

// No member has a lock object, but no floor says that one was purged.
func TestRuleMissingNameDeletesNoShard(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		route := wire.Route{Name: s.model.name, Generation: s.monitors.getMap().Groups[0].Generation}
		s.requireSuccess("create a shard", s.callMember('A', &wire.FenceShard{Claim: wire.Claim{Route: route, Epoch: 1}}))
		time.Sleep(observationTime)
		s.requireEqual("replicas of the shard", s.countObjects(), placement.ReplicaCount)
	})
}

// The members miss the trim of a moved log, and cannot ask the home group until that has purged the name.
func TestRuleMovedLogOfPurgedDatabaseIsTrimmed(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		unblockCheckpoints := s.blockCheckpoints()
		s.openMovedOwner("CDE").client.killProcess()
		unblockCheckpoints()
		s.blockMessages(selectTypes("", &wire.TrimLog{}))
		unblockPolls := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			_, isProbe := message.Request.(*wire.Probe)
			if read, isRead := message.Request.(*wire.ReadLog); isRead && read.LastLSN == 0 || isProbe && strings.HasPrefix(message.Client, "node") {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		s.deleteOn(memberLetters)
		s.requireSuccess("purge", s.waitUntil(func() error { return checkEqual(s.hasEpoch(homeOffset), false) }))
		s.requireEqual("the moved log has records", s.hasMovedRecords(), true)
		lister := s.startLimitedClient(memberLetters)
		summaries, _, err := catalog.New(lister.quorumClient, lister.manager).ListDatabases(s.ctx, "")
		s.requireSuccess("list", err)
		s.requireEqual("listed databases", len(summaries), 0)
		unblockPolls()
		s.waitForPurge()
	})
}

func TestDeleteProbesOnlyGroupsOfDatabase(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Layout.GroupCount = 32 }, func(s *scenario) {
		s.createStripes()
		deleter := s.startLimitedClient(memberLetters)
		_, probeCount := s.addFilter(simnet.Deliver, selector{client: deleter.name, types: []wire.Message{&wire.Probe{}}})
		s.requireSuccess("delete", catalog.New(deleter.quorumClient, deleter.manager).DeleteDatabase(s.ctx, s.model.name, false))
		s.requireAtMost("probes", probeCount.Load(), 2*placement.MaxMemberCount)
	})
}
