package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/commitlog"
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/store/lockstore"
	"github.com/pumice-fleetworks/picket/internal/store/wal"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// mergeConcurrency is the number of databases that a node merges at a time.
	mergeConcurrency = 4
	// mergeRequestTimeout bounds one request, after which the merge starts again with the sources that answer.
	mergeRequestTimeout = 3 * time.Second
)

// merge is one attempt to catch up with a group at one generation.
type merge struct {
	node    *Node
	row     *placement.Group
	sources []transport.Endpoint
}

// mergeGroup copies everything that a quorum with this node can have
// acknowledged before row.Generation, and then makes the node a voter. A source
// answers only once it has that generation, and so rejects the older ones.
func (n *Node) mergeGroup(clusterMap *placement.Map, row *placement.Group) error {
	request := wire.ListLocks{Group: row.Index, Generation: row.Generation}
	firstPages, err := n.chooseSources(clusterMap, row, &request)
	if err != nil {
		return err
	}
	states, err := commitlog.ListStates(n.ctx, n.options.Network, clusterMap, request, firstPages)
	if err != nil {
		return err
	}
	m := merge{node: n, row: row}
	for _, page := range firstPages {
		m.sources = append(m.sources, transport.GetNodeEndpoint(clusterMap.GetNode(page.Node)))
	}
	copiers, ctx := errgroup.WithContext(n.ctx)
	for _, state := range states {
		n.mergeSlots <- struct{}{}
		copiers.Go(func() error {
			defer func() { <-n.mergeSlots }()
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return m.mergeDatabase(ctx, &state)
		})
	}
	if err := copiers.Wait(); err != nil {
		return err
	}
	sequence, err := n.setMergedGeneration(row.Index, row.Generation)
	if err == nil {
		err = n.locks.WaitDurable(sequence)
	}
	if err != nil {
		return err
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isVoterLocked(row, n.options.ID) {
		g.leases, g.assumedExpiry = nil, n.options.Clock()+clusterMap.LeaseDuration
	}
	g.mergedGeneration = row.Generation
	return nil
}

// chooseSources returns the responses to request of enough other members.
func (n *Node) chooseSources(clusterMap *placement.Map, row *placement.Group, request *wire.ListLocks) ([]fanout.Response, error) {
	collector := fanout.NewCollector(len(row.Members))
	collector.Check = fanout.RequireBody[*wire.LockList]
	var others []placement.NodeID
	for _, member := range row.Members {
		if member.Node != n.options.ID {
			others = append(others, member.Node)
			endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(member.Node))
			n.options.Network.Send(endpoint, transport.LaneControl, request, collector.AddRequest(member.Node))
		}
	}
	self, _ := row.FindMember(n.options.ID)
	isNewcomer := self.Joined == row.ChangeGeneration
	ctx, cancel := context.WithTimeout(n.ctx, mergeRequestTimeout)
	defer cancel()
	var sources []fanout.Response
	for len(sources) < int(row.SourceCount) && collector.CountPending() > 0 && collector.ReceiveResponse(ctx) == nil {
		// A newcomer's empty disk is no failure, so it must also survive a source
		// that restarted with an old disk: it reads only voters, or else every member.
		sources = slices.DeleteFunc(slices.Clone(collector.Successes), func(response fanout.Response) bool {
			return isNewcomer && len(collector.Successes) < len(others) && !response.Reply.Body.(*wire.LockList).IsVoter
		})
	}
	var awaited []placement.NodeID
	var err error
	if len(sources) < int(row.SourceCount) {
		awaited = slices.DeleteFunc(others, func(node placement.NodeID) bool {
			return slices.ContainsFunc(collector.Successes, func(response fanout.Response) bool { return response.Node == node })
		})
		err = &fanout.ShortfallError{SuccessCount: len(sources), RequiredCount: int(row.SourceCount), Failures: collector.Failures}
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.awaitedNodes = awaited
	return sources, err
}

func (m *merge) mergeDatabase(ctx context.Context, state *wire.LockState) error {
	database := m.node.locks.CreateDatabase(state.Name, m.row.Index)
	if err := m.mutate(0, func(g *group) (wal.Sequence, error) { return m.mergeLockLocked(g, database, state.Lock) }); err != nil {
		return err
	}
	// The local log is the first source, so only missing or corrupt payloads cross the network.
	sources := []commitlog.Source{func(_ context.Context, request wire.ReadLog) (*wire.LogPage, error) {
		return database.ReadLog(request.FirstLSN, request.LastLSN, request.OmitsPayloads)
	}}
	for _, endpoint := range m.sources {
		sources = append(sources, func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
			request.Name = state.Name
			return fetchFromSource[*wire.LogPage](ctx, m.node, endpoint, &request)
		})
	}
	union, err := commitlog.ReadUnion(ctx, sources)
	if err == nil {
		err = union.FetchPayloads(ctx)
	}
	if err == nil {
		err = m.storeUnion(database, union)
	}
	if err == nil {
		err = m.copyChunks(ctx, database, union.ListChunksMissingFrom(0))
	}
	if err != nil {
		return fmt.Errorf("merge %q: %w", state.Name, err)
	}
	return nil
}

