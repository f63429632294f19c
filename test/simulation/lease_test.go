package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) getRoute(letter rune) wire.Route {
	group := s.monitors.getMap().Groups[0]
	member, _ := group.FindMember(s.getMember(letter).id)
	return wire.Route{Name: s.model.name, Generation: group.Generation, Joined: member.Joined}
}

func (s *scenario) callMember(letter rune, request wire.Message) error {
	_, err := transport.Call(s.ctx, s.auditor, s.getMember(letter).getEndpoint(), transport.ClassControl, request)
	return err
}

// A contender has a high epoch on D and E, and the owner a lower one on A, B and C. A restarts and
// copies the contender's lock. The lease that it assumes is the owner's, so the contender must not end it.
func TestRegressionAssumedLeaseHasNoHolder(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.createStripes()
		contender := wire.Owner{Token: 1}
		for _, letter := range "DE" {
			s.requireSuccess("grant to the contender", s.callMember(letter, &wire.Acquire{Route: s.getRoute(letter), Epoch: 10, Owner: contender}))
		}
		s.openOn("ABC")
		s.restartOnDisk('A', nil)
		s.requireHealth()
		acquire := &wire.Acquire{Route: s.getRoute('A'), Epoch: 11, Owner: contender}
		s.requireError("the contender's next attempt", s.callMember('A', acquire), wire.StatusLeaseHeld)
		s.requireSuccess("release", s.callMember('A', &wire.Release{Claim: wire.Claim{Route: acquire.Route, Token: contender.Token}}))
		acquire.Owner.Token++
		s.requireError("another contender's attempt", s.callMember('A', acquire), wire.StatusLeaseHeld)
	})
}

// The owner gets higher epochs but no reply, and then all members restart. It must wait out the lease that they assume.
func TestRegressionOwnerWaitsForAssumedLease(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		unblockRenewals := s.blockMessages(selectTypes("E", &wire.Renew{}))
		time.Sleep(s.Lease + time.Second)
		unblockGrants, grantCount := s.addFilter(simnet.Reset, selector{client: owner.client.name, types: []wire.Message{&wire.Acquire{}}, isReply: true})
		s.requireSuccess("grant to a contender", s.callMember('E', &wire.Acquire{Route: s.getRoute('E'), Epoch: 10, Owner: wire.Owner{Token: 1}}))
		unblockRenewals()
		time.Sleep(s.Lease)
		s.requireEqual("the owner has asked for a higher epoch", grantCount.Load() > 0, true)
		restorePower := s.cutPower(s.nodes[:s.NodeCount])
		time.Sleep(s.Lease)
		unblockGrants()
		restorePower()
		s.requireHealth()
		time.Sleep(time.Second)
		owner.requireCommit(1, "after")
	})
}
