package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// listConcurrency is the number of groups that readGroups reads at a time.
const listConcurrency = 64

var errRestoredDuringRead = errors.New("the cluster has been restored to an earlier state during the read")

// DescribeDatabase returns the most recent state of name on a majority, without taking its lease.
func (c *Client) DescribeDatabase(ctx context.Context, name string) (wire.LockState, error) {
	var merged wire.LockState
	if err := errors.Join(wire.ValidateLockName(name), c.cluster.EnsureMap(ctx)); err != nil {
		return merged, err
	}
	err := c.readInOneHistory(ctx, func(ctx context.Context, view *cluster.View) error {
		merged = wire.LockState{}
		for groups := []placement.LogGroup{placement.HomeGroup}; ; groups = append(groups, merged.Last.Next) {
			address := cluster.LogAddress{Name: name, Group: groups[len(groups)-1]}
			collector := c.cluster.ProbeMembers(view, address)
			err := collector.AwaitSuccesses(ctx, view.GetLogGroup(address).CountMajority())
			states := lease.ListStates(collector.Successes)
			merged = mergeGroupState(merged, lease.MergeStates(states), address.Group)
			if address.Group == placement.HomeGroup {
				merged.RemainingUnknownLease = lease.GetRemainingUnknownLease(states)
			}
			for _, state := range states {
				merged.Floors = wire.MergeFloors(merged.Floors, state.Floors)
			}
			if err != nil || slices.Contains(groups, merged.Last.Next) {
				return err
			}
		}
	})
	if err == nil && !merged.Last.Exists {
		err = ErrNotFound
	}
	if err != nil {
		return merged, fmt.Errorf("describe %q: %w", name, err)
	}
	return merged, nil
}

// readInOneHistory is cluster.Client.RetryOperation for an attempt that keeps nothing of earlier ones. All replies to the successful attempt are of the history of its view.
func (c *Client) readInOneHistory(ctx context.Context, attempt func(context.Context, *cluster.View) error) error {
	return c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		return cmp.Or(attempt(ctx, view), c.checkHistory(view))
	})
}

func (c *Client) checkHistory(view *cluster.View) error {
	if c.cluster.GetView().RestoreCount != view.RestoreCount {
		return errRestoredDuringRead
	}
	return nil
}

// mergeGroupState adds the state in group to merged. A group other than the home group contributes only its last position and its chunks.
func mergeGroupState(merged, state wire.LockState, group placement.LogGroup) wire.LockState {
	if group != placement.HomeGroup {
		state = wire.LockState{Name: state.Name, Last: state.Last, LastEpoch: state.LastEpoch, ChunkLSN: state.ChunkLSN}
	}
	return commitlog.MergeStates(merged, state)
}

// ListLockStates returns the state of every name that the client's certificate may open, in name order.
// That includes the names that have been opened, but whose database does not exist.
func (c *Client) ListLockStates(ctx context.Context) ([]wire.LockState, error) {
	groups, err := readGroups(ctx, c, func(ctx context.Context, view *cluster.View, group *placement.Group) ([]groupLocks, error) {
		merged, err := c.listGroupLocks(ctx, view, group, "")
		return []groupLocks{merged}, err
	})
	if err != nil {
		return nil, err
	}
	return mergeGroupLocks(c.cluster.GetView().Layout, groups), nil
}

// groupLocks is the merged list of a majority of one group.
type groupLocks struct {
	wire.LockList
	index placement.GroupIndex
}

// listGroupLocks omits the names up to afterName.
func (c *Client) listGroupLocks(ctx context.Context, view *cluster.View, group *placement.Group, afterName string) (groupLocks, error) {
	merged, request := groupLocks{index: group.Index}, wire.ListLocks{Group: group.Index, AfterName: afterName}
	collector := c.cluster.SendToNodes(view, placement.ListNodes(group.Members), &request)
	if err := collector.AwaitSuccesses(ctx, group.CountMajority()); err != nil {
		return merged, err
	}
	lists, err := commitlog.FetchLockLists(ctx, c.cluster.Network, view.Map, request, collector.Successes)
	merged.Locks, merged.Floors = commitlog.MergeLockLists(lists)
	merged.Floors = merged.Floors.LimitDenials(group)
	return merged, err
}