func (m *merge) mergeLockLocked(g *group, database *lockstore.Database, remote wire.Lock) (wal.Sequence, error) {
	local := database.GetLock()
	merged := commitlog.MergeLocks(local, remote)
	if merged == local {
		return 0, nil
	}
	// A voter that learns of a new owner assumes a full lease, as a restarted node does.
	g.assumedExpiry = m.node.options.Clock() + m.node.clusterMap.Load().LeaseDuration
	delete(g.leases, database.GetName())
	return database.SetLock(merged)
}

func (m *merge) storeUnion(database *lockstore.Database, union *commitlog.Union) error {
	if err := m.mutate(0, func(*group) (wal.Sequence, error) { return database.SetCheckpoint(union.Checkpoint) }); err != nil {
		return err
	}
	for index := range union.Entries {
		entry := &union.Entries[index]
		err := m.mutate(len(entry.Record.Payload), func(*group) (wal.Sequence, error) { return database.PutRecord(entry.Epoch, &entry.Record) })
		if err != nil {
			return err
		}
	}
	// One database at a time reaches the disk, so that commits never wait behind a long flush.
	return m.node.locks.WaitDurable(database.GetSequence())
}

// copyChunks skips a chunk that no source has any more, which a checkpoint has freed.
func (m *merge) copyChunks(ctx context.Context, database *lockstore.Database, chunks []wire.ChunkID) error {
	for _, id := range chunks {
		request := &wire.ReadChunk{Route: wire.Route{Name: database.GetName()}, ID: id}
		var failure error
		for _, endpoint := range m.sources {
			chunk, err := fetchFromSource[*wire.Chunk](ctx, m.node, endpoint, request)
			if err == nil {
				failure = database.PutChunk(id, chunk.Payload)
				break
			}
			if !errors.Is(err, wire.StatusNotFound) {
				failure = err
			}
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

func fetchFromSource[T wire.Message](ctx context.Context, n *Node, endpoint transport.Endpoint, request wire.Message) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, mergeRequestTimeout)
	defer cancel()
	return transport.Fetch[T](ctx, n.options.Network, endpoint, transport.LaneBulk, request)
}

// mutate calls mutator under the group's mutex, waiting for log space if necessary.
func (m *merge) mutate(payloadSize int, mutator func(*group) (wal.Sequence, error)) error {
	g := &m.node.groups[m.row.Index]
	_, err := m.node.retryMutator(payloadSize, func() (wal.Sequence, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return mutator(g)
	})
	return err
}

func (n *Node) setMergedGeneration(index placement.GroupIndex, generation uint64) (wal.Sequence, error) {
	return n.retryMutator(0, func() (wal.Sequence, error) { return n.locks.SetMergedGeneration(index, generation) })
}

func (n *Node) retryMutator(payloadSize int, mutator func() (wal.Sequence, error)) (wal.Sequence, error) {
	for {
		sequence, err := mutator()
		if !errors.Is(err, wire.StatusOverloaded) {
			return sequence, err
		}
		if err := n.locks.WaitForSpace(payloadSize); err != nil {
			return 0, err
		}
	}
}
