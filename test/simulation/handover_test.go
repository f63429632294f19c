package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// requestHandover starts an open in a new process. The function that it returns waits for the result.
func (s *scenario) requestHandover(lockTimeout *time.Duration) (requester *client, wait func() (*session, error)) {
	var opened *session
	requester = s.startLimitedClient(memberLetters)
	waitForOpen := startOperation(func() (err error) {
		opened, err = requester.openSession(s.model, quorum.OpenOptions{RequestsHandover: true, LockTimeout: lockTimeout})
		return err
	})
	return requester, func() (*session, error) {
		err := waitForOpen()
		return opened, err
	}
}

func (s *scenario) awaitHandoverRequest(owner *session) {
	s.requireSuccess("learn of the request", s.waitUntil(func() error { return checkEqual(owner.isHandoverRequested.Load(), true) }))
}

// requireRelease waits until every member has released the lock. Only a reservation can then refuse an open.
func (s *scenario) requireRelease() {
	s.requireSuccess("wait for the release", s.waitUntil(func() error {
		_, probes := s.queryMembers(s.model.name, placement.HomeGroup, buildProbe)
		releaseCount := 0
		for _, probe := range probes.Successes {
			if probe.Reply.Body.(*wire.LockState).Lock.IsReleased {
				releaseCount++
			}
		}
		return checkEqual(releaseCount, len(memberLetters))
	}))
}

// requireRefusedTakeover checks the reservation for the requester. The one for the old owner refuses only plain opens.
func (s *scenario) requireRefusedTakeover() {
	_, wait := s.requestHandover(new(time.Duration(0)))
	_, err := wait()
	s.requireError("a second requester's open", err, quorum.ErrLocked)
}

// The owner gets no answer to a renewal, so only the group of its moved log can tell it.
func TestHandoverRequestTravelsWithCommits(t *testing.T) {
	runMoveScenario(t, func(s *moveScenario) {
		owner := s.openMovedOwner(memberLetters)
		s.commitMove(owner, secondOffset)
		owner.requireCommit(2, "in the second group")
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}, &wire.WriteShard{}}})
		start := time.Now()
		_, wait := s.requestHandover(nil)
		for !owner.tryHandover() {
			owner.requireCommit(1, fmt.Sprint(time.Since(start)))
		}
		successor, err := wait()
		s.requireSuccess("open", err)
		s.requireEqual("state after the handover", successor.state, owner.state)
		successor.requireCommit(1, "successor")
		s.requireEqual("time above 100 ms", max(time.Since(start)-100*time.Millisecond, 0), time.Duration(0))
	})
}

func TestHandoverReservesLease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		requester, wait := s.requestHandover(nil)
		s.awaitHandoverRequest(owner)
		unblock := s.blockMessages(selector{client: requester.name})
		waitForOwner := startOperation(func() error { return checkEqual(owner.tryHandover(), true) })
		s.requireRelease()
		_, err := owner.client.openSession(s.model, quorum.OpenOptions{LockTimeout: new(wire.HandoverLifetime / 2)})
		s.requireError("the old owner's next open", err, quorum.ErrLocked)
		s.requireRefusedTakeover()
		unblock()
		s.requireSuccess("the owner has handed over", waitForOwner())
		_, err = wait()
		s.requireSuccess("the requester's open", err)
	})
}

func TestEndedHandoverRequestShortensNoLease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		_, wait := s.requestHandover(new(s.Lease))
		_, err := wait()
		s.requireError("open with a timeout", err, quorum.ErrLocked)
		s.awaitHandoverRequest(owner)
		s.requireEqual("handover after a timeout", owner.tryHandover(), false)

		requester, wait := s.requestHandover(nil)
		s.awaitHandoverRequest(owner)
		requester.killProcess()
		_, _ = wait()
		time.Sleep(wire.HandoverLifetime * 11 / 10)
		s.requireEqual("handover to a dead process", owner.tryHandover(), false)

		s.requireFailedOpen(memberLetters, quorum.ErrLocked)
		owner.requireCommit(1, "after")
		s.requireEqual("an ordinary open has requested a handover", owner.isHandoverRequested.Load(), false)
		s.requireEqual("epoch", owner.volume.GetStatus().Epoch, owner.record.Epoch)
	})
}

// The owner accepts before the timeout, and releases after it.
func TestAcceptedHandoverOutlastsTimeout(t *testing.T) {
	// The longer delay stands for three round trips at the limit of a handover.
	for _, releaseDelay := range []time.Duration{500 * time.Millisecond, 3 * wire.HandoverLifetime} {
		runScenario(t, func(s *scenario) {
			owner, deadline := s.openOn(memberLetters), time.Now().Add(s.Lease)
			_, wait := s.requestHandover(new(s.Lease))
			time.Sleep(time.Until(deadline) - 100*time.Millisecond)
			s.requireEqual("the owner has handed over", owner.volume.HandOver(s.ctx, func() { time.Sleep(releaseDelay) }), true)
			_, err := wait()
			s.requireSuccess("open", err)
		})
	}
}

func TestOwnerIsFoundInOneRoundTrip(t *testing.T) {
	const address = "app-7:8080"
	runScenarioWith(t, useLongLease, func(s *scenario) {
		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{Creates: true, OwnerAddress: address})
		s.requireSuccess("open", err)
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		contender := s.startLimitedClient(memberLetters)
		_, err = contender.quorumClient.FetchMap(s.ctx)
		s.requireSuccess("fetch the map", err)
		_, requestCount := s.addFilter(simnet.Deliver, selector{client: contender.name})
		_, err = contender.openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration(0)), RequestsHandover: true})
		locked, isLocked := errors.AsType[*quorum.LockedError](err)
		s.requireEqual("the error names the owner", isLocked && locked.Owner.Address == address, true)
		s.requireEqual("number of requests", requestCount.Load(), int64(len(memberLetters)))
	})
}