// mergeGroupLocks takes the lists of all groups. It omits the moved logs that a purged database has left.
func mergeGroupLocks(layout placement.Layout, groups []groupLocks) (states []wire.LockState) {
	slices.SortFunc(groups, func(a, b groupLocks) int { return cmp.Compare(a.index, b.index) })
	for _, group := range groups {
		for _, state := range group.Locks {
			logGroup, home := layout.GetLogGroup(state.Name, group.index), groups[layout.GetLockGroup(state.Name)].FindState(state.Name)
			if logGroup == placement.HomeGroup || !home.DeniesRank(state.GetRank()) {
				states = append(states, mergeGroupState(wire.LockState{}, state, logGroup))
			}
		}
	}
	return commitlog.MergeStatesByName(states)
}

// VerifyLog wraps commitlog.ErrBrokenChain if the log of name has a gap, or lacks the predecessor of knownLSN, which some group has held.
// It takes no lease. bulkLoadCheckpoint is the checkpoint that a bulk load in the log implies, or nil.
func (c *Client) VerifyLog(ctx context.Context, name string, knownLSN uint64) (bulkLoadCheckpoint *wire.Checkpoint, err error) {
	log, err := logreader.ReadLogUpTo(ctx, c.leases.NewLease(name, false), c.logLoader.ResumeProgress(name), cmp.Or(knownLSN, math.MaxUint64))
	if log != nil {
		err = log.CheckEnd(knownLSN)
		bulkLoadCheckpoint = log.Checkpoint.FindBulkLoad(c.cluster.GetView().Layout, log.Records...)
	}
	return bulkLoadCheckpoint, err
}

// ListShards returns the shards and the hints of each group, from each of its members. The holders of its shards and
// the standbys that are up must all answer, except for a leaving node that is down, and one whose disk is given up. It needs an admin certificate.
func (c *Client) ListShards(ctx context.Context) ([]*wire.ShardList, error) {
	return readGroups(ctx, c, func(ctx context.Context, view *cluster.View, group *placement.Group) ([]*wire.ShardList, error) {
		nodes := slices.DeleteFunc(placement.ListNodes(group.Members[:placement.ReplicaCount]), func(node placement.NodeID) bool { return view.GetNode(node).IsGivenUp() })
		for _, node := range append(placement.ListNodes(group.Members), group.ListShardHolders()...) {
			if view.GetNode(node).IsUp && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		return c.fetchShardLists(ctx, view, nodes, group.Index)
	})
}

// SearchShards is ListShards for one group on every node that is up, which includes its former members. It fails while a node has not read its hints.
func (c *Client) SearchShards(ctx context.Context, group placement.GroupIndex) (lists []*wire.ShardList, err error) {
	err = c.readInOneHistory(ctx, func(ctx context.Context, view *cluster.View) error {
		lists, err = c.fetchShardLists(ctx, view, listUpNodes(view), group)
		if err == nil && slices.ContainsFunc(lists, func(list *wire.ShardList) bool { return !list.IsInspected }) {
			return fmt.Errorf("a node is still reading its shards and hints, which may include group %d", group)
		}
		return err
	})
	return lists, err
}

func (c *Client) fetchShardLists(ctx context.Context, view *cluster.View, nodes []placement.NodeID, group placement.GroupIndex) (lists []*wire.ShardList, err error) {
	collector := c.cluster.SendToNodes(view, nodes, &wire.ListShards{Groups: []placement.GroupIndex{group}})
	collector.Check = fanout.RequireBody[*wire.ShardList]
	err = collector.AwaitSuccesses(ctx, len(nodes))
	for _, success := range collector.Successes {
		lists = append(lists, success.Reply.Body.(*wire.ShardList))
	}
	return lists, err
}

func listUpNodes(view *cluster.View) (nodes []placement.NodeID) {
	for _, node := range view.Nodes {
		if node.IsUp {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// readGroups returns the concatenated results of read for all groups, in one history. It repeats a call that fails.
func readGroups[T any](ctx context.Context, c *Client, read func(context.Context, *cluster.View, *placement.Group) ([]T, error)) ([]T, error) {
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return nil, err
	}
	firstView := c.cluster.GetView()
	results := make([][]T, firstView.Layout.GroupCount)
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(listConcurrency)
	for index := range results {
		readers.Go(func() error {
			return c.cluster.RetryOperation(readerCtx, func(ctx context.Context, view *cluster.View) (err error) {
				if results[index], err = read(ctx, view, view.Groups[index]); err != nil {
					return fmt.Errorf("list group %d: %w", index, err)
				}
				return nil
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	if c.checkHistory(firstView) != nil {
		return readGroups(ctx, c, read)
	}
	return slices.Concat(results...), nil
}
