package quorum

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/channels"
	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// renewalsPerLease is the number of renewals in one lease duration.
	renewalsPerLease = 5
	// attemptsPerRenewal is the number of attempts in one renewal interval while no majority answers.
	attemptsPerRenewal = 8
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

// runRenewals renews all leases at the same time, so that each node gets one message per interval.
func (c *Client) runRenewals() {
	var lastRoundTime time.Time
	for {
		var nextAttempt <-chan time.Time
		if sessions := c.listSessions(); len(sessions) > 0 {
			view := c.view.Load()
			interval := view.LeaseDuration / renewalsPerLease
			isRetry := time.Since(lastRoundTime) < interval
			switch {
			case isRetry:
				// A round gets half an interval, because repeating it adds to the overload that has delayed it.
				limit := c.options.Clock() + view.LeaseDuration - interval*3/2
				sessions = slices.DeleteFunc(sessions, func(s *Session) bool {
					return !s.needsRenewal.Load() && time.Duration(s.leaseDeadline.Load()) > limit
				})
			case lastRoundTime.IsZero():
				// A random phase keeps processes that start together from renewing together.
				lastRoundTime = time.Now().Add(-time.Duration(c.generateRandom() % uint64(interval)))
			default:
				lastRoundTime = time.Now()
			}
			c.renewLeases(view, sessions, isRetry)
			nextAttempt = time.After(interval / attemptsPerRenewal)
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
	if isRetry && len(sessions) > 0 {
		c.requestMapFromAnyNode()
	}
	// A delayed reply must arrive well before the round is repeated.
	lane := transport.LaneControl
	if !isRetry && view.LeaseDuration/renewalsPerLease >= 8*transport.RenewalBatchDelay {
		lane = transport.LaneRenewal
	}
	batches := map[placement.NodeID]*renewalBatch{}
	for _, session := range sessions {
		group := &view.Groups[session.groupIndex]
		attempt := &renewal{session: session, epoch: session.epoch.Load()}
		attempt.missingCount.Store(int32(group.CountMajority()))
		for _, member := range group.Members {
			if batches[member.Node] == nil {
				batches[member.Node] = &renewalBatch{}
			}
			batch := batches[member.Node]
			claim := wire.Claim{Route: getMemberRoute(session.name, group, member), Epoch: attempt.epoch, Token: session.owner.Token}
			batch.request.Claims, batch.renewals = append(batch.request.Claims, claim), append(batch.renewals, attempt)
		}
	}
	sendTime := c.options.Clock()
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		batch := batches[node]
		c.sendRequest(view, node, lane, &batch.request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				batch.countGrants(reply, sendTime, view.LeaseDuration)
			}
		}))
	}
}

func (b *renewalBatch) countGrants(reply *wire.Reply, sendTime, leaseDuration time.Duration) {
	result, err := wire.GetBody[*wire.RenewResult](reply)
	if err != nil || len(result.Statuses) != len(b.renewals) {
		return
	}
	for index, attempt := range b.renewals {
		switch status := result.Statuses[index]; {
		case status == wire.StatusOK && attempt.missingCount.Add(-1) == 0:
			attempt.session.extendLease(sendTime, leaseDuration)
		case status == wire.StatusStaleEpoch && attempt.epoch == attempt.session.epoch.Load():
			attempt.session.startReacquisition()
		}
	}
}
