package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// missingVoterTimeout bounds the wait for a voter that a merge needs only for its leases.
	missingVoterTimeout    = 200 * time.Millisecond
	missingVoterRetryDelay = 20 * time.Millisecond
)

// chooseSources returns the responses to request of enough other members.
func (n *Node) chooseSources(clusterMap *placement.Map, request *wire.ListLocks, awaitsAll bool) ([]fanout.Response, error) {
	row := clusterMap.Groups[request.Group]
	others := n.listOtherMembers(row)
	// A new member's empty disk is no failure, so it must also survive a source that restarted with
	// an old disk. It reads only voters, until all have answered or sufficientCount have a copy.
	sufficientCount := 0
	if self, _ := row.FindMember(n.options.ID); self.Joined == row.ChangeGeneration {
		others, sufficientCount = addReplacedMembers(clusterMap, row, others)
	}
	collector := n.listRemoteLocks(clusterMap, request, others)
	ctx, cancel := context.WithTimeout(n.ctx, mergeRequestTimeout)
	defer cancel()
	var sources []fanout.Response
	followsAcceptance := n.followsAcceptance(clusterMap, row)
	// An accepted disk lacks commits that any other member may have.
	lacksMember := func() bool {
		return followsAcceptance && countMissingVoters(row, sources) > 0 && !hasAnswersOfUpNodes(clusterMap, collector, others)
	}
	for (awaitsAll || len(sources) < int(row.SourceCount) || lacksMember()) && collector.CountPending() > 0 && collector.ReceiveResponse(ctx) == nil {
		n.excludeOldSources(clusterMap, collector)
		sources = selectSources(collector, sufficientCount)
		if !hasAllAnswers(collector) && countUpNodes(clusterMap, others) == len(others) {
			sources = n.excludeRestartedOnHost(clusterMap, sources)
		}
		if collector.HasFailure(wire.StatusNotReady) && collector.CountPending() <= len(others)-countUpNodes(clusterMap, others) {
			break // That source fetches the map sooner than a node that is down answers.
		}
	}
	requiredCount := n.countRequiredSources(clusterMap, row, collector, sources)
	if lacksMember() {
		requiredCount = max(requiredCount, len(sources)+1)
	}
	var awaited []placement.NodeID
	var err error
	if len(sources) < requiredCount {
		awaited = slices.DeleteFunc(others, func(node placement.NodeID) bool { return hasResponse(collector.Successes, node) })
		err = &fanout.ShortfallError{SuccessCount: len(sources), RequiredCount: requiredCount, Failures: collector.Failures}
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.awaitedNodes = awaited
	return sources, err
}

// countRequiredSources returns the size that sources, a selection from collector, must have.
func (n *Node) countRequiredSources(clusterMap *placement.Map, row *placement.Group, collector *fanout.Collector, sources []fanout.Response) int {
	// All replaced members together stand for one member, however many blank members have answered.
	isReplaced := func(source fanout.Response) bool {
		return slices.Contains(placement.ListNodes(row.Replaced), source.Node)
	}
	if len(slices.DeleteFunc(slices.Clone(sources), isReplaced)) < int(row.SourceCount)-1 {
		return max(int(row.SourceCount), len(sources)+1)
	}
	hasOwnCopy := n.locks.GetMergedGeneration(row.Index) > 0 && !n.hasOldCopy(clusterMap, row.Index)
	if hasOwnCopy && hasAllAnswers(collector) && len(collector.Successes)+len(collector.Failures) >= len(row.Members) {
		// The new member was swapped out and back in. It has read all other copies, so its own counts.
		return int(row.SourceCount) - 1
	}
	return int(row.SourceCount)
}

// addReplacedMembers returns the nodes that a new member asks, and how many of their
// copies intersect every quorum although one is old. A single swap leaves one to spare.
func addReplacedMembers(clusterMap *placement.Map, row *placement.Group, others []placement.NodeID) (nodes []placement.NodeID, sufficientCount int) {
	nodes = others
	for _, replaced := range row.Replaced {
		if !clusterMap.GetNode(replaced.Node).IsUp {
			return others, len(others)
		}
		nodes = append(nodes, replaced.Node)
	}
	if len(row.Replaced) == 1 {
		return nodes, max(len(others), placement.ReplicaCount)
	}
	return nodes, len(nodes)
}

// hasAllAnswers reports whether every node has either listed its locks or said that it is blank.
func hasAllAnswers(collector *fanout.Collector) bool {
	isUnknown := func(failure fanout.Response) bool { return !errors.Is(failure.Err, wire.StatusBlank) }
	return collector.CountPending() == 0 && !slices.ContainsFunc(collector.Failures, isUnknown)
}

// hasAnswersOfUpNodes is hasAllAnswers for those of nodes that are up.
func hasAnswersOfUpNodes(clusterMap *placement.Map, collector *fanout.Collector, nodes []placement.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node placement.NodeID) bool {
		isBlank := func(failure fanout.Response) bool {
			return failure.Node == node && errors.Is(failure.Err, wire.StatusBlank)
		}
		return clusterMap.GetNode(node).IsUp && !hasResponse(collector.Successes, node) && !slices.ContainsFunc(collector.Failures, isBlank)
	})
}

