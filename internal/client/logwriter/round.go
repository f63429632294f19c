package logwriter

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A write that is much older than timing.PollInterval is examined after each 1/pollAgeDivisor of its age.
const pollAgeDivisor = 32

// partProgress is the state of a writePart in one round. It outlives the write while a copy is pending.
type partProgress struct {
	writer *Writer
	epoch  uint64
	// refusingNodes have sent acknowledgements that exclude the part.
	refusingNodes []placement.NodeID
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
	peer   *cluster.Peer
	// baseline is that of the member's zone at the start of the round.
	baseline time.Duration

	state    copyState
	isProbe  bool
	isHedged bool
	// sendTime is relative to the start of the round.
	sendTime time.Duration
	// hedgeDelay is the age at which the copy was replaced, or 0.
	hedgeDelay time.Duration
	err        error
}

// round is the attempt to replicate a write under one generation and one epoch.
// Acknowledgements from different rounds never add up to a quorum.
type round struct {
	write
	stream   *stream
	view     *cluster.View
	group    *placement.Group
	copyRule *placement.CopyRule
	progress []partProgress
	start    time.Time

	mutex sync.Mutex
	// copies lists the members in order of preference.
	copies               []memberCopy
	copyStorage          [placement.MaxMemberCount]memberCopy
	acknowledgementCount int
	// latestLatency is that of the latest acknowledgement that counted toward the quorum.
	latestLatency time.Duration
	// serviceTime is the highest latency of those acknowledgements, each without the baseline of its zone.
	serviceTime            time.Duration
	isNotified, isFinished bool
}

var roundPool = sync.Pool{New: func() any { return new(round) }}

var errRoundSuperseded = errors.New("the generation or the epoch has changed")

func (s *stream) newRound(w write) *round {
	view := s.client.GetView()
	r := roundPool.Get().(*round)
	*r = round{write: w, stream: s, view: view, group: view.Groups[s.groupIndex], copyRule: view.GetCopyRule(), progress: r.progress, start: time.Now()}
	for _, part := range w.parts {
		r.progress = append(r.progress, partProgress{writer: part.writer, epoch: part.writer.lease.GetEpoch()})
	}
	r.copies = r.copyStorage[:len(r.group.Members)]
	for index, member := range r.group.Members {
		r.copies[index] = memberCopy{round: r, member: member, peer: view.GetPeer(member.Node), baseline: view.GetZoneBaseline(member.Node)}
	}
	slices.SortFunc(r.copies, func(left, right memberCopy) int {
		return cmp.Or(cmp.Compare(left.peer.Appends.GetPenalty(), right.peer.Appends.GetPenalty()), cmp.Compare(left.peer.GetRank(), right.peer.GetRank()))
	})
	r.spreadFirstCopies()
	return r
}

// spreadFirstCopies gives the third position to the most preferred member with which the first two make the write durable.
func (r *round) spreadFirstCopies() {
	const thirdIndex = placement.ReplicaCount - 1
	for index := thirdIndex; index < len(r.copies); index++ {
		if c := r.copies[index]; r.isDurable([]placement.NodeID{r.copies[0].member.Node, r.copies[1].member.Node, c.member.Node}) {
			copy(r.copies[thirdIndex+1:index+1], r.copies[thirdIndex:index])
			r.copies[thirdIndex] = c
			return
		}
	}
}

func (r *round) runRound() error {
	r.exchangeFirstCopies()
	for {
		elapsed := time.Since(r.start)
		additions, hasResult, err := r.examineCopies(elapsed)
		if hasResult {
			return err
		}
		if elapsed > timing.FirstAttemptTimeout {
			r.stream.client.RequestMapFromAnyNode()
		}
		r.sendCopies(additions)
		r.signal.Wait(min(max(elapsed/2, timing.HedgeMargin), max(timing.PollInterval, min(elapsed/pollAgeDivisor, time.Until(r.deadline)))))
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
		c.isProbe = r.class == transport.ClassCommit && c.peer.Appends.GetPenalty() > 0 && c.peer.Appends.StartProbe(r.start, r.getProbeInterval(index))
		if index < placement.ReplicaCount || c.isProbe {
			c.state, c.isHedged = copyPending, index >= placement.ReplicaCount
			receivers = append(receivers, c)
		}
	}
	r.sendCopies(receivers)
	r.getJitter().CountWrite()
}

// awaitFirstCopies waits for the preferred members, until a third copy would be late for a typical write.
func (r *round) awaitFirstCopies() {
	timeout := min(getHedgeDelay(r.stream.getTypicalLatency(r.class)), timing.PollInterval)
	endpoints := make([]transport.Endpoint, 0, placement.ReplicaCount)
	for index := range min(len(r.copies), placement.ReplicaCount) {
		endpoints = append(endpoints, r.view.GetEndpoint(r.copies[index].member.Node))
	}
	// The signal may still be set from an earlier write.
	for isNotified := true; isNotified && !r.hasFirstResult(); {
		isNotified = transport.AwaitReplies(endpoints, r.class, r.signal, timeout)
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
			route := cluster.LogAddress{Name: part.writer.lease.Name, Group: part.group}.GetRoute(r.group, c.member)
			*part.guard = part.writer.lease.BuildGuard(route, r.progress[index].epoch, r.view, c.member.Node)
			if part.writer.hasUnverifiedContent() {
				part.guard.Deadline = wire.NodeTime{}
			}
		}
		r.stream.client.Network.Send(r.view.GetEndpoint(c.member.Node), r.class, r.request, c)
	}
}
