package logstore

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const testSegmentSize = 16 << 10

func openStore(t testing.TB, fileSystem disk.FileSystem) *Store {
	t.Helper()
	store, err := Open(fileSystem, "locks", Options{SegmentSize: testSegmentSize})
	require.NoError(t, err)
	// Close fails after a simulated crash. Tests that depend on its result call it themselves.
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// createPayload returns size pseudorandom bytes, or nil for size 0.
func createPayload(seed uint64, size int) []byte {
	if size == 0 {
		return nil
	}
	random := rand.NewPCG(seed, 0)
	payload := make([]byte, 0, size+8)
	for len(payload) < size {
		payload = binary.LittleEndian.AppendUint64(payload, random.Uint64())
	}
	return payload[:size]
}

func createRecord(lsn, epoch uint64, size int) *wire.Record {
	record := &wire.Record{
		Position:         wire.Position{LSN: lsn, Size: 4096 * lsn, Exists: true},
		PreviousChecksum: lsn - 1, OriginEpoch: epoch, Payload: createPayload(lsn<<16+epoch, size),
	}
	record.Checksum = record.ComputeChecksum()
	return record
}

func createCheckpoint(lsn uint64) wire.Checkpoint {
	return wire.Checkpoint{Position: wire.Position{LSN: lsn, Exists: true}, ShardVersions: []uint64{lsn, 0}}
}

// createCommitter returns a function that takes the results of a mutator and waits until it is durable.
func createCommitter(t testing.TB, store *Store) func(wal.Sequence, error) {
	return func(sequence wal.Sequence, err error) {
		t.Helper()
		require.NoError(t, err)
		require.NoError(t, store.WaitDurable(sequence))
		require.NoError(t, store.WaitForSpace(testSegmentSize))
	}
}

func readWholeLog(t testing.TB, database *Database, omitsPayloads bool) *wire.LogPage {
	t.Helper()
	page, err := database.ReadLog(0, math.MaxUint64, omitsPayloads)
	require.NoError(t, err)
	if !page.IsLastPage {
		t.Fatalf("the log of %q has more than one page", database.GetName())
	}
	return page
}

// waitUntilIdle advances the simulated clock until compaction and shrinking have ended.
func waitUntilIdle() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

// waitForErasure advances the simulated clock until the logs have erased their dead entries, which also compacts them.
func waitForErasure() {
	time.Sleep(2 * time.Minute)
	synctest.Wait()
}
