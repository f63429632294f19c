package shardstore_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var (
	testLayout = placement.Layout{GroupCount: 4, StripeBlockCount: 12, ShardCount: 2}
	// testKey has the blocks 12-23, 36-47 and so on.
	testKey = shardstore.Key{Name: "../orders", Shard: 1}
	// lateFoldOptions fold only when a test asks for it.
	lateFoldOptions = shardstore.Options{
		Layout: testLayout, SegmentSize: 1 << 20, MemoryBudget: 64 << 20, BulkBlockCount: 16, PageBlockCount: 10,
	}
	earlyFoldOptions = shardstore.Options{
		Layout: testLayout, SegmentSize: 32 << 10, MemoryBudget: 16 << 10, BulkBlockCount: 4, PageBlockCount: 10,
	}
)

// replica is a store with its disk.
type replica struct {
	*shardstore.Store
	t          testing.TB
	fileSystem *memdisk.FileSystem
	options    shardstore.Options
}

func openReplica(t testing.TB, fileSystem *memdisk.FileSystem, options shardstore.Options) *replica {
	t.Helper()
	r := &replica{t: t, options: options}
	r.openStore(fileSystem)
	t.Cleanup(func() { _ = r.Close() })
	return r
}

// createReplica returns a replica with version 1 of a database of blockCount blocks.
func createReplica(t *testing.T, blockCount int) (*replica, *shardtest.History) {
	t.Helper()
	r, history := openReplica(t, memdisk.New(memdisk.Options{}), lateFoldOptions), shardtest.NewHistory(testKey, testLayout, 1)
	history.Commit(blockCount)
	require.NoError(t, history.WriteBatch(r.Store, 0))
	return r, history
}

func (r *replica) openStore(fileSystem *memdisk.FileSystem) {
	r.t.Helper()
	store, err := shardstore.Open(fileSystem, "shards", r.options)
	require.NoError(r.t, err)
	r.Store, r.fileSystem = store, fileSystem
}

// restartOn replaces the store by one on fileSystem. The previous store may have failed.
func (r *replica) restartOn(fileSystem *memdisk.FileSystem) {
	r.t.Helper()
	_ = r.Close()
	r.openStore(fileSystem)
}

func (r *replica) getState() wire.ShardState {
	state, _ := r.GetState(testKey)
	return state
}

func (r *replica) getCounter(name string) uint64 {
	return wire.GetCounterValue(r.GetCounters(), name)
}

func (r *replica) requireLostBlocks(history *shardtest.History, expected ...uint64) {
	r.t.Helper()
	actual, err := history.VerifyReplica(r.Store)
	if err != nil || !slices.Equal(actual, expected) {
		r.t.Fatalf("lost blocks = %v, %v; expected %v", actual, err, expected)
	}
	// The read cache can still have a block that the disk has lost.
	actual, err = history.VerifyReplica(pointReadStore{r.Store})
	require.NoError(r.t, err)
	require.Subset(r.t, expected, actual)
}

// transferFrom applies up to pageCount pages of source.
func transferFrom(source *shardstore.Store, transfer shardstore.Receiver, pageCount int) (isDone bool, err error) {
	for ; pageCount > 0 && !isDone; pageCount-- {
		page, err := source.ReadChanges(transfer.GetRequest())
		if err == nil {
			err = transfer.ApplyPage(page)
		}
		if err != nil {
			return false, err
		}
		isDone = transfer.IsComplete()
	}
	return isDone, nil
}

func (r *replica) pullFrom(source *replica) error {
	_, err := transferFrom(source.Store, r.StartTransfer(testKey), 1000)
	return err
}

// patchFrom patches damaged ranges up to the first error.
func (r *replica) patchFrom(source *replica) error {
	for {
		block, isFound := r.FindDamage(testKey, 0)
		if !isFound {
			return nil
		}
		page, err := source.ReadChanges(&wire.ReadChanges{Name: testKey.Name, Shard: testKey.Shard, FirstBlock: block})
		if err == nil {
			err = r.PatchBlocks(testKey, block, page)
		}
		if err != nil {
			return err
		}
	}
}

// useFile calls use with the open file at path.
func useFile(t testing.TB, fileSystem disk.FileSystem, path string, use func(disk.File) error) {
	t.Helper()
	file, err := fileSystem.OpenFile(path, disk.OpenCreate)
	require.NoError(t, err)
	require.NoError(t, errors.Join(use(file), file.Close()))
}
