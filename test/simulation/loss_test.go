package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// operator has an admin certificate. The model and the history do not see its operations.
type operator struct {
	*catalog.Catalog
	client  *quorum.Client
	volumes *volume.Manager
}

func (s *scenario) startOperator() operator { return s.startOperatorAt(s.monitors.endpoints...) }

// startOperatorAtMember works during a conflict of histories, when the monitors serve no map.
func (s *scenario) startOperatorAtMember(letter rune) operator {
	return s.startOperatorAt(s.getMember(letter).getEndpoint())
}

func (s *scenario) startOperatorAt(seeds ...transport.Endpoint) operator {
	return startOperatorWith(quorum.Options{Network: s.admin, Clock: newSkewedClock(0).readTime, Seeds: seeds, Seed: s.random.Uint64()})
}

func startOperatorWith(options quorum.Options) operator {
	client := quorum.NewClient(options)
	volumes := volume.NewManager(client, volume.Options{Limits: volume.ComputeLimits(smallMemoryBudget)})
	return operator{catalog.New(client, volumes), client, volumes}
}

// commitBlock fills block 0 of database with value.
func commitBlock(database *volume.Volume, value byte) error {
	transaction := database.Begin()
	if _, err := transaction.WriteAt(bytes.Repeat([]byte{value}, blockSize), 0); err != nil {
		return err
	}
	return transaction.Commit()
}

func (s *scenario) requireOpen(owner operator, name string) *volume.Volume {
	database, err := owner.volumes.Open(s.ctx, name, quorum.OpenOptions{Creates: true})
	s.requireSuccess("open "+name, err)
	return database
}

func (s *scenario) requireFirstByte(reader *volume.Volume, expected byte) {
	_, err := reader.BeginRead(s.ctx)
	s.requireSuccess("begin a read", err)
	defer reader.EndRead()
	content := make([]byte, 1)
	_, err = reader.ReadAt(content, 0)
	s.requireSuccess("read", err)
	s.requireEqual("first byte", string(content), string(expected))
}

// acceptRestoredDisks calls restoreDisks, and then follows docs/operations.md.
func (s *scenario) acceptRestoredDisks(members string, restoreDisks func()) {
	s.startRestoredDisks(members, restoreDisks)
	s.acceptOldDisks(members)
}

func (s *scenario) startRestoredDisks(members string, restoreDisks func()) {
	time.Sleep(witnessDelay)
	restoreDisks()
	s.observer.forgetHistory()
	s.applyToMembers(members, (*nodeHost).startProcess)
	time.Sleep(registrationDelay)
}

func (s *scenario) waitForDamage() {
	s.waitForHealth(status.Unavailable)
	time.Sleep(2 * s.Lease)
	s.requireEqual("damaged databases in the status", s.requireStatus().DamagedDatabaseCount, 1)
}

// requireDamageUntilDelete requires that the log of the model's database is broken, and that no open hides that.
func (s *scenario) requireDamageUntilDelete(deletesSnapshots bool) {
	s.waitForDamage()
	databases := s.startOperator()
	defer databases.Close()
	requireListedDamage := func(description string) {
		damages, err := databases.FindDamage(s.ctx)
		s.requireSuccess(description, err)
		s.requireEqual(description+" lists a broken log", len(damages) == 1 && damages[0].HasBrokenLog, true)
	}
	requireListedDamage("the check before the opens")
	for range 40 {
		_, err := databases.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{Creates: true})
		s.requireError("open", err, commitlog.ErrBrokenChain)
	}
	reader, err := databases.volumes.OpenReader(s.ctx, s.model.name)
	if err == nil {
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("close the reader", reader.Close(s.ctx))
	}
	s.requireEqual("a read fails", err != nil, true)
	s.requireEqual("damaged databases after the opens", s.requireStatus().DamagedDatabaseCount, 1)
	requireListedDamage("the check after the opens")
	s.requireSuccess("delete", databases.DeleteDatabase(s.ctx, s.model.name, deletesSnapshots))
	summaries, _, err := databases.ListDatabases(s.ctx, "")
	s.requireSuccess("list", err)
	s.requireEqual("number of databases after the delete", len(summaries), 0)
	s.waitForHealth(status.Healthy)
	damages, err := databases.FindDamage(s.ctx)
	s.requireSuccess("check after the delete", err)
	s.requireEqual("damaged databases after the delete", len(damages), 0)
}

