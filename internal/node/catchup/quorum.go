// Package catchup decides which copies a member must read before it votes in a group. It has no I/O.
package catchup

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Answer is the outcome of a request for a node's locks.
type Answer uint8

const (
	// Pending means that the node has not answered yet.
	Pending Answer = iota
	// Voter means that the node has listed its locks, and votes.
	Voter
	// FormerVoter means that the node has listed its locks, and has voted until it was swapped out or removed. Its disk cannot be old.
	FormerVoter
	// Restarted means that the node has listed the locks on its disk, and does not vote yet.
	Restarted
	// Blank means that the node has no complete copy of the group.
	Blank
	// NotReady means that the node lacks the generation, or does not know yet that its disk is old.
	NotReady
	// Failed is any other error.
	Failed
)

// HasCopy reports whether the node has listed its locks.
func (a Answer) HasCopy() bool { return a == Voter || a == FormerVoter || a == Restarted }

// Answers holds the answers so far. A missing node is Pending.
type Answers map[placement.NodeID]Answer

// Quorum is the rule for one catch-up of Self in Row.
type Quorum struct {
	Map  *placement.Map
	Row  *placement.Group
	Self placement.NodeID
	// CatchUpGeneration is that of the latest catch-up of the running process of Self, or 0.
	CatchUpGeneration uint64
	// HasOwnCopy reports whether the disk of Self has a copy that is not known to be old. An answer can change that.
	HasOwnCopy func() bool
	// HasProvenCopy says that Self has restarted, and that a Watermark proves that its disk has all that it has acknowledged in Row.
	HasProvenCopy bool
	// ProvenGeneration is that of the last catch-up on the disk of Self, if a Watermark proves that the disk has lost nothing since, and otherwise 0.
	ProvenGeneration uint64
}

// ListCandidates returns the nodes to ask, and how many of their copies intersect every quorum although one is old.
//
// That count is 0 for a restarted member, which is itself the one failure. A new member's empty disk is no
// failure, so it must also survive a source that restarted with an old disk. A single swap leaves one copy to spare.
func (q *Quorum) ListCandidates() (nodes []placement.NodeID, sufficientCount int) {
	others := ListOtherMembers(q.Row, q.Self)
	replaced := placement.ListNodes(q.Row.Replaced)
	if !q.isNewMember() {
		if q.readsFormerMembers() {
			return slices.Concat(others, replaced), 0
		}
		return others, 0
	}
	if CountUpNodes(q.Map, replaced) < len(replaced) {
		return others, len(others)
	}
	nodes = slices.Concat(others, replaced)
	if len(replaced) == 1 {
		return nodes, max(len(others), placement.ReplicaCount)
	}
	return nodes, len(nodes)
}

func (q *Quorum) isNewMember() bool {
	self, _ := q.Row.FindMember(q.Self)
	return self.Joined == q.Row.ChangeGeneration
}

// selectCandidates returns the candidates that have given one of the expected answers.
func (q *Quorum) selectCandidates(answers Answers, expected ...Answer) []placement.NodeID {
	nodes, _ := q.ListCandidates()
	return slices.DeleteFunc(nodes, func(node placement.NodeID) bool { return !slices.Contains(expected, answers[node]) })
}

// listUnknown returns the candidates that have neither listed their locks nor said that they are blank.
func (q *Quorum) listUnknown(answers Answers) []placement.NodeID {
	return q.selectCandidates(answers, Pending, NotReady, Failed)
}

// SelectSources returns the candidates whose copies count.
func (q *Quorum) SelectSources(answers Answers) []placement.NodeID {
	candidates, sufficientCount := q.ListCandidates()
	copies := q.selectCandidates(answers, Voter, FormerVoter, Restarted)
	switch {
	case len(q.listUnknown(answers)) == 0 || len(q.selectCandidates(answers, Restarted)) == 0:
		return copies
	case len(copies) < sufficientCount:
		return q.selectCandidates(answers, Voter, FormerVoter)
	case CountUpNodes(q.Map, candidates) < len(candidates):
		return copies
	}
	// If the host of Self has returned from a snapshot, the disks of its other nodes lack the same commits.
	hosts := placement.NewHostTable(q.Map.Nodes)
	copies = slices.DeleteFunc(copies, func(node placement.NodeID) bool { return answers[node] == Restarted && hosts[node] == hosts[q.Self] })
	if len(copies) < sufficientCount {
		return q.selectCandidates(answers, Voter, FormerVoter)
	}
	return copies
}

// AwaitsAnswer reports whether the caller should wait for a further answer. With awaitsAll it does so although it has enough sources.
func (q *Quorum) AwaitsAnswer(answers Answers, awaitsAll bool) bool {
	candidates, _ := q.ListCandidates()
	pendingCount, downCount := len(q.selectCandidates(answers, Pending)), len(candidates)-CountUpNodes(q.Map, candidates)
	// A node that is not ready fetches the map sooner than a node that is down answers.
	if pendingCount == 0 || pendingCount <= downCount && len(q.selectCandidates(answers, NotReady)) > 0 {
		return false
	}
	sourceCount := len(q.SelectSources(answers))
	isSufficient := sourceCount >= q.CountRequiredSources(answers)
	if !awaitsAll && (isSufficient || q.CanResume(answers)) && CountUpNodes(q.Map, q.selectCandidates(answers, Pending)) == 0 {
		return false
	}
	// Fewer sources than that can have all records, but do not tell when the leases end.
	return awaitsAll || !isSufficient || sourceCount < int(q.Row.SourceCount)
}

// CanResume reports whether Self may vote without the required sources. With a proven copy it equals a process
// that has only paused, but for its leases. Its own locks and those of the sources include every lease of a majority.
//
// A node that is up and not ready will soon allow a catch-up, which also finds out when the leases end.
func (q *Quorum) CanResume(answers Answers) bool {
	members := slices.DeleteFunc(ListOtherMembers(q.Row, q.Self), func(node placement.NodeID) bool { return !answers[node].HasCopy() })
	return q.HasProvenCopy && CountMissingVoters(q.Row, 1+len(members)) == 0 &&
		CountUpNodes(q.Map, q.selectCandidates(answers, NotReady)) == 0
}

// CountRequiredSources returns how many nodes SelectSources must return for the catch-up to proceed.
func (q *Quorum) CountRequiredSources(answers Answers) int {
	sources := q.SelectSources(answers)
	return len(sources) + int(q.Row.SourceCount) - q.countReadSlots(answers, sources)
}

// CountMissingVoters returns how many voters beyond voterCount intersect every majority that has granted
// or renewed a lease. Only a voter knows when a lease ends, because renewals are not on disk.
func CountMissingVoters(row *placement.Group, voterCount int) int {
	requiredCount := max(row.SourceCount, placement.CountCatchUpSources(len(row.Members)))
	return max(int(requiredCount)-voterCount, 0)
}

// CountUpNodes returns how many of nodes are up.
func CountUpNodes(clusterMap *placement.Map, nodes []placement.NodeID) (count int) {
	for _, node := range nodes {
		if clusterMap.GetNode(node).IsUp {
			count++
		}
	}
	return count
}

// ListOtherMembers returns the members of row without self.
func ListOtherMembers(row *placement.Group, self placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(placement.ListNodes(row.Members), func(node placement.NodeID) bool { return node == self })
}
