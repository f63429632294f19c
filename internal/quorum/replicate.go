package quorum

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/spin"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// A replica is late when it has taken twice as long as the write's latest
	// acknowledgement, plus hedgeMargin. That adapts to load and record size.
	hedgeMargin = 500 * time.Microsecond
	// latencySmoothing is the inverse weight of one write in Session.typicalLatency.
	latencySmoothing = 8
	// pollInterval is the longest wait between two examinations of an unfinished write.
	pollInterval = 10 * time.Millisecond
	// Every write earns one credit and a hedge spends hedgeCost, so hedges add at
	// most a tenth to the writes. Without credit, the delay is unbudgetedFactor times longer.
	hedgeCost        = 10
	maxHedgeCredit   = 512 * hedgeCost
	unbudgetedFactor = 16
	// twoCopyTimeout is how long a three-node cluster waits for the third copy.
	twoCopyTimeout = 500 * time.Millisecond
)

func getHedgeDelay(acknowledgementLatency time.Duration) time.Duration {
	return 2*acknowledgementLatency + hedgeMargin
}

// write is a record or a chunk that must reach three members.
type write struct {
	lane    transport.Lane
	request wire.Message
	// guard points into request, and is set for each receiver.
	guard *wire.Guard
	// signal wakes the writer, possibly for an earlier write.
	signal transport.Signal
}

type copyState uint8

const (
	copyUnsent copyState = iota
	copyPending
	copyAcknowledged
	copyFailed
)

// memberCopy is the progress of a write on one member.
type memberCopy struct {
	round  *round
	member placement.Member
	peer   *peer

	state    copyState
	isProbe  bool
	isHedged bool
	// sendTime is relative to the start of the round.
	sendTime time.Duration
	err      error
}

// round is the attempt to replicate a write under one generation and one epoch.
// Acknowledgements from different rounds never add up to a quorum.
type round struct {
	write
	session *Session
	view    *clusterView
	group   *placement.Group
	epoch   uint64
	start   time.Time

	mutex spin.Mutex
	// copies lists the members in order of preference.
	copies               []memberCopy
	copyStorage          [placement.MaxMemberCount]memberCopy
	acknowledgementCount int
	// latestLatency is that of the latest acknowledgement that counted toward the quorum.
	latestLatency time.Duration
	isFinished    bool
}

var roundPool = sync.Pool{New: func() any { return new(round) }}

var errRoundSuperseded = errors.New("the generation or the epoch has changed")

// replicateWrite returns once three members have acknowledged w.
func (s *Session) replicateWrite(w write) error {
	if credit := &s.client.hedgeCredit; credit.Load() < maxHedgeCredit {
		credit.Add(1)
	}
	start := time.Now()
	deadline := start.Add(operationTimeout)
	for {
		attempt := s.newRound(w, start)
		err := attempt.runRound(deadline)
		if hasPendingCopy := attempt.finishRound(err == nil); !hasPendingCopy {
			*attempt = round{}
			roundPool.Put(attempt)
		}
		if !errors.Is(err, errRoundSuperseded) {
			return err
		}
		start = time.Now()
	}
}

func (s *Session) newRound(w write, start time.Time) *round {
	view := s.client.view.Load()
	r := roundPool.Get().(*round)
	*r = round{write: w, session: s, view: view, group: view.Groups[s.groupIndex], epoch: s.epoch.Load(), start: start}
	r.copies = r.copyStorage[:len(r.group.Members)]
	for index, member := range r.group.Members {
		r.copies[index] = memberCopy{round: r, member: member, peer: view.getPeer(member.Node)}
	}
	slices.SortFunc(r.copies, func(left, right memberCopy) int {
		return cmp.Or(cmp.Compare(left.peer.appends.getPenalty(), right.peer.appends.getPenalty()), cmp.Compare(left.peer.rank, right.peer.rank))
	})
	return r
}

func (r *round) runRound(deadline time.Time) error {
	r.sendFirstCopies()
	r.awaitFirstCopies()
	for {
		elapsed := time.Since(r.start)
		additions, hasResult, err := r.examineCopies(elapsed, deadline)
		if hasResult {
			return err
		}
		if elapsed > firstAttemptTimeout {
			r.session.client.requestMapFromAnyNode()
		}
		r.sendCopies(additions)
		r.signal.Wait(min(max(elapsed/2, hedgeMargin), pollInterval))
	}
}

