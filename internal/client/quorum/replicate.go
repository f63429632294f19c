package quorum

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/spin"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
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

// write is a frame or a chunk that must reach three members.
type write struct {
	lane    transport.Lane
	request wire.Message
	parts   []writePart
	// signal wakes the writer, possibly for an earlier write.
	signal   transport.Signal
	deadline time.Time
	// inFlightCount is the share of stream.inFlightCount that the write releases after its first wait.
	inFlightCount int
}

// writePart is one database's record or chunk in a write.
type writePart struct {
	session *Session
	group   placement.LogGroup
	// guard points into the request, and is set for each receiver.
	guard *wire.Guard
	// hasQuorum is set by a successful replicateWrite, unless members have refused this part and accepted others.
	hasQuorum bool
}

// partProgress is the state of a writePart in one round. It outlives the write while a copy is pending.
type partProgress struct {
	session *Session
	epoch   uint64
	// refusalCount counts the acknowledgements that exclude the part.
	refusalCount int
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
	stream   *stream
	view     *clusterView
	group    *placement.Group
	progress []partProgress
	start    time.Time

	mutex spin.Mutex
	// copies lists the members in order of preference.
	copies               []memberCopy
	copyStorage          [placement.MaxMemberCount]memberCopy
	acknowledgementCount int
	// latestLatency is that of the latest acknowledgement that counted toward the quorum.
	latestLatency          time.Duration
	isNotified, isFinished bool
}

var roundPool = sync.Pool{New: func() any { return new(round) }}

var errRoundSuperseded = errors.New("the generation or the epoch has changed")

// replicateLargeWrite is replicateWrite for one part of size bytes, within the members' transfer windows. Only a valid lease lets it outlast a timeout.
func (s *stream) replicateLargeWrite(w write, size int) error {
	nodes := placement.ListNodes(s.client.view.Load().Groups[s.groupIndex].Members)
	isRepetition := false
	return s.client.commitTransfers.runTransfer(s.client.ctx, nodes, size, func() error {
		if isRepetition {
			if err := w.parts[0].session.CheckLease(); err != nil {
				return err
			}
		}
		isRepetition, w.lane, w.deadline = true, transport.LaneBulk, time.Now().Add(operationTimeout)
		return s.replicateWrite(w)
	})
}

// replicateWrite returns once three members have acknowledged w.
func (s *stream) replicateWrite(w write) error {
	if credit := &s.client.hedgeCredit; credit.Load() < maxHedgeCredit {
		credit.Add(1)
	}
	for ; ; w.inFlightCount = 0 {
		attempt := s.newRound(w)
		err := attempt.runRound()
		if hasPendingCopy := attempt.finishRound(err == nil); !hasPendingCopy {
			clear(attempt.progress)
			*attempt = round{progress: attempt.progress[:0]}
			roundPool.Put(attempt)
		}
		if !errors.Is(err, errRoundSuperseded) {
			return err
		}
	}
}

func (s *stream) newRound(w write) *round {
	view := s.client.view.Load()
	r := roundPool.Get().(*round)
	*r = round{write: w, stream: s, view: view, group: view.Groups[s.groupIndex], progress: r.progress, start: time.Now()}
	for _, part := range w.parts {
		r.progress = append(r.progress, partProgress{session: part.session, epoch: part.session.epoch.Load()})
	}
	r.copies = r.copyStorage[:len(r.group.Members)]
	for index, member := range r.group.Members {
		r.copies[index] = memberCopy{round: r, member: member, peer: view.getPeer(member.Node)}
	}
	slices.SortFunc(r.copies, func(left, right memberCopy) int {
		return cmp.Or(cmp.Compare(left.peer.appends.getPenalty(), right.peer.appends.getPenalty()), cmp.Compare(left.peer.getRank(), right.peer.getRank()))
	})
	return r
}

func (r *round) runRound() error {
	r.exchangeFirstCopies()
	for {
		elapsed := time.Since(r.start)
		additions, hasResult, err := r.examineCopies(elapsed)
		if hasResult {
			return err
		}
		if elapsed > firstAttemptTimeout {
			r.stream.client.requestMapFromAnyNode()
		}
		r.sendCopies(additions)
		r.signal.Wait(min(max(elapsed/2, hedgeMargin), pollInterval))
	}
}

// examineCopies returns the round's result, or else the copies to send.
func (r *round) examineCopies(elapsed time.Duration) (additions []*memberCopy, hasResult bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasQuorumLocked(elapsed) {
		return nil, true, nil
	}
	if err := r.checkProgressLocked(elapsed); err != nil {
		return nil, true, err
	}
	return r.chooseAdditionsLocked(elapsed), false, nil
}