// The restored log ends below the earlier owner's last commit, and a new owner may reuse the LSNs in between.
func TestOwnerAndReaderFromBeforeALossSeeIt(t *testing.T) {
	for name, hasNewOwner := range map[string]bool{"new owner": true, "no new owner": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				earlier, later := s.startOperator(), s.startOperator()
				defer earlier.Close()
				defer later.Close()
				owner := s.requireOpen(earlier, "orders")
				s.requireSuccess("commit before the snapshots", commitBlock(owner, 'a'))
				restoreDisks := s.copyDisks(memberLetters)
				for index := range byte(20) {
					s.requireSuccess("commit after the snapshots", commitBlock(owner, 'b'+index))
				}
				reader, err := earlier.volumes.OpenReader(s.ctx, "orders")
				s.requireSuccess("open a reader", err)
				s.requireFirstByte(reader, 'u')
				s.acceptRestoredDisks(memberLetters, restoreDisks)
				s.requireHealth()

				expected := byte('a')
				if hasNewOwner {
					expected = 'N'
					successor := s.requireOpen(later, "orders")
					s.requireEqual("the new epoch exceeds the earlier one", successor.GetStatus().Epoch > owner.GetStatus().Epoch, true)
					s.requireSuccess("commit of the new owner", commitBlock(successor, expected))
					s.requireSuccess("close", successor.Close(s.ctx))
				}
				s.requireError("commit of the earlier owner", commitBlock(owner, 'X'), quorum.ErrFailed)
				_ = owner.Close(s.ctx) // It cannot write its memtable.
				s.requireFirstByte(reader, expected)
				s.requireSuccess("close the reader", reader.Close(s.ctx))
			})
		})
	}
}

func (s *scenario) loseLastCommits() {
	s.rollBackLastCommits()
	s.acceptOldDisks("CDE")
}

// rollBackLastCommits restarts C, D and E on old disks, and leaves shards on A and B that are ahead of the log.
func (s *scenario) rollBackLastCommits() {
	restoreDisks, unblock := s.copyDisks("CDE"), s.blockMessages(selectTypes("", &wire.ListLocks{}))
	owner := s.openOn("CDE")
	for value := range byte(30) {
		s.requireSuccess("commit after the snapshots", owner.fillBlocks(0, 8, value))
	}
	s.requireSuccess("close", owner.closeSession())
	s.startRestoredDisks("CDE", func() {
		restoreDisks()
		unblock()
	})
}

func TestShardsAheadOfTheLogAreDamage(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){"earlier lock object": (*scenario).createStripes, "no lock object": func(*scenario) {}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				prepare(s)
				s.loseLastCommits()
				s.requireDamageUntilDelete(false)

				s.databases = nil
				s.model = s.addDatabase(s.model.name)
				creator := s.openOn(memberLetters)
				s.requireSuccess("fill the new database", creator.fillBlocks(0, 8, 'c'))
				s.requireSuccess("close", creator.closeSession())
				s.verifyOn(memberLetters, creator)
			})
		})
	}
}

// No owner ever opens a snapshot, so its epoch never records a verification.
func TestSnapshotIsReadAfterALossBesideAStoppedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		snapshot := s.requireSnapshot("nightly")
		s.loseLastCommits()
		s.waitForDamage()
		s.getMember('E').killProcess()
		time.Sleep(10 * time.Second)
		databases := s.startOperator()
		defer databases.Close()
		reader, err := databases.volumes.OpenReader(s.ctx, snapshot.getLockName())
		s.requireSuccess("open the snapshot", err)
		defer func() { s.requireSuccess("close the snapshot", reader.Close(s.ctx)) }()
		_, err = reader.BeginRead(s.ctx)
		s.requireSuccess("begin a read", err)
		reader.EndRead()
	})
}

