package quorum

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

var errUnverifiedHistory = errors.New("the nodes have restarted or had a loss, and their log no longer has the reader's last record")

// verifyHistory makes one attempt to prove that earlier pins are of the history of log, which was read under logMap or a later map.
// A pin has only LSNs, and a restore or an accepted loss reuses those.
func (p *pinnedLog) verifyHistory(ctx context.Context, view *cluster.View, log Recovery, logMap *placement.Map) error {
	probes := p.client.ProbeMembers(view, cluster.GetHomeAddress(p.name))
	if err := probes.AwaitSuccesses(ctx, view.GetLockGroup(p.name).CountMajority()); err != nil {
		return err
	}
	// A restore of all servers replaces every process, and an owner after a loss has an epoch in its range.
	hasEarlierProcess := slices.ContainsFunc(probes.Successes, func(response fanout.Response) bool {
		node := logMap.GetNode(response.Node)
		return node != nil && node.BootID == response.Reply.Clock.BootID
	})
	if hasEarlierProcess && lease.MergeStates(lease.ListStates(probes.Successes)).Lock.Epoch < placement.GetLossRank(logMap.CountLosses()+1) {
		return nil
	}
	last := log.GetLast()
	log.Records = slices.Clip(log.Records) // FollowLog appends.
	current, err := logreader.FollowLog(ctx, p.lease, log, p.loader.NewProgress(p.name))
	if position, _ := current.FindPosition(last.LSN); err == nil && position != last {
		return errUnverifiedHistory
	}
	return err
}

// pinShardAgain is pinShard during a transaction.
func (p *pinnedLog) pinShardAgain(ctx context.Context, log Recovery, logMap *placement.Map, shard placement.ShardIndex) (*shardclient.Pin, error) {
	pin, err := p.pinShard(ctx, &log, shard, 1)
	if err != nil {
		return nil, err
	}
	err = p.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		err := p.verifyHistory(ctx, view, log, logMap)
		if errors.Is(err, errUnverifiedHistory) || errors.Is(err, logreader.ErrAbandonedTakeover) {
			return cluster.MarkPermanent(err)
		}
		return err
	})
	if err != nil {
		pin.Release()
		return nil, err
	}
	return pin, nil
}

func (p *pinnedLog) setLogMap(logMap *placement.Map) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.logMap = logMap
}
