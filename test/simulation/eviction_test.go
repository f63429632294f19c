package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// commandMargin covers the round trips and flushes of a command, and the delay of a renewal.
const commandMargin = 300 * time.Millisecond

func listEvictionMutations() []mutation {
	return []mutation{
		{"refusal of an evicted owner's renewals", harness.Patch{
			Path: "internal/node/acceptor/eviction.go", Function: "CheckRenewal", Statement: "return nil",
		}, "TestEvictionWaitsForLeaseOfOldClient", "evict"},
		{"refusal of an evicted owner's higher epoch", harness.Patch{
			Path: "internal/node/acceptor/lease.go", Function: "CheckAcquire", Statement: "l = &Lease{expiry: l.expiry, holderToken: l.holderToken}",
		}, "TestEvictedOwnerGetsNoHigherEpoch", "the evicted owner's request for an epoch"},
		{"full lease of an evicted owner", harness.Patch{
			Path: "internal/node/acceptor/eviction.go", Function: "EvictUntil", Statement: "l.expiry = 0",
		}, "TestEvictionWaitsForLeaseOfOldClient", "the evicted owner's lease"},
		{"barrier of an eviction", harness.Patch{
			Path: "internal/client/logwriter/writer.go", Function: "replicateRecord",
			Statement: "if w.client.IsAdministrative && record.OriginEpoch == w.lease.GetEpoch() { w.setCommitted(record.Position, false); return nil }",
		}, "TestEvictionFencesMovedLog", "the evicted owner's commit"},
		{"catch-up of evictions", harness.Patch{
			Path: "internal/node/eviction.go", Function: "mergeEvictionsLocked", Statement: "return",
		}, "TestCatchUpMergesEviction", "members that refuse the owner"},
		{"reservation of a move", harness.Patch{
			Path: "internal/node/acceptor/reservation.go", Function: "checkMoveReservation", Statement: "return nil",
		}, "TestMoveReservesDatabase", "another application's request for an epoch"},
		{"check of suspensions", harness.Patch{
			Path: "internal/client/lease/eviction.go", Function: "CheckNotSuspended", Statement: "return nil",
		}, "TestSuspensionRefusesApplications", "open of a suspended database"},
		{"members' check of suspensions", harness.Patch{
			Path: "internal/node/suspension.go", Function: "checkNotSuspended", Statement: "return nil",
		}, "TestMembersRefuseOldClientOfSuspendedDatabase", "request of an old client"},
	}
}

// runCommandScenario has the default lease. With hasOldClients, owners learn of no eviction before their successor's grant.
func runCommandScenario(t *testing.T, hasOldClients bool, run func(*moveScenario, commandProcess)) {
	runMoveScenarioWith(t, func(changed *settings) {
		useLongLease(changed)
		changed.HasCommands, changed.HasOldClients = true, hasOldClients
	}, func(s *moveScenario) { run(s, s.startCommandProcess(s.random)) })
}

func (s *scenario) openAt(address string, options quorum.OpenOptions) (*session, error) {
	options.OwnerAddress = address
	return s.startLimitedClient(memberLetters).openSession(s.model, options)
}

func (s *scenario) requireOpenAt(address string) *session {
	opened, err := s.openAt(address, quorum.OpenOptions{Creates: true, LockTimeout: new(time.Duration(0))})
	s.requireSuccess("open at "+address, err)
	return opened
}

// requireWithin runs operation, which must succeed within limit of simulated time.
func (s *scenario) requireWithin(description string, limit time.Duration, operation func() error) {
	start := time.Now()
	s.requireSuccess(description, operation())
	s.requireEqual("excess time to "+description, max(time.Since(start)-limit, 0), time.Duration(0))
}

func (s *scenario) evictWithin(p commandProcess, limit time.Duration) {
	s.requireWithin("evict", limit, func() error { return p.runCommand(s.model, history.Evict, p.EvictOwner) })
}

func (s *moveScenario) getHomeRoute() wire.Route {
	return wire.Route{Name: s.model.name, Generation: s.monitors.getMap().Groups[s.getGroupIndex(homeOffset)].Generation, Joined: placement.InitialVersion}
}

func (s *moveScenario) countEvictingMembers() (count int) {
	for _, state := range s.listStates(homeOffset) {
		count += min(len(state.Evictions), 1)
	}
	return count
}

// startDeadEviction leaves the eviction of a command that has died on the given members. It returns the owner's lock.
func (s *moveScenario) startDeadEviction(members string) (lock wire.Lock) {
	lock = lease.MergeStates(s.listStates(homeOffset)).Lock
	for _, letter := range members {
		s.requireSuccess("evict on one member", s.callMember(letter, &wire.Evict{Route: s.getHomeRoute(), Token: lock.Owner.Token}))
	}
	return lock
}

