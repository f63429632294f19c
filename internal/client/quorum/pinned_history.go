package quorum

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

var errUnverifiedHistory = errors.New("the nodes have restarted or had a loss, and their log no longer has the reader's last record")

// historyProof tells whether the nodes continue the history of a reader's log. It is immutable.
type historyProof struct {
	// processMap registers processes of that history. A restore of all servers replaces every process.
	processMap *placement.Map
	// logMap is the map under which the read of the log has started. processMap can be a later one.
	logMap *placement.Map
	// checkpoint is the latest that a process of that history has reported.
	checkpoint wire.Position
}

func (h *historyProof) isKnownProcess(response fanout.Response) bool {
	node := h.processMap.GetNode(response.Node)
	return node != nil && node.BootID == response.Reply.Clock.BootID
}

func (h *historyProof) hasKnownProcess(responses []fanout.Response) bool {
	return slices.ContainsFunc(responses, h.isKnownProcess)
}

// findCheckpoint returns the latest of h.checkpoint and those that known processes report in probes.
func (h *historyProof) findCheckpoint(probes []fanout.Response) wire.Position {
	latest := h.checkpoint
	for _, response := range probes {
		if state, isState := response.Reply.Body.(*wire.LockState); isState && h.isKnownProcess(response) && state.Checkpoint.LSN > latest.LSN {
			latest = state.Checkpoint.Position
		}
	}
	return latest
}

// isContinuedBy reports whether current has last, or a later position of the same history. A position's checksum covers its predecessors.
func (h *historyProof) isContinuedBy(current *Recovery, last wire.Position) bool {
	hasPosition := func(expected wire.Position) bool {
		position, _ := current.FindPosition(expected.LSN)
		return position == expected
	}
	return hasPosition(last) || h.checkpoint.LSN > last.LSN && hasPosition(h.checkpoint)
}

// startProof follows a read of the log that has started under logMap.
func (p *pinnedLog) startProof(logMap *placement.Map) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proof == nil || p.proof.processMap != logMap || p.proof.logMap != logMap {
		p.proof = &historyProof{processMap: logMap, logMap: logMap}
	}
}

// extendProof accepts the processes of the current map if a known one still runs, so that a transaction outlasts a rolling restart.
func (p *pinnedLog) extendProof(proof *historyProof) {
	defer panics.Recover(func(err error) { p.client.Logger.Error("cannot probe for a reader", "database", p.name, "error", err) })
	ctx, cancel := context.WithTimeout(p.client.GetContext(), timing.FirstAttemptTimeout)
	defer cancel()
	// Each restart makes the members refuse the previous map. After an error, the next renewal tries again.
	_ = p.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		probes := p.client.ProbeMembers(view, cluster.GetHomeAddress(p.name))
		if !probes.AwaitCondition(ctx, func() bool { return proof.hasKnownProcess(probes.Successes) }) {
			return probes.AwaitSuccesses(ctx, view.GetLockGroup(p.name).CountMajority())
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		extended := historyProof{processMap: view.Map, logMap: proof.logMap, checkpoint: proof.checkpoint}
		if !view.HasLossSince(proof.logMap, p.name, p.log.ListGroups()...) {
			extended.checkpoint = proof.findCheckpoint(probes.Successes)
		}
		if p.proof == proof && extended != *proof {
			p.proof = &extended
		}
		return nil
	})
}

// verifyHistory makes one attempt to prove that earlier pins are of the history of log.
// A pin has only LSNs, and a restore or an accepted loss reuses those.
func (p *pinnedLog) verifyHistory(ctx context.Context, view *cluster.View, log Recovery, proof *historyProof) error {
	probes := p.client.ProbeMembers(view, cluster.GetHomeAddress(p.name))
	if err := probes.AwaitSuccesses(ctx, view.GetLockGroup(p.name).CountMajority()); err != nil {
		return err
	}
	// A recovery raises every generation, so the majority has accepted view only if that shows it.
	isProven := func() bool {
		return proof.hasKnownProcess(probes.Successes) && !view.HasLossSince(proof.logMap, p.name, log.ListGroups()...)
	}
	if isProven() {
		return nil
	}
	last := log.GetLast()
	log.Records = slices.Clip(log.Records) // FollowLog appends.
	current, err := logreader.FollowLog(ctx, p.lease, log, p.loader.NewProgress(p.name))
	// The only known processes may be outside the first majority.
	if err == nil && !proof.isContinuedBy(&current, last) && !probes.AwaitCondition(ctx, isProven) {
		return errUnverifiedHistory
	}
	return err
}

// pinShardAgain is pinShard during a transaction.
func (p *pinnedLog) pinShardAgain(ctx context.Context, log Recovery, proof *historyProof, shard placement.ShardIndex) (*shardclient.Pin, error) {
	pin, err := p.pinShard(ctx, &log, shard, 1)
	if err != nil {
		return nil, err
	}
	err = p.client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		err := p.verifyHistory(ctx, view, log, proof)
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
