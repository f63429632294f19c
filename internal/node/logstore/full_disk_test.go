package logstore

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// fillCommitLog returns the LSN of the last record that database has accepted.
func fillCommitLog(t *testing.T, database *Database, putRecord func(*Database, uint64, *wire.Record) error) uint64 {
	t.Helper()
	for lsn := uint64(1); ; lsn++ {
		time.Sleep(time.Second)
		if err := putRecord(database, 1, createRecord(lsn, 1, 3000)); err != nil {
			require.ErrorIs(t, err, wire.StatusDiskFull)
			return lsn - 1
		}
	}
}

func putOrdinaryRecord(database *Database, epoch uint64, record *wire.Record) error {
	sequence, err := database.PutRecord(epoch, record)
	return errors.Join(err, database.store.WaitDurable(sequence))
}

// The rewrites fill the reserve several times, so compaction copies the record and releases the entries of its epochs.
func TestFullDiskRaisesEpochOfStoredRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{Capacity: 20 * testSegmentSize})
		store := openStore(t, fileSystem)
		database := store.CreateDatabase("a", 1)
		record := createRecord(fillCommitLog(t, database, putOrdinaryRecord), 1, 3000)
		requireEpoch := func(expected uint64) {
			restarted := openStore(t, fileSystem.CloneDurable())
			entries := readWholeLog(t, restarted.GetDatabase("a", 1), false).Entries
			require.NoError(t, restarted.Close())
			require.Equal(t, wire.LogEntry{Epoch: expected, Record: *record}, entries[len(entries)-1])
		}
		const lastEpoch = 60
		for epoch := uint64(2); epoch <= lastEpoch; epoch++ {
			require.NoError(t, putOrdinaryRecord(database, epoch, record))
			time.Sleep(time.Second)
			requireEpoch(epoch)
		}
		for epoch := uint64(1); epoch <= 100; epoch++ {
			sequence, err := database.SetLock(wire.Lock{Epoch: epoch})
			require.NoError(t, errors.Join(err, store.WaitDurable(sequence)))
			time.Sleep(time.Second)
		}
		requireEpoch(lastEpoch)
	})
}

func TestRecoveredRecordsLeaveSpaceForCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, memdisk.New(memdisk.Options{Capacity: 20 * testSegmentSize}))
		full, recovered := store.CreateDatabase("full", 1), store.CreateDatabase("recovered", 1)
		lastLSN := fillCommitLog(t, full, putOrdinaryRecord)
		recordCount := fillCommitLog(t, recovered, func(database *Database, epoch uint64, record *wire.Record) error {
			_, err := database.PutRecoveredRecord(epoch, record)
			return err
		})
		require.GreaterOrEqual(t, int(recordCount)*3000, testSegmentSize)
		sequence, err := full.SetCheckpoint(createCheckpoint(lastLSN))
		require.NoError(t, errors.Join(err, store.WaitDurable(sequence)))
		waitUntilIdle()
		require.NoError(t, putOrdinaryRecord(full, 1, createRecord(lastLSN+1, 1, 3000)))
	})
}
