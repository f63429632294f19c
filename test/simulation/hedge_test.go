package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// measureCommits commits count times to each session, and returns the 99th percentile of the latency.
func (s *scenario) measureCommits(sessions []*session, count int) (p99 time.Duration, hedgesPerThousand int64) {
	sumHedges := func() (sum int64) {
		for _, owner := range sessions {
			sum += int64(owner.volume.GetStatus().HedgeCount)
		}
		return sum
	}
	var latencies []time.Duration
	initialCount := sumHedges()
	for range count {
		errs, durations := commitTogether(sessions)
		s.requireSuccess("commit", errors.Join(errs...))
		latencies = append(latencies, durations...)
	}
	slices.Sort(latencies)
	p99, hedgesPerThousand = latencies[len(latencies)*99/100], 1000*(sumHedges()-initialCount)/int64(len(latencies))
	s.t.Logf("p99 is %v, with %d hedges per 1,000 commits", p99, hedgesPerThousand)
	return p99, hedgesPerThousand
}

// findReceiver returns a node to which the next commit of owner goes.
func (s *scenario) findReceiver(owner *session) (receiver *nodeHost) {
	defer s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if receiver == nil && countRecords(message) > 0 {
			receiver = s.findNode(message.Server)
		}
		return simnet.Deliver
	})()
	owner.requireCommit(1, "value")
	return receiver
}

func TestJitterCausesFewHedgesAndHidesNoSlowNode(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		s.network.SetConditions(simnet.Conditions{Jitter: time.Millisecond})
		sessions := s.openBusyDatabases(2)
		s.measureCommits(sessions, 200)
		healthyP99, hedgesPerThousand := s.measureCommits(sessions, 1500)
		s.requireAtMost("hedges per 1,000 commits", hedgesPerThousand, 20)
		s.findReceiver(sessions[0]).disk.SetLatency(20 * time.Millisecond)
		slowP99, _ := s.measureCommits(sessions, 1500)
		s.requireAtMost("percent of the healthy p99", int64(100*slowP99/healthyP99), 125)
	})
}

// measureStalledCommit holds a commit's first three copies, and delivers one of them after delay.
func (s *scenario) measureStalledCommit(owner *session, delay time.Duration) time.Duration {
	var receivers []string
	holdCopies := func(first, end int) (release func()) {
		return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if countRecords(message) == 0 {
				return simnet.Deliver
			}
			if !slices.Contains(receivers, message.Server) {
				receivers = append(receivers, message.Server)
			}
			if rank := slices.Index(receivers, message.Server); first <= rank && rank < end {
				return simnet.Hold
			}
			return simnet.Deliver
		})
	}
	start := time.Now()
	time.AfterFunc(delay, holdCopies(0, 1))
	defer holdCopies(1, placement.ReplicaCount)()
	s.requireSuccess("commit", owner.fillBlocks(1, 1, 'v'))
	return time.Since(start)
}

func TestStandbysGetFrameWhoseFirstAcknowledgementIsLate(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		const delay = timing.OperationTimeout - time.Second
		owner := s.openOn(memberLetters)
		s.requireAtMost("milliseconds after the first acknowledgement", (s.measureStalledCommit(owner, delay) - delay).Milliseconds(), 10)
	})
}

// fixedReplier gives one reply to all requests of requestType.
type fixedReplier struct {
	transport.Handler
	requestType wire.Type
	reply       *wire.Reply
}

func (h fixedReplier) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	if request.GetType() == h.requestType {
		responder.QueueReply(h.reply)
	} else {
		h.Handler.HandleRequest(peer, request, responder)
	}
}

func (h *nodeHost) replaceReplies(example wire.Message, reply *wire.Reply) {
	h.getProcess().Serve(fixedReplier{h.node, example.GetType(), reply})
}

func TestAcknowledgementWithInvalidRefusalCountsAsFailure(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		owner := s.openOn(memberLetters)
		receiver := s.findReceiver(owner)
		receiver.replaceReplies(&wire.Append{}, &wire.Reply{Body: &wire.AppendResult{Refusals: []wire.Refusal{{Index: 1, Status: wire.StatusStaleEpoch}}}})
		recordCount := s.sumMessages(countRecords)
		owner.requireCommit(1, "second")
		s.requireEqual("copies sent", recordCount.Load(), int64(4))
	})
}

// Each node has failed once, and no commit follows that could probe it before the process chooses its group.
func TestLogsShareGroupAlthoughAllNodesAreAvoided(t *testing.T) {
	runScenarioWith(t, useOverloadSettings, func(s *scenario) {
		time.AfterFunc(100*time.Millisecond, s.blockMessages(selectTypes("", &wire.Append{})))
		s.visitNodes(func(host *nodeHost) { host.disk.SetLatency(10 * time.Millisecond) })
		owner := s.startLimitedClient(memberLetters)
		sessions := []*session{owner.requireSession(s.model), owner.requireSession(s.addDatabase("other"))}
		s.requireEqual("the home groups differ", s.Layout.GetLockGroup("db") != s.Layout.GetLockGroup("other"), true)
		time.Sleep(3 * time.Second)
		s.visitNodes(func(host *nodeHost) { host.disk.SetLatency(0) })
		s.measureCommits(sessions, 10)
		s.requireSharedGroup(sessions)
	})
}