// examineCopies returns the round's result, or else the copies to send.
func (r *round) examineCopies(elapsed time.Duration, deadline time.Time) (additions []*memberCopy, hasResult bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasQuorumLocked(elapsed) {
		return nil, true, nil
	}
	if err := r.checkProgressLocked(elapsed, deadline); err != nil {
		return nil, true, err
	}
	return r.chooseAdditionsLocked(elapsed), false, nil
}

// sendFirstCopies sends to the three preferred members, and to each avoided member that is due a probe.
func (r *round) sendFirstCopies() {
	receivers := make([]*memberCopy, 0, placement.MaxMemberCount)
	for index := range r.copies {
		c := &r.copies[index]
		c.isProbe = r.lane == transport.LaneCommit && c.peer.appends.getPenalty() > 0 && c.peer.appends.startProbe(r.start)
		if index < placement.ReplicaCount || c.isProbe {
			c.state, c.isHedged = copyPending, index >= placement.ReplicaCount
			receivers = append(receivers, c)
		}
	}
	r.sendCopies(receivers)
}

// awaitFirstCopies waits for the preferred members, until a third copy would be late for a typical write.
func (r *round) awaitFirstCopies() {
	timeout := min(getHedgeDelay(time.Duration(r.session.typicalLatency.Load())), pollInterval)
	endpoints := make([]transport.Endpoint, 0, placement.ReplicaCount)
	for index := range min(len(r.copies), placement.ReplicaCount) {
		endpoints = append(endpoints, r.view.endpoints[r.copies[index].member.Node-1])
	}
	transport.AwaitReplies(endpoints, r.lane, r.signal, timeout)
}

func (r *round) sendCopies(receivers []*memberCopy) {
	s := r.session
	for _, c := range receivers {
		*r.guard = s.buildGuard(getMemberRoute(s.name, r.group, c.member), r.epoch, c.peer)
		s.client.options.Network.Send(r.view.endpoints[c.member.Node-1], r.lane, r.request, c)
	}
}

// hasQuorumLocked reports whether the write is durable. Only a group without a standby settles for two copies.
func (r *round) hasQuorumLocked(elapsed time.Duration) bool {
	if r.acknowledgementCount >= placement.ReplicaCount {
		return true
	}
	if len(r.copies) > placement.ReplicaCount || r.acknowledgementCount < r.group.CountMajority() {
		return false
	}
	index := slices.IndexFunc(r.copies, func(c memberCopy) bool { return c.state != copyAcknowledged })
	return r.copies[index].peer.missesAppends.Load() || elapsed > r.latestLatency+twoCopyTimeout
}

// checkProgressLocked returns an error if the round cannot or must not continue.
func (r *round) checkProgressLocked(elapsed time.Duration, deadline time.Time) error {
	s := r.session
	if err := s.getFailure(); err != nil {
		return err
	}
	shortfall := &fanout.ShortfallError{SuccessCount: r.acknowledgementCount, RequiredCount: placement.ReplicaCount}
	rejectionCount := 0
	for _, c := range r.copies {
		if c.err == nil || c.state == copyAcknowledged {
			continue
		}
		shortfall.Failures = append(shortfall.Failures, fanout.Response{Node: c.member.Node, Err: c.err})
		if isRejected(c.err) || errors.Is(c.err, wire.StatusDiskFull) && elapsed > firstAttemptTimeout {
			rejectionCount++
		}
	}
	if len(r.copies)-rejectionCount < r.group.CountMajority() || r.start.Add(elapsed).After(deadline) {
		return shortfall
	}
	if s.epoch.Load() != r.epoch || s.client.view.Load().Groups[s.groupIndex].Generation != r.group.Generation {
		return errRoundSuperseded
	}
	return nil
}

