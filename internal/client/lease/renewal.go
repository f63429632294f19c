package lease

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// minIdleLeaseCount is the number of leases from which a round sends a message to most nodes.
const minIdleLeaseCount = 16

// StartRenewals renews the lease until it fails or is closed.
func (l *Lease) StartRenewals() {
	l.manager.addLease(l)
	l.manager.startWatches(l.Client.GetView(), l)
}

// RequestRenewal renews the lease ahead of the schedule.
func (l *Lease) RequestRenewal() {
	if !l.state.Load().needsRenewal {
		l.updateState(func(s *state) { s.needsRenewal = true })
	}
	channels.Notify(l.manager.renewalRequest)
}

// renewalSchedule decides when a round renews all leases.
type renewalSchedule struct {
	// roundTime is zero before the first round.
	roundTime time.Time
	interval  time.Duration
	// lsnSum is the sum of the leases' LSNs at roundTime.
	lsnSum uint64
}

// startRound records a round at now, and chooses the time until the next.
func (r *renewalSchedule) startRound(now time.Time, leases []*Lease, leaseDuration time.Duration) {
	var lsnSum uint64
	for _, lease := range leases {
		committed, _ := lease.log.GetPositions()
		lsnSum += committed.LSN
	}
	r.interval = leaseDuration / timing.RenewalsPerLease
	if lsnSum == r.lsnSum && len(leases) >= minIdleLeaseCount {
		r.interval = leaseDuration / timing.IdleRenewalsPerLease
	}
	r.roundTime, r.lsnSum = now, lsnSum
}

// runRenewals renews all leases at the same time, so that each node gets one message per interval.
func (m *Manager) runRenewals() {
	var schedule renewalSchedule
	for {
		var nextAttempt <-chan time.Time
		if leases := m.listRenewedLeases(); len(leases) > 0 {
			view := m.client.GetView()
			m.startWatches(view, leases...)
			roundTimeout := view.LeaseDuration / timing.RoundTimeoutsPerLease
			isRetry := time.Since(schedule.roundTime) < schedule.interval
			switch {
			case isRetry:
				limit := m.client.Clock() + view.LeaseDuration - schedule.interval - roundTimeout
				leases = slices.DeleteFunc(leases, func(l *Lease) bool {
					return !l.state.Load().needsRenewal && l.GetTerm().deadline > limit
				})
			case schedule.roundTime.IsZero():
				// A random phase keeps processes that start together from renewing together.
				phase := time.Duration(m.client.GenerateRandom() % uint64(view.LeaseDuration/timing.RenewalsPerLease))
				schedule.startRound(time.Now().Add(-phase), leases, view.LeaseDuration)
			default:
				schedule.startRound(time.Now(), leases, view.LeaseDuration)
			}
			m.renewLeases(view, leases, isRetry)
			m.selector.UpdateTargets(view, m.listRenewedLeases())
			nextAttempt = time.After(view.LeaseDuration / timing.AttemptsPerLease)
			_ = clock.Sleep(m.client.GetContext(), timing.MinRenewalInterval) // The select below handles the end of the client.
		}
		select {
		case <-nextAttempt:
		case <-m.renewalRequest:
		case <-m.client.GetContext().Done():
			return
		}
	}
}

// renewal counts the grants of one attempt to renew one lease.
type renewal struct {
	lease        *Lease
	epoch        uint64
	missingCount atomic.Int32
	// unverifiedAllowance is the number of further answers of unverified processes that start no verification.
	unverifiedAllowance atomic.Int32
	// restartAllowance is the number of further replies of unverified processes, voters or not, that leave the term valid.
	restartAllowance atomic.Int32
}

// renewalBatch is the renewals that go to one node.
type renewalBatch struct {
	node     placement.NodeID
	request  wire.Renew
	renewals []*renewal
	// movedLeases and movedLSNs have one element for each of request.MovedLogs.
	movedLeases []*Lease
	movedLSNs   []uint64
}

