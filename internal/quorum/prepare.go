package quorum

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// connectionKey identifies one of the client's connections.
type connectionKey struct {
	node placement.NodeID
	lane transport.Lane
}

// prepareTakeover does the work of a takeover that needs no epoch: it reads the log from the
// members that answered the probes, and opens the connections before expiry. It returns nil if the log is unreadable.
func (s *Session) prepareTakeover(ctx context.Context, probes []fanout.Response, expiry time.Time) *Recovery {
	log, err := s.readLog(ctx, probes, math.MaxUint64)
	if err != nil {
		return nil
	}
	view := s.client.view.Load()
	for _, member := range view.Groups[s.groupIndex].Members {
		s.client.openConnections(view, member.Node, expiry, transport.LaneCommit, transport.LaneRenewal)
	}
	for shard := range s.countUsedShards(log) {
		for _, node := range view.getShardGroup(s.name, placement.ShardIndex(shard)).ListShardHolders() {
			s.client.openConnections(view, node, expiry, transport.LaneControl, transport.LaneRead)
		}
	}
	return log
}

// openConnections sends a request without effect on each lane, at most once per lease duration. Each goes
// at a random time before deadline, because a burst of handshakes delays the node's other clients.
func (c *Client) openConnections(view *clusterView, node placement.NodeID, deadline time.Time, lanes ...transport.Lane) {
	for _, lane := range lanes {
		key := connectionKey{node, lane}
		c.mutex.Lock()
		isDue := time.Since(c.connectionTimes[key]) > view.LeaseDuration
		if isDue {
			c.connectionTimes[key] = time.Now()
		}
		c.mutex.Unlock()
		if isDue {
			delay := c.drawDuration(time.Until(deadline))
			c.startBackground(func() {
				if clock.Sleep(c.ctx, delay) == nil {
					c.postRequest(view, node, lane, &wire.GetMap{Since: c.getMapVersion()})
				}
			})
		}
	}
}

// reuseLog returns what readLog would find in grants if prefetched has it, and otherwise nil. The
// last record's checksum covers the whole chain, so it suffices that the members with the highest LSN agree on it.
func reuseLog(prefetched *Recovery, grants []fanout.Response) *Recovery {
	if prefetched == nil || len(prefetched.Records) == 0 {
		return nil
	}
	states, last := listStates(grants), prefetched.Records[len(prefetched.Records)-1].Position
	merged := mergeStates(states)
	hasConflictingRecord := slices.ContainsFunc(states, func(state *wire.LockState) bool { return state.Last.LSN == last.LSN && state.Last != last })
	if hasConflictingRecord || merged.Last != last || merged.Checkpoint.Position != prefetched.Checkpoint.Position {
		return nil
	}
	return &Recovery{Checkpoint: merged.Checkpoint, Records: slices.Clip(prefetched.Records)}
}
