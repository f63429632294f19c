package shardstore_test

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// cloneFamily is clones of one source on origin, and a peer that copies them without that source.
type cloneFamily struct {
	origin, peer *replica
	source       *shardtest.History
}

func createCloneFamily(t *testing.T, blockCount int) *cloneFamily {
	origin, source := createForkSource(t, blockCount)
	options := forkOptions
	options.ShadowErasureDelay = time.Second
	return &cloneFamily{origin, openReplica(t, memdisk.New(memdisk.Options{}), options), source}
}

// addClone returns a clone of parent that has its own rows in blocks, and those of the first.
func (f *cloneFamily) addClone(parent *shardtest.History, name string, blocks ...int) (clone *shardtest.History, rows []byte) {
	clone = f.origin.requireFork(parent, name)
	clone.CommitLargeDeltas(clone.GetBlockCount(), blocks...)
	require.NoError(f.origin.t, clone.WriteBatch(f.origin.Store, clone.GetLSN()-1))
	read, err := f.origin.ReadBlocks(&wire.ReadBlocks{Route: wire.Route{Name: clone.Key.Name}, FirstBlock: uint64(blocks[0]), BlockCount: 1, MaxVersion: math.MaxUint64})
	require.NoError(f.origin.t, err)
	return clone, read.Data[:placement.BlockSize/64]
}

func (f *cloneFamily) copyClones(clones ...*shardtest.History) {
	for _, clone := range clones {
		_, err := clone.CopyReplica(f.origin.Store, f.peer.Store)
		require.NoError(f.peer.t, errors.Join(err, f.peer.FoldAll()))
	}
}

// findRows returns an error if one of the peer's shard files or run files has rows after a minute.
func (f *cloneFamily) findRows(rows []byte) error {
	time.Sleep(time.Minute)
	fileSystem := f.peer.fileSystem.Clone()
	for _, path := range fileSystem.ListFiles() {
		file, err := fileSystem.OpenFile(path, 0)
		require.NoError(f.peer.t, err)
		size, sizeErr := file.GetSize()
		data := make([]byte, size)
		_, err = file.ReadAt(data, 0)
		if require.NoError(f.peer.t, errors.Join(sizeErr, err)); strings.HasPrefix(path, fileDirectory) && bytes.Contains(data, rows) {
			return errors.New(path + " has the rows")
		}
	}
	return nil
}

func TestRowsOfADeletedCloneLeaveTheBaseOfItsSiblings(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := createCloneFamily(t, forkBlockCount)
			first, firstRows := f.addClone(f.source, "a", 13)
			child, _ := f.addClone(first, "a-child", 14)
			second, secondRows := f.addClone(f.source, "b", 20)
			third, _ := f.addClone(f.source, "c", 13, 21)
			f.copyClones(first, child, second, third)

			require.NoError(t, f.peer.DropShard(first.Key, math.MaxUint64))
			require.Error(t, f.findRows(firstRows), "its own clone still has them")
			f.peer.requireWindowCount(3, child, second, third)

			require.NoError(t, f.peer.DropShard(child.Key, math.MaxUint64))
			if restarts {
				f.peer.restartOn(f.peer.fileSystem.Crash())
			}
			require.NoError(t, f.findRows(firstRows))
			f.peer.requireWindowCount(3, second, third)

			// This copy starts from the erased base, and from a sibling with rows in its run file.
			late, _ := f.addClone(f.source, "d", 22)
			f.copyClones(late)
			require.NoError(t, f.peer.DropShard(second.Key, math.MaxUint64))
			require.NoError(t, f.findRows(secondRows))
			f.peer.restartOn(f.peer.fileSystem.Crash())
			f.peer.requireWindowCount(3, third, late)
		})
	}
}

// The second clone differs from the first by over 1 MiB, in an older run file that the third shares once the first is gone.
func TestKnownBugCopySharesLargeRunFilesOfASibling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 6 * forkBlockCount
		f := createCloneFamily(t, blockCount)
		first, _ := f.addClone(f.source, "a", listBlocks(20, blockCount, 16)...)
		second, rows := f.addClone(f.source, "b", 14)
		third, _ := f.addClone(f.source, "c", 13)
		f.copyClones(first, second)
		second.Commit(blockCount, 15)
		require.NoError(t, errors.Join(second.WriteBatch(f.peer.Store, second.GetLSN()-1), f.peer.FoldAll()))
		require.NoError(t, f.peer.DropShard(first.Key, math.MaxUint64))
		f.copyClones(third)
		require.NoError(t, f.peer.DropShard(second.Key, math.MaxUint64))
		knownbug.ExpectFailure(t, "a deleted clone's rows stay in a run file that its sibling shares", f.findRows(rows))
	})
}