func TestIdleOwnerLearnsOfRequestAtOnce(t *testing.T) {
	for _, idleTime := range []time.Duration{10 * time.Millisecond, 4321 * time.Millisecond, timing.WatchInterval + 100*time.Millisecond, time.Minute} {
		runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
			owner := s.requireOpenAt("old")
			time.Sleep(idleTime)
			waitForOwner := startOperation(func() error {
				for !owner.tryHandover() && s.ctx.Err() == nil {
					time.Sleep(timing.HandoverPollInterval)
				}
				return nil
			})
			s.requireWithin("move", 50*time.Millisecond, func() error { return p.moveDatabase(s.model, "new") })
			s.requireOpenAt("new").requireCommit(0, "successor")
			s.requireSuccess("hand over", waitForOwner())
		})
	}
}

func TestEvictedOwnerReleasesLease(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		s.evictWithin(p, timing.EvictionDelay+commandMargin)
		s.requireError("the evicted owner's commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrEvicted)
		s.verifyOn(memberLetters, owner)
	})
}

func TestEvictionWaitsForLeaseOfOldClient(t *testing.T) {
	runCommandScenario(t, true, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		s.evictWithin(p, timing.EvictionDelay+s.Lease+commandMargin)
		s.requireError("the evicted owner's lease", owner.checkLease(), quorum.ErrTakenOver)
		s.requireError("the evicted owner's commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrTakenOver)
		s.verifyOn(memberLetters, owner)
	})
}

// The owner wakes up after the eviction has expired, so only the barrier in the log's group keeps it from regaining the lease.
func TestEvictionFencesMovedLog(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		owner.client.Pause()
		s.evictWithin(p, timing.EvictionDelay+s.Lease+commandMargin)
		time.Sleep(2 * s.Lease)
		owner.client.Resume()
		s.requireError("the evicted owner's commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrTakenOver)
		s.verifyOn(memberLetters, owner)
	})
}

func TestEvictedOwnerGetsNoHigherEpoch(t *testing.T) {
	runCommandScenario(t, true, func(s *moveScenario, _ commandProcess) {
		s.openOn(memberLetters)
		lock := s.startDeadEviction("A")
		err := s.callMember('A', &wire.Acquire{Route: s.getHomeRoute(), Epoch: lock.Epoch + 1, Owner: lock.Owner})
		s.requireError("the evicted owner's request for an epoch", err, wire.StatusLeaseHeld)
		guard := wire.Guard{Claim: wire.Claim{Route: s.getHomeRoute(), Epoch: lock.Epoch + 1, Token: lock.Owner.Token}, Deadline: s.readClock('A')}
		guard.Deadline.Time += s.Lease
		s.requireError("the adoption of its claim", s.callMember('A', &wire.SetCheckpoint{Guard: guard}), wire.StatusLeaseExpired)
	})
}

func TestCatchUpMergesEviction(t *testing.T) {
	runCommandScenario(t, true, func(s *moveScenario, _ commandProcess) {
		s.openOn(memberLetters)
		s.startDeadEviction(memberLetters)
		s.restartOnDisk('A', nil)
		s.getMember('B').killProcess()
		s.getMember('B').startProcess()
		s.requireHealth()
		s.requireEqual("members that refuse the owner", s.countEvictingMembers(), len(memberLetters))
	})
}

// An old client cannot tell that it is evicted, so an eviction without an end would leave it without a lease and without a failure.
func TestOldClientOutlivesDeadEviction(t *testing.T) {
	for _, members := range []string{"AB", memberLetters} {
		runCommandScenario(t, true, func(s *moveScenario, _ commandProcess) {
			owner := s.openOn(memberLetters)
			s.startDeadEviction(members)
			time.Sleep(s.Lease + time.Second)
			owner.requireCommit(0, "after")
		})
	}
}

func TestEvictionOutlastsRestartOfAllNodes(t *testing.T) {
	runCommandScenario(t, true, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		waitForCommand := startOperation(func() error { return p.runCommand(s.model, history.Evict, p.EvictOwner) })
		time.Sleep(s.Lease / 2)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireSuccess("evict", waitForCommand())
		s.requireError("the evicted owner's commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrTakenOver)
	})
}

func TestMoveReservesDatabase(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
		owner := s.requireOpenAt("old")
		s.requireSuccess("move to the owner", p.moveDatabase(s.model, "old"))
		owner.client.Pause()
		time.Sleep(2 * s.Lease)
		s.requireError("evict another address", p.EvictAddress(p.ctx, s.model.name, "new"), quorum.ErrOwnerSpared)
		owner.client.Resume()
		owner.requireCommit(0, "spared")
		s.requireSuccess("move", p.moveDatabase(s.model, "new"))
		s.requireError("evict the previous address", p.EvictAddress(p.ctx, s.model.name, "old"), quorum.ErrOwnerSpared)
		s.requireSuccess("resume", p.runCommand(s.model, history.Resume, p.ResumeDatabase))
		for _, requestsHandover := range []bool{false, true} {
			_, err := s.openAt("old", quorum.OpenOptions{LockTimeout: new(time.Second), RequestsHandover: requestsHandover})
			locked, isLocked := errors.AsType[*quorum.LockedError](err)
			s.requireEqual("the refusal names the destination", isLocked && locked.Owner.Address == "new", true)
		}
		err := s.callMember('A', &wire.Acquire{Route: s.getHomeRoute(), Epoch: owner.record.Epoch + 20, Owner: wire.Owner{Token: 1}, HandoverToken: 1})
		s.requireError("another application's request for an epoch", err, wire.StatusLeaseHeld)

		s.requireWithin("move again", commandMargin, func() error { return p.moveDatabase(s.model, "third") })
		s.requireSuccess("the destination's close", s.requireOpenAt("third").closeSession())
		s.requireSuccess("a close after the reservation", s.requireOpenAt("old").closeSession())

		s.requireSuccess("move to a dead process", p.moveDatabase(s.model, unusedAddress))
		s.requireWithin("open", s.Lease+commandMargin, func() error {
			_, err := s.openAt("old", quorum.OpenOptions{})
			return err
		})
	})
}

