// Package acceptor holds the rules by which a member of a group accepts or refuses a request.
//
// It has no I/O, clock or mutex. The caller passes in the cluster map, the time and the stored state,
// and holds the group's mutex from a check until it has stored what the check allowed.
package acceptor

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Member is the volatile state of one process in one group. The zero value does not vote.
type Member struct {
	// CatchUpGeneration is the generation of the process's latest catch-up, or 0.
	CatchUpGeneration uint64
	// catchUpTime is the node's clock at the end of that catch-up, and latestTime the highest that a rule has used.
	catchUpTime, latestTime time.Duration
	// assumedExpiry ends the full lease that is assumed for every unreleased lock after a catch-up from too few voters.
	assumedExpiry time.Duration
	// unknownExpiry ends the leases that restored disks may have forgotten. They can be on any name, also a released or an unknown one.
	unknownExpiry time.Duration
}

// FinishCatchUp records that the member has all that its group acknowledged before generation.
func (m *Member) FinishCatchUp(generation uint64, now time.Duration) {
	m.CatchUpGeneration, m.catchUpTime = generation, now
}

// AssumeLeases sets the expiry of the leases that NewLease returns.
func (m *Member) AssumeLeases(expiry time.Duration) { m.assumedExpiry = expiry }

// AssumeUnknownLeases makes CheckUnknownLeases fail at least until expiry.
func (m *Member) AssumeUnknownLeases(expiry time.Duration) {
	m.unknownExpiry = max(m.unknownExpiry, expiry)
}

// GetRemainingUnknownLease returns how long CheckUnknownLeases still fails.
func (m *Member) GetRemainingUnknownLease(now time.Duration) time.Duration {
	return max(m.unknownExpiry-now, 0)
}

// CheckUnknownLeases refuses a new owner of name while an owner that the member has forgotten may still read.
func (m *Member) CheckUnknownLeases(name string, now time.Duration) error {
	if remaining := m.GetRemainingUnknownLease(now); remaining > 0 {
		return fmt.Errorf("%w: the group of %q has restarted, and a lease from before that can last another %v", wire.StatusLeaseHeld, name, remaining)
	}
	return nil
}

// NewLease returns the lease of a database about which the process has had no request.
func (m *Member) NewLease() Lease { return Lease{expiry: m.assumedExpiry} }

// AdvanceTime returns the highest now so far. A request reads the clock before it
// gets the mutex, and must not be checked at an earlier time than its predecessor.
func (m *Member) AdvanceTime(now time.Duration) time.Duration {
	m.latestTime = max(m.latestTime, now)
	return m.latestTime
}

// IsVoter reports whether the process has caught up since node last joined the group.
func (m *Member) IsVoter(row *placement.Group, node placement.NodeID) bool {
	member, isMember := row.FindMember(node)
	return isMember && m.CatchUpGeneration >= member.Joined
}

// WasVoter reports whether node is in row.Replaced, and the process had caught up before. It then has all that node has acknowledged.
// Release 0.2.1 takes one such node for all of them, although the others may have voted in its stead.
func (m *Member) WasVoter(row *placement.Group, node placement.NodeID) bool {
	return (row.ListsAllReplaced || len(row.Replaced) == 1) &&
		slices.ContainsFunc(row.Replaced, func(former placement.Member) bool { return former.Node == node && m.CatchUpGeneration >= former.Joined })
}

// NeedsCatchUp reports whether node, which is a member of row, must catch up. After a
// removal even a voter must, so that each record is on a quorum of the smaller group.
func (m *Member) NeedsCatchUp(row *placement.Group, node placement.NodeID) bool {
	return !m.IsVoter(row, node) || row.IsRemoval() && m.CatchUpGeneration < row.ChangeGeneration
}

// CheckVoter returns nil if node votes under the membership that began at generation joined.
// A passive member that has caught up equals a voter that no request reaches.
func (m *Member) CheckVoter(row *placement.Group, node placement.NodeID, joined uint64) error {
	if member, _ := row.FindMember(node); member.Joined != joined || !m.IsVoter(row, node) || row.IsPassive(member) {
		return fmt.Errorf("%w: it does not vote in group %d at generation %d", wire.StatusNotReady, row.Index, row.Generation)
	}
	return nil
}
