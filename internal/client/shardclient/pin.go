package shardclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ErrPinLost reports that no replica has a pin at a usable version: it has expired, or the replicas have restarted.
var ErrPinLost = errors.New("the pinned version is no longer available")

// Pin keeps one version of a shard readable on each of its replicas, without a lease. The versions can
// differ. A replica ends the pin one lease duration after its last renewal. It is safe for concurrent use.
type Pin struct {
	cluster *cluster.Client
	name    string
	shard   placement.ShardIndex
	id      uint64
	// creations collects the replies to the last attempt of PinShard.
	creations *fanout.Collector

	mutex sync.Mutex
	// receivers have been asked to create the pin, and versions has those that are known to hold it.
	receivers []placement.NodeID
	versions  map[placement.NodeID]wire.PinnedVersion
}

// PinShard pins the current version on every replica, and returns once a majority has it. shardName
// is the result of wire.Checkpoint.GetShardName. The client must have a map.
func PinShard(ctx context.Context, client *cluster.Client, shardName string, shard placement.ShardIndex) (*Pin, error) {
	p := &Pin{cluster: client, name: shardName, shard: shard, id: client.GenerateToken(), versions: make(map[placement.NodeID]wire.PinnedVersion)}
	err := client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		holders := view.GetShardGroup(shardName, shard).AppendReadOrder(nil, shard)
		p.mutex.Lock()
		for _, node := range holders {
			if !slices.Contains(p.receivers, node) {
				p.receivers = append(p.receivers, node)
			}
		}
		p.mutex.Unlock()
		p.creations = p.sendAction(view, holders, wire.PinCreate)
		return p.creations.AwaitSuccesses(ctx, placement.ShardMajority)
	})
	if err != nil {
		p.Release()
		return nil, fmt.Errorf("pin shard %d of %q: %w", shard, shardName, err)
	}
	return p, nil
}

// AwaitVersion waits for further replicas while none has pinned minVersion or a later one. Only the caller of PinShard may use it.
func (p *Pin) AwaitVersion(ctx context.Context, minVersion uint64) {
	p.creations.AwaitCondition(ctx, func() bool { return p.CountReplicas(minVersion, math.MaxUint64) > 0 })
}

func (p *Pin) sendAction(view *cluster.View, nodes []placement.NodeID, action wire.PinAction) *fanout.Collector {
	request := &wire.PinShard{Route: wire.Route{Name: p.name}, Shard: p.shard, PinID: p.id, Action: action}
	collector := fanout.NewCollector(len(nodes))
	for _, node := range nodes {
		completion := collector.AddRequest(node)
		p.cluster.SendRequest(view, node, transport.ClassControl, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				p.observeReply(node, reply)
			}
			completion.Complete(reply, err)
		}))
	}
	return collector
}

func (p *Pin) observeReply(node placement.NodeID, reply *wire.Reply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if version, isCreated := reply.Body.(*wire.PinnedVersion); isCreated {
		p.versions[node] = *version
	} else if reply.Status == wire.StatusPinLost {
		delete(p.versions, node)
	}
}

func (p *Pin) listReceivers() []placement.NodeID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.receivers)
}

// listReadNodes returns the nodes that may answer ReadBlocks.
func (p *Pin) listReadNodes() []placement.NodeID {
	if node, isSelected := p.cluster.SelectedReplicas[p.shard]; isSelected {
		return []placement.NodeID{node}
	}
	return p.listReceivers()
}

// CountReplicas returns the number of replicas that are known to serve a BlockRead with these bounds.
func (p *Pin) CountReplicas(minVersion, maxVersion uint64) (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, version := range p.versions {
		if version.IsWithin(minVersion, maxVersion) {
			count++
		}
	}
	return count
}

// HasMoved reports whether the pin keeps its shard on a node that no longer is one of its holders.
func (p *Pin) HasMoved() bool {
	holders := p.cluster.GetView().GetShardGroup(p.name, p.shard).ListShardHolders()
	return slices.ContainsFunc(p.listReceivers(), func(node placement.NodeID) bool { return !slices.Contains(holders, node) })
}

// Renew restarts the timeout on every replica, and waits for no reply. Call it several times per lease duration.
func (p *Pin) Renew() { p.sendAction(p.cluster.GetView(), p.listReceivers(), wire.PinRenew) }

// Release ends the pin, and waits for no reply.
func (p *Pin) Release() { p.sendAction(p.cluster.GetView(), p.listReceivers(), wire.PinRelease) }

// ReadBlocks is Client.ReadBlocks at the pin, for blocks of its shard. It wraps ErrPinLost if no replica has the pin within the bounds of read.
// If isReplaceable, it returns wire.StatusPinLost after the first failed attempt in which any replica has answered that.
func (p *Pin) ReadBlocks(ctx context.Context, read BlockRead, isReplaceable bool, verify func(*wire.BlockRange) error) error {
	attempt := func(ctx context.Context, view *cluster.View) error {
		request := &wire.ReadPinnedBlocks{ReadBlocks: read.buildRequest(wire.Route{Name: p.name}), PinID: p.id}
		err := readFromReplicas(ctx, p.cluster, view, replicaRead{read, p.listReadNodes(), request, request.Route, verify})
		if shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](err); isShortfall {
			for _, failure := range shortfall.Failures {
				p.observeReply(failure.Node, &wire.Reply{Status: wire.GetStatus(failure.Err)})
			}
			if p.CountReplicas(read.MinVersion, read.MaxVersion) == 0 {
				return cluster.MarkPermanent(fmt.Errorf("%w: %w", ErrPinLost, err))
			} else if isReplaceable && errors.Is(err, wire.StatusPinLost) {
				return cluster.MarkPermanent(err)
			}
		}
		return err
	}
	if !read.isBulk() {
		return p.cluster.RetryOperation(ctx, attempt)
	}
	return p.cluster.RetryTransfer(ctx, p.listReadNodes(), read.BlockCount*placement.BlockSize, attempt)
}