func TestTakeoverEvictsNobody(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, _ commandProcess) {
		owner := s.openOn(memberLetters)
		_, err := s.openAt("new", quorum.OpenOptions{RequestsHandover: true})
		s.requireError("open with takeover=1", err, quorum.ErrLocked)
		owner.requireCommit(0, "after")
	})
}

func (s *scenario) requireSuspension(reader *follower) {
	_, err := s.openAt("new", quorum.OpenOptions{Creates: true})
	s.requireError("open of a suspended database", err, quorum.ErrSuspended)
	_, err = reader.client.openFollower(s.model)
	s.requireError("open of a reader", err, quorum.ErrSuspended)
	s.requireError("read transaction", reader.beginRead(), quorum.ErrSuspended)
}

func TestSuspensionRefusesApplications(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		reader, err := s.startLimitedClient(memberLetters).openFollower(s.model)
		s.requireSuccess("open a reader", err)
		defer func() { _ = reader.volume.Close(s.ctx) }() // That of a reader cannot fail.
		// Only the log has the suspension at first.
		unblock := s.blockMessages(selectTypes("", &wire.SetCheckpoint{}))
		s.requireSuccess("suspend", p.runCommand(s.model, history.Suspend, p.SuspendDatabase))
		unblock()
		s.requireSuspension(reader)
		s.requireError("move", p.moveDatabase(s.model, "new"), quorum.ErrSuspended)

		// An administrative commit would move the log, and its checkpoint trims the suspension's record.
		administrator, err := p.openSession(s.model, quorum.OpenOptions{})
		s.requireSuccess("an administrative open", err)
		s.requireEqual("state of the suspended database", administrator.state, owner.state)
		s.commitMove(administrator, secondOffset)
		s.requireSuccess("close", administrator.closeSession())
		s.restartOnDisk('A', nil)
		s.requireHealth()
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		s.requireSuspension(reader)

		// D and E miss the resumption, and are two of the next owner's three members.
		s.blockAntiEntropy()
		s.blockMessages(selector{client: p.name, members: "DE", types: []wire.Message{&wire.Append{}, &wire.SetCheckpoint{}}})
		s.requireSuccess("resume", p.runCommand(s.model, history.Resume, p.ResumeDatabase))
		s.requireSuccess("read transaction", reader.beginRead())
		s.verifyOn("CDE", administrator)
	})
}

func TestMembersRefuseOldClientOfSuspendedDatabase(t *testing.T) {
	runCommandScenario(t, true, func(s *moveScenario, p commandProcess) {
		owner := s.openMovedOwner(memberLetters)
		s.requireSuccess("suspend", p.runCommand(s.model, history.Suspend, p.SuspendDatabase))
		s.requireError("the evicted owner's commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrTakenOver)
		route := s.getHomeRoute()
		for _, request := range []wire.Message{&wire.Probe{Route: route}, &wire.Acquire{Route: route, Epoch: owner.record.Epoch + 10, Owner: wire.Owner{Token: 1}}} {
			_, err := transport.Call(s.ctx, owner.client.process, s.getMember('A').getEndpoint(), transport.ClassControl, request)
			s.requireError("request of an old client", err, wire.StatusDenied)
		}
	})
}

// The command dies when only A has the suspension. A resumption without A must discard that record for good.
func TestResumptionDiscardsUndecidedSuspension(t *testing.T) {
	runCommandScenario(t, false, func(s *moveScenario, p commandProcess) {
		s.createStripes()
		s.blockAntiEntropy()
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if frame, isAppend := message.Request.(*wire.Append); isAppend && frame.Records[0].Record.IsSuspended && message.Server != s.getMember('A').name {
				return simnet.Drop
			}
			return simnet.Deliver
		})
		time.AfterFunc(time.Second, p.killProcess)
		s.requireEqual("the command has failed", p.runCommand(s.model, history.Suspend, p.SuspendDatabase) != nil, true)
		next := s.startCommandProcess(s.random)
		s.blockMessages(selector{client: next.name, members: "A"})
		s.requireSuccess("resume", next.runCommand(s.model, history.Resume, next.ResumeDatabase))
		s.openOn("ABC").requireCommit(0, "after")
	})
}
