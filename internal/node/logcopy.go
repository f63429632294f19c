package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// logCopier copies databases of one group from the same other members.
type logCopier struct {
	node       *Node
	groupIndex placement.GroupIndex
	sources    []transport.Endpoint
	copies     catchup.Copies
	// listTime is the node's clock after the sources reported their remaining leases.
	listTime time.Duration
}

// copyDatabases copies each selected database of the members whose responses to request are firstPages.
func (n *Node) copyDatabases(clusterMap *placement.Map, request wire.ListLocks, firstPages []fanout.Response,
	intactCount int, isSelected func(*wire.LockState) bool,
) error {
	states, err := commitlog.ListStates(n.ctx, n.options.Network, clusterMap, request, firstPages)
	if err != nil {
		return err
	}
	copies := catchup.Copies{SourceCount: len(firstPages), IntactCount: intactCount, IsLocalBlank: n.checkSource(request.Group) != nil}
	c := logCopier{node: n, groupIndex: request.Group, copies: copies, listTime: n.options.Clock()}
	for _, page := range firstPages {
		c.sources = append(c.sources, transport.GetNodeEndpoint(clusterMap.GetNode(page.Node)))
	}
	copiers, ctx := errgroup.WithContext(n.ctx)
	for _, state := range states {
		if !isSelected(&state) {
			continue
		}
		n.copySlots <- struct{}{}
		copiers.Go(func() error {
			defer func() { <-n.copySlots }()
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return c.copyDatabase(ctx, &state)
		})
	}
	return copiers.Wait()
}

func (c *logCopier) getRoute(name string) wire.Route {
	return wire.Route{Name: name, Group: c.node.clusterMap.Load().Layout.GetLogGroup(name, c.groupIndex)}
}

func (c *logCopier) copyDatabase(ctx context.Context, state *wire.LockState) error {
	database := c.node.locks.CreateDatabase(state.Name, c.groupIndex)
	if err := c.runMutator(0, func(g *group) (wal.Sequence, error) { return c.mergeLockLocked(g, database, state) }); err != nil {
		return err
	}
	// The local log is the first source, so only missing or corrupt payloads cross the network.
	sources := []commitlog.Source{func(_ context.Context, request wire.ReadLog) (*wire.LogPage, error) {
		return database.ReadLog(request.FirstLSN, request.LastLSN, request.OmitsPayloads)
	}}
	for _, endpoint := range c.sources {
		sources = append(sources, func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
			request.Route = c.getRoute(state.Name)
			return fetchFromSource[*wire.LogPage](ctx, c.node, endpoint, &request)
		})
	}
	union, err := commitlog.ReadUnion(ctx, sources, 1)
	if err == nil {
		err = union.FetchPayloads(ctx, c.copies.IsSufficientWithout)
	}
	if err == nil {
		err = c.storeUnion(database, union)
	}
	var chunks []wire.ChunkID
	if err == nil {
		chunks = append(union.ListChunksMissingFrom(catchup.LocalIndex), database.ListCorruptChunks()...)
		err = c.copyChunks(ctx, database, chunks)
	}
	if err == nil && len(chunks) > 0 {
		err = c.copyCheckpoint(ctx, database, sources)
	}
	if err != nil {
		return fmt.Errorf("copy %q: %w", state.Name, err)
	}
	return nil
}

func (c *logCopier) mergeLockLocked(g *group, database *logstore.Database, remote *wire.LockState) (wal.Sequence, error) {
	local := database.GetLock()
	merged := commitlog.MergeLocks(local, remote.Lock)
	if remote.RemainingLease > 0 || merged != local && !merged.IsReleased {
		g.ensureLease(database).InheritUntil(c.listTime + min(remote.RemainingLease, c.node.clusterMap.Load().LeaseDuration))
	}
	if merged == local {
		return 0, nil
	}
	return database.SetLock(merged)
}

func (c *logCopier) storeUnion(database *logstore.Database, union *commitlog.Union) error {
	if err := c.runMutator(0, func(*group) (wal.Sequence, error) { return database.SetCheckpoint(union.Checkpoint) }); err != nil {
		return err
	}
	for index := range union.Entries {
		entry := &union.Entries[index]
		err := c.runMutator(len(entry.Record.Payload), func(*group) (wal.Sequence, error) { return database.PutRecord(entry.Epoch, &entry.Record) })
		if err != nil {
			return err
		}
	}
	// One database at a time reaches the disk, so that commits never wait behind a long flush.
	return c.node.locks.WaitDurable(database.GetSequence())
}

// copyCheckpoint stores a checkpoint that may have freed chunks before copyChunks
// read them. Without it the node would hold a record whose chunks exist nowhere.
func (c *logCopier) copyCheckpoint(ctx context.Context, database *logstore.Database, sources []commitlog.Source) error {
	latest, err := commitlog.ReadUnion(ctx, sources, 1)
	if err != nil {
		return err
	}
	return c.storeUnion(database, &commitlog.Union{Checkpoint: latest.Checkpoint})
}

func (c *logCopier) copyChunks(ctx context.Context, database *logstore.Database, chunks []wire.ChunkID) error {
	for _, id := range chunks {
		if err := c.copyChunk(ctx, database, id); err != nil {
			return err
		}
	}
	return nil
}

// copyChunk skips a chunk that enough intact sources lack. A checkpoint has freed it, or it was never committed.
func (c *logCopier) copyChunk(ctx context.Context, database *logstore.Database, id wire.ChunkID) error {
	request := &wire.ReadChunk{Route: c.getRoute(database.GetName()), ID: id}
	var corruptIndexes []int
	var failure, corruption error
	for offset, endpoint := range c.sources {
		switch chunk, err := fetchFromSource[*wire.Chunk](ctx, c.node, endpoint, request); {
		case err == nil:
			return database.PutChunk(id, chunk.Payload)
		case errors.Is(err, wire.StatusCorrupt):
			corruptIndexes, corruption = append(corruptIndexes, catchup.LocalIndex+1+offset), err
		case !errors.Is(err, wire.StatusNotFound):
			failure = err
		}
	}
	if c.copies.IsSufficientWithout(corruptIndexes) {
		return failure
	}
	return errors.Join(failure, corruption)
}

func fetchFromSource[T wire.Message](ctx context.Context, n *Node, endpoint transport.Endpoint, request wire.Message) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	return transport.Fetch[T](ctx, n.options.Network, endpoint, transport.ClassBulk, request)
}

// runMutator calls mutator under the group's mutex, waiting for log space if necessary.
func (c *logCopier) runMutator(payloadSize int, mutator func(*group) (wal.Sequence, error)) error {
	g := &c.node.groups[c.groupIndex]
	_, err := c.node.retryMutator(payloadSize, func() (wal.Sequence, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return mutator(g)
	})
	return err
}

func (n *Node) setCatchUpGeneration(index placement.GroupIndex, generation uint64) (wal.Sequence, error) {
	return n.retryMutator(0, func() (wal.Sequence, error) { return n.locks.SetCatchUpGeneration(index, generation) })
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