func (m *Manager) renewLeases(view *cluster.View, leases []*Lease, isRetry bool) {
	defer panics.Recover(func(err error) {
		for _, lease := range leases {
			lease.setFailure(err)
		}
	})
	leases = slices.DeleteFunc(leases, func(l *Lease) bool {
		if l.state.Load().isReleased() {
			l.sendOwnerStep(wire.HandoverReserve)
			l.startReacquisition() // A renewal would prolong the lease on a member that has missed the release.
			return true
		}
		return l.checkNoLoss(view) != nil
	})
	if len(leases) == 0 {
		return
	}
	if isRetry {
		m.client.RequestMapFromAnyNode()
	}
	// A delayed reply must arrive well before the round is repeated.
	class := transport.ClassControl
	if !isRetry && view.LeaseDuration/timing.RoundTimeoutsPerLease >= 4*transport.RenewalBatchDelay {
		class = transport.ClassRenewal
	}
	batches := map[placement.NodeID]*renewalBatch{}
	// The members of each log's group get a request even without a claim, because the next renewal confirms the clock in their replies.
	addBatches := func(group *placement.Group) {
		for _, member := range group.Members {
			if batches[member.Node] == nil {
				batches[member.Node] = &renewalBatch{node: member.Node, request: wire.Renew{BootID: view.GetBootID(member.Node), WatchID: m.watches.watchID}}
			}
		}
	}
	for _, index := range m.selector.ListGroups() {
		addBatches(view.Groups[index])
	}
	for _, lease := range leases {
		group := view.Groups[lease.HomeGroup]
		attempt := &renewal{lease: lease, epoch: lease.GetEpoch()}
		attempt.missingCount.Store(int32(group.CountMajority()))
		attempt.restartAllowance.Store(int32(group.CountMajority() - 1))
		if !isRetry {
			attempt.unverifiedAllowance.Store(int32(len(group.Members) - group.CountMajority()))
		}
		addBatches(group)
		committed, _ := lease.log.GetPositions()
		logAddress := cluster.LogAddress{Name: lease.Name, Group: committed.Next}
		if logGroup := view.GetLogGroup(logAddress); committed.Next != placement.HomeGroup {
			addBatches(logGroup)
			for _, member := range logGroup.Members {
				batch := batches[member.Node]
				batch.request.MovedLogs = append(batch.request.MovedLogs, lease.BuildClaim(logAddress.GetRoute(logGroup, member), attempt.epoch))
				batch.movedLeases, batch.movedLSNs = append(batch.movedLeases, lease), append(batch.movedLSNs, committed.LSN)
			}
		}
		for _, member := range group.Members {
			batch := batches[member.Node]
			claim := lease.BuildClaim(cluster.GetHomeAddress(lease.Name).GetRoute(group, member), attempt.epoch)
			if !lease.isProcessVerified(member.Node, batch.request.BootID) {
				batch.request.UnverifiedIndexes = append(batch.request.UnverifiedIndexes, uint32(len(batch.renewals)))
			}
			batch.request.Claims, batch.renewals = append(batch.request.Claims, claim), append(batch.renewals, attempt)
			batch.request.CommittedLSNs = append(batch.request.CommittedLSNs, committed.LSN)
		}
	}
	term := StartTerm(m.client)
	processes := term.listProcesses()
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		batch := batches[node]
		batch.request.CommittedLSNs = append(batch.request.CommittedLSNs, batch.movedLSNs...)
		m.client.SendRequest(view, node, class, &batch.request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				batch.countRestarts(reply.Clock.BootID, term)
				batch.countGrants(reply, term, processes)
			}
		}))
	}
}

// countRestarts ends the term of each lease for which a majority has answered with unverified processes. After a
// restore of all servers they do not know of that term, and grant the lease to another owner as soon as they vote.
func (b *renewalBatch) countRestarts(bootID uint64, term Term) {
	for _, attempt := range b.renewals {
		if bootID != 0 && !attempt.lease.isProcessVerified(b.node, bootID) && attempt.restartAllowance.Add(-1) < 0 {
			attempt.lease.updateState(func(s *state) {
				previousDeadline := s.term.deadline
				if s.suspendTerm(term); s.term.deadline < previousDeadline {
					s.restartWaitEnd = time.Now().Add(timing.OperationTimeout)
				}
			})
		}
	}
}

// countGrants extends each lease that a majority of verified processes has renewed, which verifies processes.
func (b *renewalBatch) countGrants(reply *wire.Reply, term Term, processes *processSet) {
	result, err := wire.GetBody[*wire.RenewResult](reply)
	if err != nil || len(result.Statuses) != len(b.renewals) || len(result.CheckpointLSNs) != len(b.renewals) {
		return
	}
	for _, end := range result.LogEnds {
		if index := int(end.Index); index < len(b.renewals) {
			b.renewals[index].lease.checkNoCloneRecord(end.Last)
		} else if index -= len(b.renewals); index < len(b.movedLeases) {
			b.movedLeases[index].checkNoCloneRecord(end.Last)
		}
	}
	for index, attempt := range b.renewals {
		attempt.lease.checkNoCloneCheckpoint(result.CheckpointLSNs[index])
		if _, isListed := slices.BinarySearch(result.HandoverIndexes, uint32(index)); isListed {
			attempt.lease.NotifyHandoverRequest()
		}
		switch status := result.Statuses[index]; {
		case status == wire.StatusStaleReading || status == wire.StatusOK && !attempt.lease.isProcessVerified(b.node, reply.Clock.BootID):
			if attempt.missingCount.Load() > 0 && attempt.unverifiedAllowance.Add(-1) < 0 {
				attempt.lease.startVerification()
			}
		case status == wire.StatusOK && attempt.missingCount.Add(-1) == 0:
			attempt.lease.verifiedProcesses.Store(processes)
			attempt.lease.updateState(func(s *state) { s.extendTerm(term) })
		case status == wire.StatusEvicted && !attempt.lease.state.Load().isReleased() && attempt.epoch == attempt.lease.GetEpoch():
			attempt.lease.handleEviction()
		case status == wire.StatusStaleEpoch && attempt.epoch == attempt.lease.GetEpoch():
			if attempt.missingCount.Load() > 0 {
				attempt.lease.updateState(func(s *state) { s.suspendTerm(term) })
			}
			attempt.lease.startReacquisition()
		}
	}
}

// checkNoCloneRecord fails the lease if last, which a member has accepted under the owner's epoch, is a record that the owner has not sent.
func (l *Lease) checkNoCloneRecord(last wire.Position) {
	if l.state.Load().knowsLogEnd && l.log.IsForeign(last) {
		l.setFailure(fmt.Errorf("a clone of this process has written LSN %d", last.LSN))
	}
}

// checkNoCloneCheckpoint fails the lease if a clone of the process has stored a checkpoint, or named a commit in a renewal, beyond the owner's log.
// Outside the home group no conflict would stop the owner's next record, once the members have forgotten the log.
func (l *Lease) checkNoCloneCheckpoint(checkpointLSN uint64) {
	if !l.state.Load().knowsLogEnd {
		return
	}
	if committed, _ := l.log.GetPositions(); checkpointLSN > committed.LSN {
		l.setFailure(fmt.Errorf("a clone of this process has committed LSN %d, above the last commit at LSN %d", checkpointLSN, committed.LSN))
	}
}