func TestRefusedDeleteKeepsADatabaseWithABrokenLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		databases := s.startOperator()
		defer databases.Close()
		_, err := databases.CreateSnapshot(s.ctx, s.model.name, "nightly")
		s.requireSuccess("create a snapshot", err)
		s.loseLastCommits()
		s.waitForDamage()
		s.requireError("delete", databases.DeleteDatabase(s.ctx, s.model.name, false), catalog.ErrHasSnapshots)
		_, err = databases.client.DescribeDatabase(s.ctx, s.model.name)
		s.requireSuccess("describe the database after the refusal", err)
		s.requireDamageUntilDelete(true)
	})
}

// The lost commits have deleted the database and made its name a clone, whose shards have another origin.
func TestShardsOfALostCloneAreDamage(t *testing.T) {
	runPurgeScenario(t, func(s *scenario) {
		s.createStripes()
		s.databases = nil
		databases := s.startOperator()
		defer databases.Close()
		template := s.requireOpen(databases, "template")
		s.requireSuccess("fill the template", errors.Join(commitBlock(template, 't'), template.Close(s.ctx)))
		blockAntiEntropy := func(message *simnet.Message) simnet.Action {
			if _, isList := message.Request.(*wire.ListLocks); isList && strings.HasPrefix(message.Client, "node-") {
				return simnet.Reset
			}
			return simnet.Deliver
		}
		restoreDisks, unblock := s.copyDisks("CDE"), s.network.AddFilter(blockAntiEntropy)
		unblockLog := s.blockMessages(selectTypes("AB", &wire.Acquire{}, &wire.Renew{}, &wire.Append{}, &wire.SetCheckpoint{}))
		s.requireSuccess("delete", databases.DeleteDatabase(s.ctx, s.model.name, false))
		_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: "template"}, s.model.name)
		s.requireSuccess("clone", err)
		s.requireSuccess("drop the deleted database's shards", s.waitUntil(func() error {
			var errs []error
			for _, letter := range "AB" {
				for shard := range placement.ShardIndex(s.Layout.ShardCount) {
					state, err := s.readShardState(s.getMember(letter).id, s.model.name, shard)
					errs = append(errs, err, checkEqual(state, wire.ShardState{}))
				}
			}
			return errors.Join(errs...)
		}))
		s.acceptRestoredDisks("CDE", func() {
			restoreDisks()
			unblock()
			unblockLog()
		})
		s.waitForDamage()
		_, err = databases.volumes.Open(s.ctx, s.model.name, quorum.OpenOptions{})
		s.requireError("open", err, commitlog.ErrBrokenChain)
	})
}

// The loss has not touched the database, whose owner moves its log to a group that has had one.
func TestOwnerContinuesAfterALossElsewhere(t *testing.T) {
	for name, opensBeforeLoss := range map[string]bool{"earlier owner": true, "later owner": false} {
		t.Run(name, func(t *testing.T) {
			runScenarioWith(t, useManyGroups, func(s *scenario) {
				s.moveModelAwayFromLostNodes()
				s.clientOptions.ChooseLogGroup = func(string, placement.GroupIndex) placement.GroupIndex { return 0 }
				var owner *session
				if opensBeforeLoss {
					owner = s.openOn(memberLetters)
				}
				s.abandonDisks("ABC")
				s.requireHealth()
				time.Sleep(s.Lease) // A renewal brings the earlier owner the new map.
				if !opensBeforeLoss {
					owner = s.openOn(memberLetters)
				}
				s.blockCheckpoints()
				owner.requireCommit(1, "move")
				owner.requireCommit(1, "after the move")
				s.requireEqual("the log has moved", owner.volume.GetStatus().LogGroup == 0, true)
				owner.client.killProcess()
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}

// moveModelAwayFromLostNodes renames the model until its home group has at most one of A, B and C.
func (s *scenario) moveModelAwayFromLostNodes() {
	lostNodes := placement.ListNodes(s.monitors.getMap().Groups[0].Members[:placement.ReplicaCount])
	isLost := func(member placement.Member) bool { return slices.Contains(lostNodes, member.Node) }
	for index := 0; len(slices.DeleteFunc(slices.Clone(s.monitors.getMap().Groups[s.Layout.GetLockGroup(s.model.name)].Members), isLost)) < 4; index++ {
		s.databases = nil
		s.model = s.addDatabase(fmt.Sprint("db-", index))
	}
}
