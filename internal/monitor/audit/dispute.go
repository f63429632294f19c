package audit

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// hasUndecidedEnd reports whether an open would fail with a commitlog.DisputeError. Only the answers of all members show that.
func (l logCopies) hasUndecidedEnd(group *placement.Group, stored inventories) bool {
	hasRival := func(log logCopy) bool {
		return commitlog.EndsWithMarker(log.LogSummary) ||
			slices.ContainsFunc(l, func(other logCopy) bool { return other.Last.LSN == log.Last.LSN && other.Last != log.Last })
	}
	isSilent := func(member placement.Member) bool { return !stored.isVoter(member.Node, group.Index) }
	if !slices.ContainsFunc(l, hasRival) || slices.ContainsFunc(group.Members, isSilent) {
		return false
	}
	var summaries []*wire.LogSummary
	for _, log := range l {
		if _, isMember := group.FindMember(log.node); isMember {
			summaries = append(summaries, log.LogSummary)
		}
	}
	return commitlog.HasUndecidedEnd(summaries, len(group.Members), group.CountMajority())
}
