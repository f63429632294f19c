package node

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// chooseSources returns the responses to request of enough other members. isResuming says that they suffice only for catchup.Quorum.CanResume.
func (n *Node) chooseSources(clusterMap *placement.Map, request *wire.ListLocks, awaitsAll bool) (sources []fanout.Response, isResuming bool, err error) {
	row := clusterMap.Groups[request.Group]
	quorum := catchup.Quorum{Map: clusterMap, Row: row, Self: n.options.ID, HasOwnCopy: func() bool {
		return n.locks.GetCatchUpGeneration(row.Index) > 0 && !n.disk.HasOldCopy(clusterMap, row.Index)
	}}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	quorum.CatchUpGeneration = g.CatchUpGeneration
	g.mutex.Unlock()
	candidates, _ := quorum.ListCandidates()
	collector := n.listRemoteLocks(clusterMap, request, candidates)
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	quorum.HasProvenCopy = !n.isVoter(row.Index) && n.disk.HasProvenCopy(clusterMap, row)
	quorum.ProvenGeneration = n.disk.GetProvenGeneration(clusterMap, row.Index)
	var answers catchup.Answers
	for quorum.AwaitsAnswer(answers, awaitsAll) && collector.ReceiveResponse(ctx) == nil {
		n.excludeOldSources(collector)
		answers = classifyResponses(clusterMap, collector)
	}
	selected := quorum.SelectSources(answers)
	var awaited []placement.NodeID
	switch requiredCount := quorum.CountRequiredSources(answers); {
	case len(selected) >= requiredCount:
		sources = slices.DeleteFunc(collector.Successes, func(response fanout.Response) bool { return !slices.Contains(selected, response.Node) })
	case quorum.CanResume(answers):
		sources, isResuming = collector.Successes, true
	default:
		awaited = slices.DeleteFunc(candidates, func(node placement.NodeID) bool { return answers[node].HasCopy() })
		err = &fanout.ShortfallError{SuccessCount: len(selected), RequiredCount: requiredCount, Failures: collector.Failures}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.awaitedNodes = awaited
	return sources, isResuming, err
}

// classifyResponses takes a node for blank only from the process in clusterMap, whose registration shows whether it can have voted.
func classifyResponses(clusterMap *placement.Map, collector *fanout.Collector) catchup.Answers {
	answers := catchup.Answers{}
	for _, response := range slices.Concat(collector.Successes, collector.Failures) {
		switch {
		case errors.Is(response.Err, wire.StatusBlank) && response.Reply.Clock.BootID == clusterMap.GetNode(response.Node).BootID:
			answers[response.Node] = catchup.Blank
		case errors.Is(response.Err, wire.StatusBlank), errors.Is(response.Err, wire.StatusNotReady):
			answers[response.Node] = catchup.NotReady
		case response.Err != nil:
			answers[response.Node] = catchup.Failed
		case response.Reply.Body.(*wire.LockList).IsVoter:
			answers[response.Node] = catchup.Voter
		case response.Reply.Body.(*wire.LockList).WasVoter:
			answers[response.Node] = catchup.FormerVoter
		default:
			answers[response.Node] = catchup.Restarted
		}
	}
	return answers
}

func selectVoters(responses []fanout.Response) []fanout.Response {
	return slices.DeleteFunc(slices.Clone(responses), func(response fanout.Response) bool {
		return !response.Reply.Body.(*wire.LockList).IsVoter
	})
}

func hasResponse(responses []fanout.Response, node placement.NodeID) bool {
	return slices.ContainsFunc(responses, func(response fanout.Response) bool { return response.Node == node })
}

func countMissingVoters(row *placement.Group, sources []fanout.Response) int {
	return catchup.CountMissingVoters(row, len(selectVoters(sources)))
}

// fetchMissingVoters returns the responses to request of further voters, if those can complete the leases of sources.
func (n *Node) fetchMissingVoters(clusterMap *placement.Map, request *wire.ListLocks, sources []fanout.Response) []fanout.Response {
	row := clusterMap.Groups[request.Group]
	candidates := slices.DeleteFunc(catchup.ListOtherMembers(row, n.options.ID), func(node placement.NodeID) bool {
		return hasResponse(sources, node) || !clusterMap.GetNode(node).IsUp
	})
	if missingCount := countMissingVoters(row, sources); missingCount == 0 || missingCount > len(candidates) {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.MissingVoterTimeout)
	defer cancel()
	for {
		collector := n.listRemoteLocks(clusterMap, request, candidates)
		collector.AwaitAll(ctx)
		if !collector.HasFailure(wire.StatusNotReady) || clock.Sleep(ctx, servertiming.MissingVoterRetryDelay) != nil {
			return selectVoters(collector.Successes)
		}
	}
}

func (n *Node) listRemoteLocks(clusterMap *placement.Map, request *wire.ListLocks, nodes []placement.NodeID) *fanout.Collector {
	collector := fanout.NewCollector(len(nodes))
	collector.Check = fanout.RequireBody[*wire.LockList]
	for _, node := range nodes {
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(node))
		n.options.Network.Send(endpoint, transport.ClassControl, request, collector.AddRequest(node))
	}
	return collector
}
