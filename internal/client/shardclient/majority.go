package shardclient

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// awaitMajority waits until a majority of the replicas has the part, or is behind and can store it as a hint.
func (a *partAttempt) awaitMajority(ctx context.Context) error {
	return a.awaitReplicas(ctx, func() []placement.NodeID {
		replicas := a.selectReplicas(a.listCopies())
		for _, node := range a.recordBehindReplicas() {
			if !slices.Contains(replicas, node) {
				replicas = append(replicas, node)
			}
		}
		return replicas
	})
}

// awaitStoredMajority waits until a majority of the replicas has the part on disk.
func (a *partAttempt) awaitStoredMajority(ctx context.Context) error {
	return a.awaitReplicas(ctx, func() []placement.NodeID { return a.selectReplicas(a.listCopies()) })
}

func (a *partAttempt) awaitReplicas(ctx context.Context, listReplicas func() []placement.NodeID) error {
	for !a.collector.AwaitCondition(ctx, func() bool { return a.isMajority(listReplicas()) }) {
		if err := a.collector.AwaitSuccesses(ctx, len(a.collector.Successes)+1); err != nil {
			return err
		}
	}
	return nil
}

// isMajority reports whether replicas are a majority of the shard's holders, and a node serves reads of the part.
func (a *partAttempt) isMajority(replicas []placement.NodeID) bool {
	rule := a.view.GetCopyRule()
	// Without hints, no further copy follows theirs.
	if rule.AllowsTwoCopies(a.group) && !rule.IsDurable(a.group, replicas) {
		return false
	}
	return rule.IsShardMajority(a.group, replicas) && len(a.removeHintReceivers(a.listCopies())) > 0
}

// recordBehindReplicas adds the replicas that have refused the part in this attempt to behindReplicas, and returns them.
// It ignores them if a hint is impossible: after the first part, for a fork, and in a cluster of three nodes.
func (a *partAttempt) recordBehindReplicas() (nodes []placement.NodeID) {
	if a.part.Index > 0 || !a.allowsHints() || a.part.Source.Name != "" {
		return nil
	}
	for _, failure := range a.collector.Failures {
		if errors.Is(failure.Err, wire.StatusShardBehind) {
			if nodes = append(nodes, failure.Node); !slices.Contains(a.behindReplicas, failure.Node) {
				a.behindReplicas = append(a.behindReplicas, failure.Node)
			}
		}
	}
	return nodes
}

// allowsHints is false in a cluster of three nodes, which has no other member to ask, and for an empty database, which has nothing to lose.
func (a *partAttempt) allowsHints() bool {
	return !a.view.GetCopyRule().AllowsTwoCopies(a.group) && a.part.BlockCount > 0
}

// listCopies returns the nodes that have applied the part or stored it as a hint.
func (a *partAttempt) listCopies() []placement.NodeID {
	nodes := slices.Clone(a.acknowledged)
	for _, success := range a.collector.Successes {
		nodes = append(nodes, success.Node)
	}
	return nodes
}

// selectReplicas modifies nodes. A hint passes no fence, so its receiver counts only if it is a replica that has accepted the epoch.
func (a *partAttempt) selectReplicas(nodes []placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(nodes, func(node placement.NodeID) bool {
		isBehindReplica := slices.Contains(a.behindReplicas, node) && slices.Contains(a.group.ListShardHolders(), node)
		return slices.Contains(a.hintReceivers, node) && !isBehindReplica
	})
}