// chooseAdditionsLocked replaces failed and late copies.
func (r *round) chooseAdditionsLocked(elapsed time.Duration) []*memberCopy {
	missingCount := placement.ReplicaCount - r.acknowledgementCount
	for index := range r.copies {
		if c := &r.copies[index]; c.state == copyPending && !c.isHedged && !r.startHedgeLocked(c, elapsed) {
			missingCount--
		}
	}
	var additions []*memberCopy
	for _, state := range []copyState{copyUnsent, copyFailed} {
		for index := range r.copies {
			c := &r.copies[index]
			// The pause before a resend grows with the age of the round.
			if len(additions) < missingCount && c.state == state && (state == copyUnsent || elapsed > c.sendTime+min(c.sendTime/2, maxRetryDelay)) {
				additions = append(additions, c)
			}
		}
	}
	for _, c := range additions {
		c.state, c.sendTime, c.isHedged = copyPending, elapsed, false
	}
	return additions
}

// startHedgeLocked reports whether the pending copy c is so late that another member replaces it.
func (r *round) startHedgeLocked(c *memberCopy, elapsed time.Duration) bool {
	delay := getHedgeDelay(r.latestLatency)
	credit := &r.session.client.hedgeCredit
	hasCredit := credit.Load() >= hedgeCost
	switch {
	case r.acknowledgementCount == 0 && r.lane == transport.LaneBulk:
		delay = transferResendTimeout
	case r.acknowledgementCount == 0:
		delay = firstAttemptTimeout
	case !hasCredit:
		delay *= unbudgetedFactor
	}
	if elapsed-c.sendTime < delay {
		return false
	}
	if c.isHedged = true; hasCredit {
		credit.Add(-hedgeCost)
	}
	r.session.hedgeCount.Add(1)
	return true
}

// finishRound makes later writes avoid each member that a standby has overtaken.
func (r *round) finishRound(hasQuorum bool) (hasPendingCopy bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	hasPendingCopy = slices.ContainsFunc(r.copies, func(c memberCopy) bool { return c.state == copyPending })
	if !hasQuorum {
		return hasPendingCopy
	}
	typicalLatency := &r.session.typicalLatency
	typicalLatency.Add((int64(r.latestLatency) - typicalLatency.Load()) / latencySmoothing)
	isTwoCopy := r.acknowledgementCount < placement.ReplicaCount
	if isTwoCopy {
		r.session.twoCopyCommitCount.Add(1)
	}
	for index := range r.copies {
		c := &r.copies[index]
		if isTwoCopy && c.state != copyAcknowledged {
			setFlag(&c.peer.missesAppends, true)
		}
		if c.state == copyPending && c.isHedged && !c.isProbe {
			c.peer.appends.recordLateness(time.Since(r.start) - c.sendTime)
		}
	}
	return hasPendingCopy
}

// Complete implements transport.Completion.
func (c *memberCopy) Complete(reply *wire.Reply, err error) {
	r := c.round
	elapsed := time.Since(r.start)
	client := r.session.client
	client.observeReply(c.member.Node, reply, err)
	if err == nil && reply.Status != wire.StatusOK {
		client.observeClock(c.member.Node, reply)
		if err = reply.GetError(); r.epoch == r.session.epoch.Load() {
			r.session.handleRefusal(err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latency := elapsed - c.sendTime
	c.recordHealthLocked(latency, err)
	if r.isFinished {
		return
	}
	if c.err = err; err != nil {
		c.state = copyFailed
		r.signal.Notify()
		return
	}
	c.state, r.latestLatency = copyAcknowledged, max(r.latestLatency, latency)
	if r.acknowledgementCount++; r.hasQuorumLocked(elapsed) {
		r.signal.Notify()
	}
}

func (c *memberCopy) recordHealthLocked(latency time.Duration, err error) {
	switch wire.GetStatus(err) {
	case wire.StatusOK:
		if latency < twoCopyTimeout {
			setFlag(&c.peer.missesAppends, false)
		}
	case wire.StatusStaleGeneration, wire.StatusStaleEpoch, wire.StatusLeaseExpired, wire.StatusDeadlineExpired:
		// These refusals concern the session, not the node.
	default:
		latency = failurePenalty
		c.peer.appends.recordLateness(latency)
	}
	if c.isProbe {
		c.isProbe = false
		r := c.round
		c.peer.appends.finishProbe(latency, err == nil && (r.acknowledgementCount == 0 || latency < getHedgeDelay(r.latestLatency)))
	}
}
