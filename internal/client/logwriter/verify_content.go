package logwriter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// The chunks of a large commit and the shards of a bulk load are staged content: they precede their record, so a restore of all
// servers can lose them without any commit. The record goes only to processes that the lease had verified before the content was checked.

var errContentUnverified = errors.New("the nodes have restarted since the check of the commit's chunks or shards")

// hasUnverifiedContent reports whether the record in flight must wait for verifyContent.
func (w *Writer) hasUnverifiedContent() bool {
	return w.hasStagedContent.Load() && w.contentVerificationCount.Load() != w.lease.GetVerificationCount()
}

// replicateCommit is replicateRecord for the record of commit, which may have staged content.
func (w *Writer) replicateCommit(record wire.Record, commit *Commit) error {
	if len(commit.Chunks) == 0 && wire.GetRecordKind(record.Payload) != wire.RecordBulkLoadCommit {
		if commit.Coroutine != nil && len(record.Payload) <= cluster.MaxCommitClassPayloadSize {
			return w.replicateInCoroutine(record, commit.Coroutine)
		}
		return w.replicateRecord(record, timing.OperationTimeout)
	}
	w.hasStagedContent.Store(true)
	defer w.hasStagedContent.Store(false)
	deadline := time.Now().Add(timing.OperationTimeout)
	for {
		err := w.replicateRecord(record, time.Until(deadline))
		if !errors.Is(err, errContentUnverified) {
			return err
		}
		if err := w.verifyContent(deadline, record.Position, commit); err != nil {
			return err
		}
	}
}

// verifyContent returns nil if the nodes have the staged content of the record at position. It fails the lease if they have lost it.
func (w *Writer) verifyContent(deadline time.Time, position wire.Position, commit *Commit) error {
	ctx, cancel := context.WithDeadline(w.client.GetContext(), deadline)
	defer cancel()
	return w.lease.RetryWithLease(ctx, func(ctx context.Context, view *cluster.View) (err error) {
		verificationCount := w.lease.GetVerificationCount()
		if len(commit.Chunks) > 0 {
			err = w.verifyChunks(ctx, view, commit.Chunks)
		} else {
			err = w.verifyBulkLoad(ctx, view, position, commit.Origin)
		}
		if err == nil {
			w.contentVerificationCount.Store(verificationCount)
		}
		return err
	})
}

// verifyChunks asks a majority, of which one member has each chunk that three have stored.
func (w *Writer) verifyChunks(ctx context.Context, view *cluster.View, chunks []wire.ChunkID) error {
	address, term := w.getLogAddress(), w.lease.GetTerm()
	pages := w.client.SendToMembers(view, address, transport.ClassBulk, func(route wire.Route, receiver placement.NodeID) wire.Message {
		route.Reading = term.Readings.GetReading(receiver).Node
		return &wire.ReadLog{Route: route, FirstLSN: chunks[0].LSN + 1, LastLSN: math.MaxUint64, OmitsPayloads: true}
	})
	pages.Check = fanout.RequireBody[*wire.LogPage]
	if err := pages.AwaitSuccesses(ctx, view.GetLogGroup(address).CountMajority()); err != nil {
		return err
	}
	isStored := map[wire.ChunkID]bool{}
	for _, response := range pages.Successes {
		for _, id := range response.Reply.Body.(*wire.LogPage).Chunks {
			isStored[id] = true
		}
	}
	if slices.ContainsFunc(chunks, func(id wire.ChunkID) bool { return !isStored[id] }) {
		return w.lease.RecordFailure(fmt.Errorf("%w: a majority lacks a chunk for LSN %d", lease.ErrHistoryLost, chunks[0].LSN))
	}
	return nil
}

// verifyBulkLoad looks for the version of the intent, which directly precedes the commit at position.
func (w *Writer) verifyBulkLoad(ctx context.Context, view *cluster.View, position wire.Position, origin string) error {
	for shard := range placement.ShardIndex(w.lease.Layout.CountShards(position.Size)) {
		if err := w.verifyShardVersion(ctx, view, origin, shard, position.LSN-1); err != nil {
			return err
		}
	}
	return nil
}
