package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// handOverToDeadRequester returns when the request has expired, and the owner still waits for a successor.
func (s *scenario) handOverToDeadRequester() (owner *session, waitForOwner func() (isHandedOver bool)) {
	owner = s.openOn(memberLetters)
	owner.requireCommit(0, "before")
	requester, waitForRequester := s.requestHandover(nil)
	s.awaitHandoverRequest(owner)
	requester.killProcess()
	_, _ = waitForRequester()
	var isHandedOver bool
	wait := startOperation(func() error {
		isHandedOver = owner.tryHandover()
		return nil
	})
	time.Sleep(wire.HandoverLifetime * 3 / 2)
	return owner, func() bool {
		_ = wait() // The operation has no error.
		return isHandedOver
	}
}

func TestPlainOpenAfterDeadRequesterEvictsNoOwner(t *testing.T) {
	for _, lockTimeout := range []*time.Duration{new(time.Duration(0)), nil} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			owner, waitForOwner := s.handOverToDeadRequester()
			_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{LockTimeout: lockTimeout})
			s.requireError("plain open", err, quorum.ErrLocked)
			s.requireEqual("the owner has handed over", waitForOwner(), false)
			owner.requireCommit(1, "after")
		})
	}
}

func TestNextRequesterAfterDeadOneNeedsNoWait(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		_, waitForOwner := s.handOverToDeadRequester()
		_, wait := s.requestHandover(new(time.Duration(0)))
		_, err := wait()
		s.requireSuccess("open", err)
		s.requireEqual("the owner has handed over", waitForOwner(), true)
	})
}

func TestTakeoverAfterDeathOfRequesterAndOwner(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner, waitForOwner := s.handOverToDeadRequester()
		owner.client.killProcess()
		waitForOwner()
		killTime := time.Now()
		s.verifyOn(memberLetters, owner)
		s.requireEqual("the takeover needs less than a lease", time.Since(killTime) < s.Lease, true)
	})
}

func TestCloseAfterDeadRequesterEndsReservation(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner, waitForOwner := s.handOverToDeadRequester()
		s.blockMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Acquire{}}})
		s.requireEqual("the owner has handed over", waitForOwner(), false)
		_ = owner.volume.Close(s.ctx) // It may report the missing checkpoint.
		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration(0))})
		s.requireSuccess("open", err)
	})
}

// The requester dies between its grant and its barrier. The owner's requests for a new epoch arrive after those of the plain open.
func TestPlainOpenEvictsNoOwnerAfterGrantToDeadRequester(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before")
		requester, waitForRequester := s.requestHandover(nil)
		_, barrierCount := s.addFilter(simnet.Reset, selector{client: requester.name, types: []wire.Message{&wire.Append{}}})
		s.awaitHandoverRequest(owner)
		waitForOwner := startOperation(func() error { return checkEqual(owner.tryHandover(), false) })
		s.requireSuccess("wait for the barrier", s.waitUntil(func() error { return checkEqual(barrierCount.Load() > 0, true) }))
		requester.killProcess()
		_, _ = waitForRequester()
		s.requireSuccess("the owner has handed over", waitForOwner())
		s.delayMessages(selector{client: owner.client.name, types: []wire.Message{&wire.Acquire{}}}, time.Second)

		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{})
		s.requireError("plain open", err, quorum.ErrLocked)
		owner.requireCommit(1, "after")
	})
}

// Only a LockedError gives the owner's address to the caller.
func TestRefusalDuringHandoverNamesOwner(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner, waitForOwner := s.handOverToDeadRequester()
		_, err := s.startLimitedClient(memberLetters).openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Duration(0))})
		s.requireError("plain open", err, quorum.ErrLocked)
		s.requireEqual("the owner has handed over", waitForOwner(), false)
		locked, hasOwner := errors.AsType[*quorum.LockedError](err)
		s.requireEqual("the error names an owner", hasOwner, true)
		s.requireEqual("host of the owner", locked.Owner.Host, owner.client.name)
	})
}