// E misses the successor's grant, and so keeps a reservation with the old epoch.
func TestRefusalAfterHandoverNamesSuccessor(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		requester, wait := s.requestHandover(nil)
		s.awaitHandoverRequest(owner)
		s.blockMessages(selector{client: requester.name, members: "E"})
		s.requireEqual("the owner has handed over", owner.tryHandover(), true)
		successor, err := wait()
		s.requireSuccess("the requester's open", err)
		_, err = s.startLimitedClient("CDE").openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration(0))})
		locked, isLocked := errors.AsType[*quorum.LockedError](err)
		s.requireEqual("the error names an owner", isLocked, true)
		s.requireEqual("host of the owner", locked.Owner.Host, requester.name)
		s.requireEqual("epoch of the owner", locked.Epoch, successor.record.Epoch)
	})
}

// The requester reaches A, B and C, and the owner C, D and E. Only C has the request and can take the acceptance.
func TestKnownBugHandoverFailsBetweenDifferentMajorities(t *testing.T) {
	var violation error
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selector{client: owner.client.name, members: "AB"})
		requester, wait := s.requestHandover(nil)
		s.blockMessages(selector{client: requester.name, members: "DE"})
		s.awaitHandoverRequest(owner)
		hasHandedOver := owner.tryHandover()
		if _, violation = wait(); !hasHandedOver {
			s.requireError("the requester's open", violation, quorum.ErrLocked)
			owner.requireCommit(1, "after")
		}
	})
	knownbug.ExpectFailure(t, "a handover fails if its parties reach different majorities", violation)
}

func TestHandoverWithSlowRepliesToOwner(t *testing.T) {
	for _, replyDelay := range []time.Duration{2 * wire.HandoverWaitTimeout, 2 * wire.HandoverLifetime} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			owner := s.openOn(memberLetters)
			_, wait := s.requestHandover(nil)
			s.awaitHandoverRequest(owner)
			s.delayMessages(selector{client: owner.client.name, isReply: true, types: []wire.Message{&wire.Handover{}}}, replyDelay)
			time.Sleep(time.Millisecond)
			s.requireEqual("the owner has handed over", owner.tryHandover(), true)
			_, err := wait()
			s.requireSuccess("open", err)
		})
	}
}

// The requester dies before its grant, or before its barrier. The second handover needs the token of the regained lease.
func TestOwnerOutlivesDeadRequester(t *testing.T) {
	for _, blocked := range []wire.Message{&wire.Acquire{}, &wire.Append{}} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			owner := s.openOn(memberLetters)
			owner.requireCommit(0, "before")
			requester, wait := s.requestHandover(nil)
			_, blockedCount := s.addFilter(simnet.Reset, selector{client: requester.name, types: []wire.Message{blocked}})
			s.awaitHandoverRequest(owner)
			waitForOwner := startOperation(func() error { return checkEqual(owner.tryHandover(), false) })
			s.requireSuccess("wait for the requester", s.waitUntil(func() error { return checkEqual(blockedCount.Load() > 0, true) }))
			requester.killProcess()
			_, _ = wait()
			s.requireSuccess("the owner has handed over", waitForOwner())
			owner.requireCommit(1, "after")
			time.Sleep(2 * s.Lease)
			s.requireFailedOpen(memberLetters, quorum.ErrLocked)

			_, wait = s.requestHandover(nil)
			s.awaitHandoverRequest(owner)
			s.requireEqual("the second handover", owner.tryHandover(), true)
			successor, err := wait()
			s.requireSuccess("open", err)
			s.requireEqual("state after the handover", successor.state, owner.state)
		})
	}
}

// The owner cannot see its successor, and the reply to a renewal arrives after the release.
func TestReleasedLeaseStaysInvalid(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Lease = time.Minute }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		_, wait := s.requestHandover(nil)
		s.awaitHandoverRequest(owner)
		s.delayMessages(selector{client: owner.client.name, isReply: true, types: []wire.Message{&wire.Renew{}}}, time.Second)
		unblock := s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Probe{}}})
		_, renewalCount := s.addFilter(simnet.Deliver, selector{client: owner.client.name, types: []wire.Message{&wire.Renew{}}})
		s.requireSuccess("wait for a renewal", s.waitUntil(func() error { return checkEqual(renewalCount.Load() > 0, true) }))
		s.requireEqual("the owner knows of a successor", owner.tryHandover(), false)
		successor, err := wait()
		s.requireSuccess("open", err)
		successor.requireCommit(0, "successor")
		s.requireError("read", owner.volume.CheckLease(), quorum.ErrUnavailable)
		unblock()
		s.requireError("commit", owner.fillBlocks(0, 1, 'x'), quorum.ErrHandedOver)
	})
}

// The owner releases the lease after the lifetime of the reservation that its acceptance has started.
func TestRepeatedRequestProlongsReservation(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		requester, wait := s.requestHandover(nil)
		s.awaitHandoverRequest(owner)
		var unblock func()
		releasing := make(chan struct{})
		waitForOwner := startOperation(func() error {
			return checkEqual(owner.volume.HandOver(s.ctx, func() {
				time.Sleep(wire.HandoverLifetime - time.Millisecond)
				unblock = s.blockMessages(selector{client: requester.name})
				time.Sleep(10 * time.Millisecond)
				close(releasing)
			}), true)
		})
		<-releasing
		s.requireRelease()
		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration(0))})
		s.requireError("another process's open", err, quorum.ErrLocked)
		s.requireRefusedTakeover()
		unblock()
		s.requireSuccess("the owner has handed over", waitForOwner())
		_, err = wait()
		s.requireSuccess("the requester's open", err)
	})
}
