package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

var handoverCountFlag = flag.Uint64("handovers", 30, "the number of runs of TestRandomHandoversAdmitNoPlainOpen")

// The requester's first grant reaches only C, which has the reservations. D and E have missed the whole handover.
func TestPartialGrantEndsNoReservation(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.blockMessages(selectTypes("DE", &wire.Handover{}))
		requester, waitForRequester := s.requestHandover(nil)
		unblock := s.blockMessages(selector{client: requester.name, types: []wire.Message{&wire.Acquire{}}})
		s.awaitHandoverRequest(owner)
		waitForOwner := startOperation(func() error { return checkEqual(owner.tryHandover(), true) })
		time.Sleep(wire.HandoverLifetime * 3 / 2)
		const token = 7
		s.requireSuccess("grant on C", s.callMember('C', &wire.Acquire{Route: s.getRoute('C'), Epoch: owner.record.Epoch + 1, Owner: wire.Owner{Token: token}, HandoverToken: token}))
		s.requireSuccess("withdraw the grant", s.callMember('C', &wire.Release{Claim: wire.Claim{Route: s.getRoute('C'), Token: token}}))

		_, err := s.startLimitedClient("CDE").openSession(s.model, quorum.OpenOptions{LockTimeout: new(time.Second)})
		s.requireError("plain open", err, quorum.ErrLocked)
		// A plain open whose probes have preceded the handover.
		err = s.callMember('C', &wire.Acquire{Route: s.getRoute('C'), Epoch: owner.record.Epoch + 2, Owner: wire.Owner{Token: token + 1}})
		s.requireError("a plain open's request for an epoch", err, wire.StatusLeaseHeld)
		unblock()
		_, err = waitForRequester()
		s.requireSuccess("the requester's open", err)
		s.requireSuccess("the owner has handed over", waitForOwner())
	})
}

// Clients lose messages, and in every second run the requester dies. Either it or the owner must end up with the database.
func TestRandomHandoversAdmitNoPlainOpen(t *testing.T) {
	for seed := range *handoverCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScenarioWith(t, useLongLease, func(s *scenario) { s.handOverWithMessageLoss(seed) })
		})
	}
}

func (s *scenario) handOverWithMessageLoss(seed uint64) {
	owner, contender := s.openOn(memberLetters), s.startLimitedClient(memberLetters)
	owner.requireCommit(0, "before")
	var contenderEnd time.Time
	waitForContender := startOperation(func() error {
		_, err := contender.openSession(s.model, quorum.OpenOptions{LockTimeout: new(3 * s.Lease)})
		contenderEnd = time.Now()
		return err
	})
	hasEvictedOwner := s.watchEviction(owner, contender)
	random := rand.New(rand.NewPCG(seed, 0))
	lossRate, killDelay := 0.1+0.3*random.Float64(), time.Duration(random.Int64N(int64(time.Millisecond)<<random.IntN(10)))
	var mutex sync.Mutex
	endLoss := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		mutex.Lock()
		defer mutex.Unlock()
		// Without its renewals, an owner would lose the lease regardless of a handover.
		if _, isRenewal := message.Request.(*wire.Renew); isRenewal || !strings.HasPrefix(message.Client, "client-") || random.Float64() >= lossRate {
			return simnet.Deliver
		}
		return []simnet.Action{simnet.Drop, simnet.Reset, simnet.Reset}[random.IntN(3)]
	})
	requester, waitForOpen := s.requestHandover(nil)
	var requesterEnd time.Time
	waitForRequester := startOperation(func() error {
		_, err := waitForOpen()
		requesterEnd = time.Now()
		return err
	})
	_, barrierCount := s.addFilter(simnet.Deliver, selector{client: requester.name, types: []wire.Message{&wire.Append{}}, minLSN: owner.volume.GetStatus().LSN + 1})
	killRequester := sync.OnceFunc(func() {
		if seed%2 == 1 {
			time.AfterFunc(killDelay, requester.killProcess)
		}
	})
	for deadline := time.Now().Add(s.Lease); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if owner.isHandoverRequested.Swap(false) && owner.volume.HandOver(s.ctx, killRequester) {
			break
		}
	}
	hasRequesterEnded := waitForRequester() != nil || seed%2 == 1
	endLoss()
	if waitForContender() == nil {
		s.requireEqual("the plain open has evicted the owner", hasEvictedOwner(), false)
		// The requester's barrier ends the ownership, even if the requester then dies or times out.
		s.requireEqual("the plain open follows the requester's barrier", barrierCount.Load() > 0, true)
		// A failed open returns after its release and its withdrawal.
		s.requireEqual("the plain open follows the requester's end", hasRequesterEnded && contenderEnd.After(requesterEnd.Add(-2*timing.ReleaseTimeout)), true)
	}
}

// watchEviction returns a function that reports whether contender has sent a record before the lease of owner had ended.
func (s *scenario) watchEviction(owner *session, contender *client) (hasEvicted func() bool) {
	var isEvicted atomic.Bool
	checkOwner := sync.OnceFunc(func() {
		isEvicted.Store(true)
		go func() {
			// CheckLease takes simulated time only if it waits for a lease that has not ended.
			start := time.Now()
			isEvicted.Store(owner.volume.CheckLease() == nil || time.Since(start) > 0)
		}()
	})
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if _, isAppend := message.Request.(*wire.Append); isAppend && message.Client == contender.name {
			checkOwner()
		}
		return simnet.Deliver
	})
	return isEvicted.Load
}
