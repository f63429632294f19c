package shardstore_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// createFoldedDisk returns the disk of a closed replica whose files have the first version of a database of 48 blocks.
func createFoldedDisk(t *testing.T) *memdisk.FileSystem {
	r, _ := createReplica(t, 48)
	require.NoError(t, r.FoldAll())
	require.NoError(t, r.Close())
	return r.fileSystem
}

// loggedChange is the disk of a closed replica, with the location of the log entry of one change.
type loggedChange struct {
	fileSystem *memdisk.FileSystem
	history    *shardtest.History
	path       string
	// lastOffset is that of the last byte of the entry's deltas.
	lastOffset int64
}

// logChange logs a change of one byte of changedBlock on a copy of foldedDisk, and then one of block 23. It folds neither.
func logChange(t *testing.T, foldedDisk *memdisk.FileSystem, changedBlock int) loggedChange {
	r, history := openReplica(t, foldedDisk.Clone(), lateFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
	history.Commit(48)
	history.CommitByte(changedBlock, 'a')
	parts := history.CreateBatch(1, 1)
	require.NoError(t, history.WriteParts(r.Store, parts...))
	history.CommitByte(23, 'b')
	require.NoError(t, history.WriteBatch(r.Store, 2))
	require.NoError(t, r.Close())
	deltas := parts[0].Deltas
	paths := r.fileSystem.FindFiles(deltas)
	require.Len(t, paths, 1)
	return loggedChange{r.fileSystem, history, paths[0], int64(bytes.Index(readDiskFile(t, r.fileSystem, paths[0]), deltas) + len(deltas) - 1)}
}

func readDiskFile(t *testing.T, fileSystem *memdisk.FileSystem, path string) (content []byte) {
	useFile(t, fileSystem, path, func(file disk.File) error {
		size, err := file.GetSize()
		require.NoError(t, err)
		content = make([]byte, size)
		_, err = file.ReadAt(content, 0)
		return err
	})
	return content
}

// The replica stands for all three: with the same damage, none can repair another.
func TestKnownBugDamagedLogEntryAffectsOtherBlocks(t *testing.T) {
	const changedBlock, unchangedBlock = 13, 40
	change := logChange(t, createFoldedDisk(t), changedBlock)
	readUnchangedBlock := func() error {
		r, lsn := openReplica(t, change.fileSystem.Clone(), lateFoldOptions), change.history.GetLSN()
		_, err := change.history.VerifyReplica(r.Store)
		require.NoError(t, err)
		_, err = r.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: testKey.Name}, FirstBlock: unchangedBlock, BlockCount: 1, MinVersion: lsn, MaxVersion: lsn})
		return err
	}
	require.NoError(t, readUnchangedBlock())
	require.NoError(t, change.fileSystem.FlipBit(change.path, change.lastOffset))
	knownbug.ExpectFailure(t, "a damaged log entry makes the other blocks of its shard unreadable", readUnchangedBlock())
}

// Changes of different blocks leave the same log once the entry's sector is lost, so a replica must not serve either block.
func TestLostLogEntryLeavesNoTraceOfItsBlocks(t *testing.T) {
	foldedDisk := createFoldedDisk(t)
	var segments [][]byte
	for _, changedBlock := range []int{13, 40} {
		change := logChange(t, foldedDisk, changedBlock)
		useFile(t, change.fileSystem, change.path, func(file disk.File) error {
			_, err := file.WriteAt(make([]byte, disk.MinSectorSize), change.lastOffset-change.lastOffset%disk.MinSectorSize)
			return err
		})
		segments = append(segments, readDiskFile(t, change.fileSystem, change.path))
		require.EqualValues(t, 1, openReplica(t, change.fileSystem, lateFoldOptions).getState().AppliedLSN)
	}
	require.True(t, bytes.Equal(segments[0], segments[1]), "the segments differ, expected equal bytes")
}
