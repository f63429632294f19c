// Package commitlog combines the copies of a database's commit log that the
// members of its group hold. A new owner and a node that catches up both use it.
package commitlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxPayloadCount bounds the payloads of one request. Each can cost a disk read, and a request that times out makes no progress.
const maxPayloadCount = 128

// Source reads one member's log. It sets the route of request.
type Source func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error)

// Union is the most recent state that a set of members hold between them.
type Union struct {
	// Checkpoint is the highest checkpoint of any member.
	Checkpoint wire.Checkpoint
	// Entries has, for each higher LSN, the entry accepted under the highest
	// epoch, in LSN order. Payloads are absent until FetchPayloads.
	Entries []wire.LogEntry
	// EndTime, if it is in the future, makes FetchPayloads space its requests evenly until then.
	EndTime time.Time
	// ExcludesUnreadable makes FetchPayloads treat an unreadable copy as a corrupt one. It is safe if any sufficient sources would have done.
	ExcludesUnreadable bool

	sources []Source
	// spareSources have no headers, and only replace bad copies.
	spareSources []Source
	// headers holds all pages of each source as one.
	headers  []wire.LogPage
	disputes []Dispute
}

// ReadUnion reads the record headers of all sources, from firstLSN on.
func ReadUnion(ctx context.Context, sources []Source, firstLSN uint64) (*Union, error) {
	union := &Union{sources: sources, headers: make([]wire.LogPage, len(sources))}
	readers, ctx := errgroup.WithContext(ctx)
	for index, source := range sources {
		readers.Go(func() (err error) {
			defer panics.Capture(&err)
			union.headers[index], err = ReadHeaders(ctx, source, firstLSN)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, fmt.Errorf("read log headers: %w", err)
	}
	union.selectEntries()
	return union, nil
}

// ReadHeaders returns all pages of source from firstLSN on as one, without payloads.
func ReadHeaders(ctx context.Context, source Source, firstLSN uint64) (headers wire.LogPage, err error) {
	request := wire.ReadLog{FirstLSN: firstLSN, LastLSN: math.MaxUint64, OmitsPayloads: true}
	err = readPages(ctx, source, request, func(page *wire.LogPage) {
		if headers.Checkpoint, headers.Chunks = page.Checkpoint, page.Chunks; headers.Entries == nil {
			headers.Entries = slices.Clip(page.Entries)
		} else {
			headers.Entries = append(headers.Entries, page.Entries...)
		}
	})
	return headers, err
}

func (u *Union) selectEntries() {
	u.Checkpoint = wire.Checkpoint{}
	u.Entries, u.disputes = chooseEntries(u.headers)
	for _, header := range u.headers {
		u.advanceCheckpoint(header.Checkpoint)
	}
}

func readPages(ctx context.Context, source Source, request wire.ReadLog, visit func(*wire.LogPage)) error {
	for {
		page, err := source(ctx, request)
		if err != nil {
			return err
		}
		visit(page)
		if page.IsLastPage {
			return nil
		}
		if len(page.Entries) == 0 {
			return fmt.Errorf("log page at LSN %d is empty but not the last", request.FirstLSN)
		}
		request.FirstLSN = page.Entries[len(page.Entries)-1].Record.LSN + 1
	}
}

// findEntry returns the index of the entry at lsn in entries, which are in LSN order.
func findEntry(entries []wire.LogEntry, lsn uint64) (int, bool) {
	return slices.BinarySearchFunc(entries, lsn, func(entry wire.LogEntry, lsn uint64) int {
		return cmp.Compare(entry.Record.LSN, lsn)
	})
}

func (u *Union) advanceCheckpoint(checkpoint wire.Checkpoint) {
	if checkpoint.LSN > u.Checkpoint.LSN {
		firstIndex, _ := findEntry(u.Entries, checkpoint.LSN+1)
		u.Checkpoint, u.Entries = checkpoint, u.Entries[firstIndex:]
	}
}

// FetchPayloads completes every element of Entries from any source that holds
// an intact copy. If a source has trimmed its log since ReadUnion, Checkpoint
// advances and Entries shrinks.
//
// A record that was never committed may have only a corrupt copy. Entries is
// then that of the other sources, provided that isSufficientWithout accepts them.
func (u *Union) FetchPayloads(ctx context.Context, isSufficientWithout func(sourceIndexes []int) bool) error {
	corruptIndexes, err := u.fetchMissing(ctx)
	// Without a source, a dispute could be decided for the other side.
	if len(corruptIndexes) == 0 || len(u.disputes) > 0 || !isSufficientWithout(corruptIndexes) {
		return err
	}
	for _, index := range corruptIndexes {
		u.headers[index].Entries = nil
	}
	u.selectEntries()
	_, err = u.fetchMissing(ctx)
	return err
}

// fetchMissing returns, with an error, the indexes of the sources that FetchPayloads may exclude.
func (u *Union) fetchMissing(ctx context.Context) (corruptIndexes []int, err error) {
	var causes []error
	missing := u.listIncomplete()
	dueTime, recordInterval := time.Now(), max(time.Until(u.EndTime), 0)/time.Duration(max(len(missing), 1))
	for index, source := range u.sources {
		for _, request := range planRequests(missing, u.headers[index].Entries) {
			if delay := min(time.Until(dueTime), time.Until(u.EndTime)); delay > 0 {
				if err := clock.Sleep(ctx, delay); err != nil {
					return nil, err
				}
			}
			dueTime = dueTime.Add(time.Duration(len(request.LSNs)) * recordInterval)
			if err := readPages(ctx, source, request, u.copyPayloads); err != nil {
				if causes = append(causes, err); errors.Is(err, wire.StatusCorrupt) || u.ExcludesUnreadable && IsBadCopy(err) {
					corruptIndexes = append(corruptIndexes, index)
				}
				break
			}
		}
		missing = u.listIncomplete()
	}
	if len(missing) > 0 && slices.ContainsFunc(causes, IsBadCopy) {
		u.fetchFromSpareSources(ctx, missing)
		missing = u.listIncomplete()
	}
	if len(missing) == 0 {
		return nil, nil
	}
	return corruptIndexes, errors.Join(append(causes, fmt.Errorf("no member returned the record at LSN %d", missing[0].LSN))...)
}

func (u *Union) listIncomplete() []wire.Position {
	var positions []wire.Position
	for index := range u.Entries {
		if record := &u.Entries[index].Record; record.Payload == nil && record.ComputeChecksum() != record.Checksum {
			positions = append(positions, record.Position)
		}
	}
	return positions
}

// planRequests asks for the missing entries that are available. It lists them, because each
// record goes to any three members, and so a member can lack every second one.
func planRequests(missing []wire.Position, available []wire.LogEntry) []wire.ReadLog {
	var lsns []uint64
	for _, position := range missing {
		if index, isFound := findEntry(available, position.LSN); isFound && available[index].Record.Position == position {
			lsns = append(lsns, position.LSN)
		}
	}
	return buildRequests(lsns)
}

func (u *Union) copyPayloads(page *wire.LogPage) {
	u.advanceCheckpoint(page.Checkpoint)
	for _, entry := range page.Entries {
		index, isFound := findEntry(u.Entries, entry.Record.LSN)
		if isFound && entry.Record.ComputeChecksum() == u.Entries[index].Record.Checksum {
			u.Entries[index].Record.Payload = entry.Record.Payload
		}
	}
}

// ListChunksMissingFrom returns the chunks above Checkpoint that any source holds and the one at sourceIndex lacks.
func (u *Union) ListChunksMissingFrom(sourceIndex int) []wire.ChunkID {
	isSeen := map[wire.ChunkID]bool{}
	for _, id := range u.headers[sourceIndex].Chunks {
		isSeen[id] = true
	}
	var chunks []wire.ChunkID
	for _, header := range u.headers {
		for _, id := range header.Chunks {
			if id.LSN > u.Checkpoint.LSN && !isSeen[id] {
				chunks, isSeen[id] = append(chunks, id), true
			}
		}
	}
	return chunks
}
