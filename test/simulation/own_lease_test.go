package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// startOpenUntilGrants starts an open, and returns once the members in grantors have stored its grant.
// No reply to that request arrives, and the other members get none, until unblock is called.
func (s *scenario) startOpenUntilGrants(grantors string, options quorum.OpenOptions) (opener *client, unblock func(), wait func() error) {
	opener = s.startLimitedClient(memberLetters)
	acquire := []wire.Message{&wire.Acquire{}}
	unblockRequests := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		isGrantor := strings.ContainsFunc(grantors, func(letter rune) bool { return s.getMember(letter).name == message.Server })
		if _, isAcquire := message.Request.(*wire.Acquire); isAcquire && message.Client == opener.name && !isGrantor {
			return simnet.Drop
		}
		return simnet.Deliver
	})
	unblockReplies, replyCount := s.addFilter(simnet.Drop, selector{client: opener.name, isReply: true, types: acquire})
	wait = startOperation(func() error {
		_, err := opener.openSession(s.model, options)
		return err
	})
	s.requireSuccess("wait for the grants", s.waitUntil(func() error { return checkEqual(replyCount.Load() >= int64(len(grantors)), true) }))
	return opener, func() { unblockRequests(); unblockReplies() }, wait
}

// checkOpenDuringRestart returns an error if an open waits for the grant that grantors have stored before all members restart.
func (s *scenario) checkOpenDuringRestart(grantors string) error {
	_, unblock, wait := s.startOpenUntilGrants(grantors, quorum.OpenOptions{})
	s.applyToMembers(memberLetters, (*nodeHost).cutPower)
	unblock()
	s.applyToMembers(memberLetters, (*nodeHost).startProcess)
	start := time.Now()
	s.requireSuccess("open", wait())
	return checkEqual(max(time.Since(start)-s.Lease/2, 0), time.Duration(0))
}

func TestOpenDuringRestartRepeatsOwnGrant(t *testing.T) {
	for _, grantors := range []string{memberLetters, "ABC", "DE", "A"} {
		runScenarioWith(t, useLongLease, func(s *scenario) {
			s.createStripes()
			s.requireSuccess("wait after a grant by "+grantors, s.checkOpenDuringRestart(grantors))
			s.requireFailedOpen(memberLetters, quorum.ErrLocked)
		})
	}
}

func TestKnownBugTakeoverDuringRestartWaitsForOwnGrant(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		s.openOn(memberLetters).client.killProcess()
		time.Sleep(2 * s.Lease)
		knownbug.ExpectFailure(t, "a takeover waits for its own grant", s.checkOpenDuringRestart(memberLetters))
	})
}

// Two contenders ask for one epoch. C grants it to the winner, and then loses its disk.
func TestRepeatedGrantNeedsUncontestedEpoch(t *testing.T) {
	for _, members := range [][2]string{{"AB", "DE"}, {"DE", "AB"}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			runScenarioWith(t, useLongLease, func(s *scenario) {
				s.createStripes()
				s.blockMessages(selectTypes("", &wire.Renew{}))
				loser, unblock, wait := s.startOpenUntilGrants(members[0], quorum.OpenOptions{LockTimeout: new(time.Duration(0))})
				unblockProbes := s.blockMessages(selector{client: loser.name, types: []wire.Message{&wire.Probe{}}})
				s.blockMessages(selector{client: loser.name, members: members[1]})
				winner := s.startLimitedClient("C" + members[1])
				_, barrierCount := s.addFilter(simnet.Reset, selector{client: winner.name, types: []wire.Message{&wire.Append{}}})
				waitForWinner := startOperation(func() error {
					_, err := winner.openSession(s.model, quorum.OpenOptions{})
					return err
				})
				s.requireSuccess("wait for the winner", s.waitUntil(func() error { return checkEqual(barrierCount.Load() > 0, true) }))
				// Of two locks with one epoch, a merge keeps the first.
				s.delayMessages(selector{members: members[1], isReply: true, types: []wire.Message{&wire.ListLocks{}}}, 10*time.Millisecond)
				s.restartOnDisk('C', nil)
				s.requireSuccess("wait for C", s.waitUntil(func() error { return checkEqual(s.isVoter('C'), true) }))
				unblock()
				unblockProbes()
				s.requireError("the loser's open", wait(), quorum.ErrLocked)
				winner.killProcess()
				_ = waitForWinner()
			})
		})
	}
}