func (r *round) exchangeFirstCopies() {
	if r.inFlightCount > 0 {
		defer r.stream.releaseRecords(r.inFlightCount)
	}
	r.sendFirstCopies()
	r.awaitFirstCopies()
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
	timeout := min(getHedgeDelay(r.stream.getTypicalLatency(r.lane)), pollInterval)
	endpoints := make([]transport.Endpoint, 0, placement.ReplicaCount)
	for index := range min(len(r.copies), placement.ReplicaCount) {
		endpoints = append(endpoints, r.view.endpoints[r.copies[index].member.Node-1])
	}
	// The signal may still be set from an earlier write.
	for isNotified := true; isNotified && !r.hasFirstResult(); {
		isNotified = transport.AwaitReplies(endpoints, r.lane, r.signal, timeout)
	}
}

// hasFirstResult reports whether the write has its quorum, or a copy has failed.
func (r *round) hasFirstResult() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isNotified
}

func (r *round) sendCopies(receivers []*memberCopy) {
	for _, c := range receivers {
		for index, part := range r.parts {
			route := logAddress{part.session.name, part.group}.getRoute(r.group, c.member)
			*part.guard = part.session.buildGuard(route, r.progress[index].epoch, r.view, c.member.Node)
		}
		r.stream.client.options.Network.Send(r.view.endpoints[c.member.Node-1], r.lane, r.request, c)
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
func (r *round) checkProgressLocked(elapsed time.Duration) error {
	isSuperseded := r.stream.client.view.Load().Groups[r.group.Index].Generation != r.group.Generation
	for index := range r.progress {
		part := &r.progress[index]
		if err := part.session.getFailure(); err != nil {
			return err
		}
		isSuperseded = isSuperseded || part.session.epoch.Load() != part.epoch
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
	if len(r.copies)-rejectionCount < r.group.CountMajority() || r.start.Add(elapsed).After(r.deadline) {
		return shortfall
	}
	if isSuperseded {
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
	credit := &r.stream.client.hedgeCredit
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
	for _, part := range r.parts {
		part.session.hedgeCount.Add(1)
	}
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
	typicalLatency := &r.stream.typicalLatencies[r.lane]
	typicalLatency.Add((int64(r.latestLatency) - typicalLatency.Load()) / latencySmoothing)
	isTwoCopy := r.acknowledgementCount < placement.ReplicaCount
	for index, part := range r.progress {
		r.parts[index].hasQuorum = r.isPartDurableLocked(part)
		if isTwoCopy && r.parts[index].hasQuorum {
			part.session.twoCopyCommitCount.Add(1)
		}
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

// isPartDurableLocked requires that the write has its quorum.
func (r *round) isPartDurableLocked(part partProgress) bool {
	return part.refusalCount == 0 || r.acknowledgementCount-part.refusalCount >= placement.ReplicaCount
}

// handleRefusals passes the refusals in reply to their sessions, and returns those that an acknowledgement lists.
func (r *round) handleRefusals(node placement.NodeID, reply *wire.Reply) (refusals []wire.Refusal) {
	if result, isResult := reply.Body.(*wire.AppendResult); isResult {
		refusals = result.Refusals
	} else if reply.Status == wire.StatusOK {
		return nil
	}
	r.stream.client.observeClock(node, reply)
	for index := range r.progress {
		status := reply.Status
		if refusalIndex := slices.IndexFunc(refusals, func(refusal wire.Refusal) bool { return int(refusal.Index) == index }); refusalIndex >= 0 {
			status = refusals[refusalIndex].Status
		}
		if part := &r.progress[index]; part.epoch == part.session.epoch.Load() {
			part.session.handleRefusal(status)
		}
	}
	return refusals
}

// Complete implements transport.Completion.
func (c *memberCopy) Complete(reply *wire.Reply, err error) {
	r := c.round
	elapsed := time.Since(r.start)
	r.stream.client.observeReply(c.member.Node, reply, err)
	var refusals []wire.Refusal
	if err == nil {
		refusals, err = r.handleRefusals(c.member.Node, reply), reply.GetError()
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
		r.isNotified = true
		r.signal.Notify()
		return
	}
	for _, refusal := range refusals {
		r.progress[refusal.Index].refusalCount++
	}
	c.state, r.latestLatency = copyAcknowledged, max(r.latestLatency, latency)
	if r.acknowledgementCount++; r.hasQuorumLocked(elapsed) {
		r.isNotified = true
		r.signal.Notify()
	}
}

func (c *memberCopy) recordHealthLocked(latency time.Duration, err error) {
	switch wire.GetStatus(err) {
	case wire.StatusOK:
		if latency < twoCopyTimeout {
			setFlag(&c.peer.missesAppends, false)
		}
	case wire.StatusStaleGeneration, wire.StatusStaleEpoch, wire.StatusLeaseExpired, wire.StatusDeadlineExpired, wire.StatusStaleReading, wire.StatusConflict:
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
