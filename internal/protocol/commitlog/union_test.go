package commitlog_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const readerEpoch = 3

// memberLog serves one entry per page.
type memberLog struct {
	checkpoint wire.Checkpoint
	entries    []wire.LogEntry
	chunks     []wire.ChunkID
	isCorrupt  bool
}

func (m *memberLog) readLog(_ context.Context, request wire.ReadLog) (*wire.LogPage, error) {
	if m.isCorrupt && !request.OmitsPayloads {
		return nil, wire.StatusCorrupt
	}
	entries := slices.DeleteFunc(slices.Clone(m.entries), func(entry wire.LogEntry) bool {
		return entry.Record.LSN < request.FirstLSN || entry.Record.LSN > request.LastLSN || entry.Record.LSN <= m.checkpoint.LSN
	})
	page := &wire.LogPage{Checkpoint: m.checkpoint, Entries: entries[:min(1, len(entries))], IsLastPage: len(entries) <= 1, Chunks: m.chunks}
	if request.OmitsPayloads && len(entries) > 0 {
		page.Entries[0].Record.Payload = nil
	}
	return page, nil
}

func buildChain(previous wire.Position, payloads ...string) (records []wire.Record) {
	for _, payload := range payloads {
		record := wire.Record{Position: wire.Position{LSN: previous.LSN + 1}, PreviousChecksum: previous.Checksum, Payload: []byte(payload)}
		record.Checksum = record.ComputeChecksum()
		records, previous = append(records, record), record.Position
	}
	return records
}

func acceptRecords(epoch uint64, records ...wire.Record) (entries []wire.LogEntry) {
	for _, record := range records {
		entries = append(entries, wire.LogEntry{Epoch: epoch, Record: record})
	}
	return entries
}

func readUnion(t *testing.T, members ...*memberLog) *commitlog.Union {
	t.Helper()
	var sources []commitlog.Source
	for _, member := range members {
		sources = append(sources, member.readLog)
	}
	union, err := commitlog.ReadUnion(t.Context(), sources, 1)
	if err != nil {
		t.Fatal(err)
	}
	return union
}

func requireRecords(t *testing.T, union *commitlog.Union, expected ...wire.Record) {
	t.Helper()
	if err := union.FetchPayloads(t.Context(), requireAllSources); err != nil {
		t.Fatal(err)
	}
	if actual, err := commitlog.FollowChain(union, readerEpoch, nil); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("FollowChain() = %v, %v; expected %v", actual, err, expected)
	}
}

func TestUnionFillsGapsAndPrefersHighestEpoch(t *testing.T) {
	chain := buildChain(wire.Position{}, "a", "b", "c", "stale")
	replacement := buildChain(chain[2].Position, "d")[0]
	union := readUnion(t,
		&memberLog{entries: acceptRecords(1, chain[0], chain[1], chain[3])},
		&memberLog{entries: slices.Concat(acceptRecords(1, chain[2]), acceptRecords(2, replacement))},
		&memberLog{checkpoint: wire.Checkpoint{Position: chain[0].Position}})
	requireRecords(t, union, chain[1], chain[2], replacement)
}

func TestUnionReadsAroundCorruptMember(t *testing.T) {
	chain := buildChain(wire.Position{}, "a", "b")
	corrupt := &memberLog{entries: acceptRecords(1, chain...), isCorrupt: true}
	requireRecords(t, readUnion(t, corrupt, &memberLog{entries: corrupt.entries}), chain...)
	if err := readUnion(t, corrupt).FetchPayloads(t.Context(), requireAllSources); !errors.Is(err, wire.StatusCorrupt) {
		t.Errorf("FetchPayloads without an intact copy returned %v, expected %v", err, wire.StatusCorrupt)
	}
}

func TestUnionFollowsTrimDuringFetch(t *testing.T) {
	chain := buildChain(wire.Position{}, "a", "b", "c")
	member := &memberLog{entries: acceptRecords(1, chain...)}
	union := readUnion(t, member)
	member.checkpoint.Position = chain[1].Position
	requireRecords(t, union, chain[2])
}

func TestFollowChainReportsLaterOwnerInsteadOfGap(t *testing.T) {
	chain := buildChain(wire.Position{}, "a", "b", "c")
	earlyLog, lateLog := &memberLog{entries: acceptRecords(1, chain[0])}, &memberLog{entries: acceptRecords(readerEpoch+1, chain[2])}
	if _, err := commitlog.FollowChain(readUnion(t, earlyLog, lateLog), readerEpoch, nil); !errors.Is(err, wire.StatusStaleEpoch) {
		t.Errorf("FollowChain returned %v, expected %v", err, wire.StatusStaleEpoch)
	}
}

func TestFollowChainRejectsGapAndFork(t *testing.T) {
	chain, fork := buildChain(wire.Position{}, "a", "b", "c"), buildChain(wire.Position{}, "x", "y")
	for name, records := range map[string][]wire.Record{"gap": {chain[0], chain[2]}, "fork": {chain[0], fork[1]}} {
		if _, err := commitlog.FollowChain(readUnion(t, &memberLog{entries: acceptRecords(1, records...)}), readerEpoch, nil); !errors.Is(err, commitlog.ErrBrokenChain) {
			t.Errorf("FollowChain of a %s returned %v, expected %v", name, err, commitlog.ErrBrokenChain)
		}
	}
}

func TestListChunksMissingFromOmitsHeldAndFreedChunks(t *testing.T) {
	freed, held, missing := wire.ChunkID{LSN: 1, Checksum: 1}, wire.ChunkID{LSN: 2, Checksum: 2}, wire.ChunkID{LSN: 2, Checksum: 3}
	union := readUnion(t,
		&memberLog{chunks: []wire.ChunkID{held}, checkpoint: wire.Checkpoint{Position: wire.Position{LSN: 1}}},
		&memberLog{chunks: []wire.ChunkID{freed, held, missing}},
		&memberLog{chunks: []wire.ChunkID{missing}})
	if actual := union.ListChunksMissingFrom(0); !slices.Equal(actual, []wire.ChunkID{missing}) {
		t.Errorf("ListChunksMissingFrom(0) = %v, expected only %v", actual, missing)
	}
}

func TestMergeLocksIsSymmetric(t *testing.T) {
	createLock := func(epoch, token uint64, isReleased bool) wire.Lock {
		return wire.Lock{Epoch: epoch, Owner: wire.Owner{Token: token}, IsReleased: isReleased}
	}
	for name, locks := range map[string]struct{ expected, other wire.Lock }{
		"higher epoch":             {createLock(2, 1, true), createLock(1, 2, false)},
		"release by the owner":     {createLock(2, 1, true), createLock(2, 1, false)},
		"release by another token": {createLock(2, 1, false), createLock(2, 2, true)},
	} {
		forward, backward := commitlog.MergeLocks(locks.expected, locks.other), commitlog.MergeLocks(locks.other, locks.expected)
		if forward != locks.expected || backward != locks.expected {
			t.Errorf("%s: MergeLocks = %v and %v, expected %v", name, forward, backward, locks.expected)
		}
	}
}

func requireAllSources([]int) bool { return false }
