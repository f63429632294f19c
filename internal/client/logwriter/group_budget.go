package logwriter

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// moveBurstCount is the number of moves of each kind that need no interval, as when many processes start together.
const moveBurstCount = 2

// moveBudget limits how often a process leaves a group of which every member is writable. Each move leaves an empty log
// for every database on the old members, which keep it for minutes, and which each catch-up must copy.
type moveBudget struct{ optional, urgent *rate.Limiter }

// getLimiter returns nil if leaving the group is always permitted.
func (b *moveBudget) getLimiter(view *cluster.View, index placement.GroupIndex) *rate.Limiter {
	if b.optional == nil {
		b.optional = rate.NewLimiter(rate.Every(timing.OptionalMoveInterval), moveBurstCount)
		b.urgent = rate.NewLimiter(rate.Every(timing.UrgentMoveInterval), moveBurstCount)
	}
	switch group := view.Groups[index]; {
	case slices.ContainsFunc(group.Members, func(member placement.Member) bool { return !view.IsWritable(member.Node) }):
		return nil
	case view.CountUsableMembers(group) < placement.ReplicaCount:
		return b.urgent
	default:
		return b.optional
	}
}

func (b *moveBudget) permitsMove(view *cluster.View, from placement.GroupIndex) bool {
	limiter := b.getLimiter(view, from)
	return limiter == nil || limiter.Tokens() >= 1
}

func (b *moveBudget) countMove(view *cluster.View, from placement.GroupIndex) {
	if limiter := b.getLimiter(view, from); limiter != nil {
		limiter.Reserve()
	}
}