func selectSources(collector *fanout.Collector, sufficientCount int) []fanout.Response {
	if len(collector.Successes) >= sufficientCount || hasAllAnswers(collector) {
		return collector.Successes
	}
	return selectVoters(collector.Successes)
}

// excludeRestartedOnHost removes the sources on this node's host that do not vote yet. If the
// host has returned from a snapshot, their disks lack the same commits as this node's.
func (n *Node) excludeRestartedOnHost(clusterMap *placement.Map, sources []fanout.Response) []fanout.Response {
	voters := selectVoters(sources)
	if len(voters) == len(sources) {
		return sources
	}
	hosts := placement.NewHostTable(clusterMap.Nodes)
	return slices.DeleteFunc(slices.Clone(sources), func(source fanout.Response) bool {
		return hosts[source.Node] == hosts[n.options.ID] && !hasResponse(voters, source.Node)
	})
}

func selectVoters(responses []fanout.Response) []fanout.Response {
	return slices.DeleteFunc(slices.Clone(responses), func(response fanout.Response) bool {
		return !response.Reply.Body.(*wire.LockList).IsVoter
	})
}

func hasResponse(responses []fanout.Response, node placement.NodeID) bool {
	return slices.ContainsFunc(responses, func(response fanout.Response) bool { return response.Node == node })
}

// countMissingVoters returns how many voters sources lacks to intersect every majority that has granted
// or renewed a lease. Only a voter knows when a lease ends, because renewals are not on disk.
func countMissingVoters(row *placement.Group, sources []fanout.Response) int {
	requiredCount := max(row.SourceCount, placement.CountMergeSources(len(row.Members)))
	return max(int(requiredCount)-len(selectVoters(sources)), 0)
}

// fetchMissingVoters returns the responses to request of further voters, if those can complete the leases of sources.
func (n *Node) fetchMissingVoters(clusterMap *placement.Map, request *wire.ListLocks, sources []fanout.Response) []fanout.Response {
	row := clusterMap.Groups[request.Group]
	candidates := slices.DeleteFunc(n.listOtherMembers(row), func(node placement.NodeID) bool {
		return hasResponse(sources, node) || !clusterMap.GetNode(node).IsUp
	})
	if missingCount := countMissingVoters(row, sources); missingCount == 0 || missingCount > len(candidates) {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, missingVoterTimeout)
	defer cancel()
	for {
		collector := n.listRemoteLocks(clusterMap, request, candidates)
		collector.AwaitAll(ctx)
		if !collector.HasFailure(wire.StatusNotReady) || clock.Sleep(ctx, missingVoterRetryDelay) != nil {
			return selectVoters(collector.Successes)
		}
	}
}

func countUpNodes(clusterMap *placement.Map, nodes []placement.NodeID) (count int) {
	for _, node := range nodes {
		if clusterMap.GetNode(node).IsUp {
			count++
		}
	}
	return count
}

func (n *Node) listOtherMembers(row *placement.Group) []placement.NodeID {
	return slices.DeleteFunc(placement.ListNodes(row.Members), func(node placement.NodeID) bool { return node == n.options.ID })
}

func (n *Node) listRemoteLocks(clusterMap *placement.Map, request *wire.ListLocks, nodes []placement.NodeID) *fanout.Collector {
	collector := fanout.NewCollector(len(nodes))
	collector.Check = fanout.RequireBody[*wire.LockList]
	for _, node := range nodes {
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(node))
		n.options.Network.Send(endpoint, transport.LaneControl, request, collector.AddRequest(node))
	}
	return collector
}
