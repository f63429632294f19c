package quorum

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// renewalsPerLease is the number of renewals in one lease duration.
	renewalsPerLease = 5
	// A process with minIdleSessionCount leases sends a message to most nodes in each round. While
	// it commits nothing it renews less often, because those messages are most of an idle node's work.
	idleRenewalsPerLease = 3
	minIdleSessionCount  = 16
	// A round is not repeated before its timeout, because that adds to the overload that has delayed it.
	roundTimeoutsPerLease = 10
	// attemptsPerLease is the number of attempts in one lease duration after that timeout.
	attemptsPerLease = 40
	// minRenewalInterval limits the rate of renewals that refusals request.
	minRenewalInterval = 10 * time.Millisecond
)

func (c *Client) listSessions() []*Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.sessions)
}

// startRenewals renews the session's lease until it fails or is closed.
func (s *Session) startRenewals() {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions = append(c.sessions, s); len(c.sessions) == 1 {
		channels.Notify(c.renewalRequest)
	}
}

// requestRenewal renews the lease ahead of the schedule.
func (s *Session) requestRenewal() {
	s.needsRenewal.Store(true)
	channels.Notify(s.client.renewalRequest)
}

// renewalSchedule decides when a round renews all leases.
type renewalSchedule struct {
	// roundTime is zero before the first round.
	roundTime time.Time
	interval  time.Duration
	// lsnSum is the sum of the sessions' LSNs at roundTime.
	lsnSum uint64
}

// startRound records a round at now, and chooses the time until the next.
func (r *renewalSchedule) startRound(now time.Time, sessions []*Session, leaseDuration time.Duration) {
	var lsnSum uint64
	for _, session := range sessions {
		lsnSum += session.getCommitted().LSN
	}
	r.interval = leaseDuration / renewalsPerLease
	if lsnSum == r.lsnSum && len(sessions) >= minIdleSessionCount {
		r.interval = leaseDuration / idleRenewalsPerLease
	}
	r.roundTime, r.lsnSum = now, lsnSum
}

// runRenewals renews all leases at the same time, so that each node gets one message per interval.
func (c *Client) runRenewals() {
	var schedule renewalSchedule
	for {
		var nextAttempt <-chan time.Time
		if sessions := c.listSessions(); len(sessions) > 0 {
			view := c.view.Load()
			roundTimeout := view.LeaseDuration / roundTimeoutsPerLease
			isRetry := time.Since(schedule.roundTime) < schedule.interval
			switch {
			case isRetry:
				limit := c.options.Clock() + view.LeaseDuration - schedule.interval - roundTimeout
				sessions = slices.DeleteFunc(sessions, func(s *Session) bool {
					return !s.needsRenewal.Load() && s.term.Load().deadline > limit
				})
			case schedule.roundTime.IsZero():
				// A random phase keeps processes that start together from renewing together.
				phase := time.Duration(c.generateRandom() % uint64(view.LeaseDuration/renewalsPerLease))
				schedule.startRound(time.Now().Add(-phase), sessions, view.LeaseDuration)
			default:
				schedule.startRound(time.Now(), sessions, view.LeaseDuration)
			}
			c.renewLeases(view, sessions, isRetry)
			c.selector.updateTargets(view)
			nextAttempt = time.After(view.LeaseDuration / attemptsPerLease)
			_ = clock.Sleep(c.ctx, minRenewalInterval) // The select below handles the end of the client.
		}
		select {
		case <-nextAttempt:
		case <-c.renewalRequest:
		case <-c.ctx.Done():
			return
		}
	}
}

// renewal counts the grants of one attempt to renew one session.
type renewal struct {
	session      *Session
	epoch        uint64
	missingCount atomic.Int32
}

// renewalBatch is the renewals that go to one node.
type renewalBatch struct {
	request  wire.Renew
	renewals []*renewal
}

func (c *Client) renewLeases(view *clusterView, sessions []*Session, isRetry bool) {
	defer panics.Recover(func(err error) {
		for _, session := range sessions {
			session.setFailure(err)
		}
	})
	if len(sessions) == 0 {
		return
	}
	if isRetry {
		c.requestMapFromAnyNode()
	}
	// A delayed reply must arrive well before the round is repeated.
	lane := transport.LaneControl
	if !isRetry && view.LeaseDuration/roundTimeoutsPerLease >= 4*transport.RenewalBatchDelay {
		lane = transport.LaneRenewal
	}
	batches := map[placement.NodeID]*renewalBatch{}
	// The members of each log's group get a request even without a claim, because the next renewal confirms the clock in their replies.
	addBatches := func(group *placement.Group) {
		for _, member := range group.Members {
			if batches[member.Node] == nil {
				batches[member.Node] = &renewalBatch{}
			}
		}
	}
	for _, index := range c.selector.listGroups() {
		addBatches(view.Groups[index])
	}
	for _, session := range sessions {
		group := view.Groups[session.groupIndex]
		attempt := &renewal{session: session, epoch: session.epoch.Load()}
		attempt.missingCount.Store(int32(group.CountMajority()))
		addBatches(group)
		addBatches(view.getLogGroup(session.getLogAddress()))
		for _, member := range group.Members {
			batch := batches[member.Node]
			claim := wire.Claim{Route: getHomeAddress(session.name).getRoute(group, member), Epoch: attempt.epoch, Token: session.owner.Token}
			batch.request.Claims, batch.renewals = append(batch.request.Claims, claim), append(batch.renewals, attempt)
		}
	}
	term := c.startLeaseTerm()
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		batch := batches[node]
		c.sendRequest(view, node, lane, &batch.request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				batch.countGrants(reply, term)
			}
		}))
	}
}

func (b *renewalBatch) countGrants(reply *wire.Reply, term *leaseTerm) {
	result, err := wire.GetBody[*wire.RenewResult](reply)
	if err != nil || len(result.Statuses) != len(b.renewals) {
		return
	}
	for index, attempt := range b.renewals {
		switch status := result.Statuses[index]; {
		case status == wire.StatusOK && attempt.missingCount.Add(-1) == 0:
			attempt.session.extendLease(term)
		case status == wire.StatusStaleEpoch && attempt.epoch == attempt.session.epoch.Load():
			if attempt.missingCount.Load() > 0 {
				attempt.session.suspendLease(term)
			}
			attempt.session.startReacquisition()
		}
	}
}
