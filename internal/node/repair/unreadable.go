package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The disk may recover, so a replica with an unreadable file stays for unreadableTimeout. It is then replaced if two
// peers supply all of its blocks. One peer never suffices: its loss before the end of the copy would lose the shard.
const unreadableTimeout = 10 * time.Second

func (r *Repairer) isUnreadable(key shardstore.Key) bool {
	return !r.store.GetUnreadableTime(key).IsZero()
}

// discardUnreadableReplica fails unless the replica's files are readable or discarded afterwards.
func (r *Repairer) discardUnreadableReplica(ctx context.Context, t *task) error {
	if !r.isUnreadable(t.key) {
		return nil
	}
	_, failures := r.store.InspectFile(t.key)
	since := r.store.GetUnreadableTime(t.key)
	if since.IsZero() || time.Since(since) < unreadableTimeout {
		return failures
	}
	requiredCount := placement.ReplicaCount - 1
	own, _ := r.store.GetState(t.key)
	for index, source := range t.sources {
		if len(t.sources)-index < requiredCount {
			break
		}
		if err := r.verifySource(ctx, &own, source.node); err != nil {
			failures = errors.Join(failures, fmt.Errorf("verify the replica of %s: %w", source.node.ID.GetName(), err))
		} else if requiredCount--; requiredCount == 0 {
			return r.store.DiscardUnreadableReplica(t.key, own.AppliedLSN, since)
		}
	}
	return failures
}

// verifySource reads every block of source's replica, and fails unless all are intact at own's version or a later one.
func (r *Repairer) verifySource(ctx context.Context, own *wire.ShardState, source *placement.Node) (err error) {
	request := wire.ReadChanges{Name: own.Name, Shard: own.Shard}
	for isComplete := false; !isComplete && err == nil; {
		err = r.pullPage(ctx, r.throttle, source, new(request), func(page *wire.ChangePage) error {
			if page.State.AppliedLSN < own.AppliedLSN {
				return fmt.Errorf("%w: the peer has version %d, below %d", wire.StatusShardBehind, page.State.AppliedLSN, own.AppliedLSN)
			}
			isComplete, request.FirstBlock = page.IsLastPage, page.NextBlock
			return checkNoLostBlock(page)
		})
	}
	return err
}
