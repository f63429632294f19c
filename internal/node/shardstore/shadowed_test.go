package shardstore_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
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

func createCloneFamily(t *testing.T) *cloneFamily {
	origin, source := createForkSource(t, forkBlockCount)
	return &cloneFamily{origin, openReplica(t, memdisk.New(memdisk.Options{}), forkOptions), source}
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

// inspectFiles does what repair does after a start, which frees the windows that a crash has left.
func (f *cloneFamily) inspectFiles(clones ...*shardtest.History) {
	for _, clone := range clones {
		wasTruncated, err := f.peer.InspectFile(clone.Key)
		require.NoError(f.peer.t, err)
		require.False(f.peer.t, wasTruncated)
	}
}

// findRows returns an error if one of the peer's shard files or run files has rows after a minute.
func (f *cloneFamily) findRows(rows []byte) error {
	time.Sleep(time.Minute)
	return f.searchFiles(rows)
}

func (f *cloneFamily) searchFiles(rows []byte) error {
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
			f := createCloneFamily(t)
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
			f.inspectFiles(third, late)
			f.peer.requireWindowCount(3, third, late)
		})
	}
}

// copySiblings returns a deleted clone's rows, and two clones that the peer has based on it. One is shorter than the base.
func (f *cloneFamily) copySiblings() (rows []byte, remaining []*shardtest.History) {
	first, rows := f.addClone(f.source, "a", 13)
	second, _ := f.addClone(f.source, "b", 20)
	third, _ := f.addClone(f.source, "c", 21)
	third.Commit(15)
	require.NoError(f.origin.t, third.WriteBatch(f.origin.Store, third.GetLSN()-1))
	f.copyClones(first, second, third)
	require.NoError(f.peer.t, f.peer.DropShard(first.Key, math.MaxUint64))
	require.Error(f.peer.t, f.searchFiles(rows), "the base has the rows until the next pass")
	return rows, []*shardtest.History{second, third}
}

// An earlier version changed the shared file in place, so that caches and later copies disagreed about its content.
func TestErasureChangesNoFrozenFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createCloneFamily(t)
		rows, remaining := f.copySiblings()
		existingPaths := f.peer.fileSystem.ListFiles()
		f.peer.fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationWrite && strings.HasPrefix(operation.Path, fileDirectory) && slices.Contains(existingPaths, operation.Path) {
				t.Errorf("a write to %s", operation.Path)
			}
			return nil
		})
		require.NoError(t, f.findRows(rows))
		f.peer.fileSystem.SetFaultHook(nil)
		late, _ := f.addClone(f.source, "d", 22)
		f.copyClones(late)
		f.peer.requireWindowCount(3, append(remaining, late)...)
	})
}

func TestErasureSurvivesFaultAtEveryOperation(t *testing.T) {
	for name, injector := range map[string]memdisk.Injector{"power loss": {Stop: (*memdisk.FileSystem).Crash}, "full disk": {Err: syscall.ENOSPC}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				options := forkOptions
				options.FoldMode, options.SegmentSize = shardstore.FoldToRunFiles, 128<<10
				f := &cloneFamily{peer: openReplica(t, memdisk.New(memdisk.Options{}), options)}
				f.origin, f.source = createForkSource(t, forkBlockCount/16)
				rows, remaining := f.copySiblings()
				original := f.peer.fileSystem.Clone()
				for index, isInjected := 0, true; isInjected; index++ {
					f.peer.restartOn(original.Clone())
					var next *memdisk.FileSystem
					next, isInjected = injector.RunWithFault(f.peer.fileSystem, index, func() { time.Sleep(6 * time.Second) })
					require.True(t, isInjected || index > 20, "the pass has only %d operations", index)
					f.peer.restartOn(next)
					f.inspectFiles(remaining...)
					require.NoError(t, f.findRows(rows), "operation %d", index)
					for _, clone := range remaining {
						require.NoError(t, clone.VerifyCurrent(f.peer.Store), "operation %d", index)
					}
				}
			})
		})
	}
}

// The second clone differs from the first by over 1 MiB, in an older run file that the third shares once the first is gone.
func TestKnownBugCopySharesLargeRunFilesOfASibling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount = 6 * forkBlockCount
		origin, source := createForkSource(t, blockCount)
		f := &cloneFamily{origin, openReplica(t, memdisk.New(memdisk.Options{}), forkOptions), source}
		first, _ := f.addClone(source, "a", listBlocks(20, blockCount, 16)...)
		second, rows := f.addClone(source, "b", 14)
		third, _ := f.addClone(source, "c", 13)
		f.copyClones(first, second)
		second.Commit(blockCount, 15)
		require.NoError(t, errors.Join(second.WriteBatch(f.peer.Store, second.GetLSN()-1), f.peer.FoldAll()))
		require.NoError(t, f.peer.DropShard(first.Key, math.MaxUint64))
		f.copyClones(third)
		require.NoError(t, f.peer.DropShard(second.Key, math.MaxUint64))
		knownbug.ExpectFailure(t, "a deleted clone's rows stay in a run file that its sibling shares", f.findRows(rows))
	})
}

// The peer has the new clone before its pass, which takes that clone for the writer of the base.
func TestKnownBugReusedNameKeepsRowsOfADeletedClone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createCloneFamily(t)
		first, rows := f.addClone(f.source, "a", 13)
		second, _ := f.addClone(f.source, "b", 20)
		f.copyClones(first, second)
		require.NoError(t, errors.Join(f.origin.DropShard(first.Key, math.MaxUint64), f.peer.DropShard(first.Key, math.MaxUint64)))
		recreated, _ := f.addClone(f.source, "a", 21)
		f.copyClones(recreated)
		knownbug.ExpectFailure(t, "a deleted clone's rows stay if its name is used again", f.findRows(rows))
		require.NoError(t, errors.Join(second.VerifyCurrent(f.peer.Store), recreated.VerifyCurrent(f.peer.Store)))
	})
}

// The pass after the first deletion copies the window for other rows of that clone, which its own clone has replaced.
func TestKnownBugCopiedWindowKeepsRowsOfADeletedClone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createCloneFamily(t)
		first, rows := f.addClone(f.source, "a", 13, 14)
		child, _ := f.addClone(first, "z-child", 14)
		second, _ := f.addClone(f.source, "b", 20)
		f.copyClones(first, second, child)
		require.NoError(t, f.peer.DropShard(first.Key, math.MaxUint64))
		require.Error(t, f.findRows(rows), "its own clone still has them")
		require.NoError(t, f.peer.DropShard(child.Key, math.MaxUint64))
		knownbug.ExpectFailure(t, "a deleted clone's rows stay in a window that was copied while its own clone needed them", f.findRows(rows))
		require.NoError(t, second.VerifyCurrent(f.peer.Store))
	})
}
