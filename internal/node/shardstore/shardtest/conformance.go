package shardtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	operationCount = 70
	maxFamilySize  = 4
	// settleTime is enough virtual time for all background work of a store.
	settleTime = 20 * time.Minute
)

// Implementation describes a store to RunConformance.
type Implementation struct {
	Layout placement.Layout
	Open   func(disk.FileSystem) (shardstore.Interface, error)
	// DataDirectory must have no file once the store has no shard.
	DataDirectory string
	// MaxBlockCount is the largest size of a database.
	MaxBlockCount int
}

// conformanceRun is one shard of a database and of its clones, on one store at a time.
type conformanceRun struct {
	Implementation
	t          *testing.T
	random     *rand.Rand
	fileSystem *memdisk.FileSystem
	store      shardstore.Interface
	family     []*History
}

// RunConformance checks a store against the contract of shardstore.Interface, with a random sequence of batches, forks
// of pinned versions, deletions, power losses and moves to another store. It must not be called in a synctest bubble.
func RunConformance(t *testing.T, implementation Implementation, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		r := &conformanceRun{Implementation: implementation, t: t, random: rand.New(rand.NewPCG(seed, 0))}
		r.openStore(memdisk.New(memdisk.Options{Seed: seed}))
		defer func() { _ = r.store.Close() }()
		operations := []func(*History){
			r.writeCommit, r.writeCommit, r.writeCommit, r.rewriteTail, r.forkShard, r.forkShard,
			r.dropShard, r.cutPower, r.settleStore, r.verifyShard, r.moveFamily, r.checkRefusals,
		}
		for range operationCount {
			if key := (shardstore.Key{Name: "origin", Shard: 1}); r.findMember(key) == nil {
				r.family = append(r.family, NewHistory(key, r.Layout, r.random.Uint64()))
				r.rewriteTail(r.findMember(key))
			}
			operations[r.random.IntN(len(operations))](r.family[r.random.IntN(len(r.family))])
		}
		for len(r.family) > 0 {
			r.verifyShard(r.family[0])
			r.dropShard(r.family[0])
		}
		names, err := r.fileSystem.ListDirectory(r.DataDirectory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func (r *conformanceRun) openStore(fileSystem *memdisk.FileSystem) {
	store, err := r.Open(fileSystem)
	require.NoError(r.t, err)
	r.store, r.fileSystem = store, fileSystem
}

func (r *conformanceRun) findMember(key shardstore.Key) *History {
	if index := slices.IndexFunc(r.family, func(h *History) bool { return h.Key == key }); index >= 0 {
		return r.family[index]
	}
	return nil
}

func (r *conformanceRun) verifyShard(h *History) { require.NoError(r.t, h.VerifyCurrent(r.store)) }

func (r *conformanceRun) writeCommit(h *History) {
	h.CommitRandomly(r.MaxBlockCount)
	require.NoError(r.t, h.WriteBatch(r.store, h.GetLSN()-1))
}

// rewriteTail replaces the blocks from a random one on.
func (r *conformanceRun) rewriteTail(h *History) {
	h.Commit(r.random.IntN(h.GetBlockCount() + 1))
	h.Commit(h.GetBlockCount() + r.random.IntN(r.MaxBlockCount-h.GetBlockCount()+1))
	require.NoError(r.t, h.WriteBatch(r.store, h.GetLSN()-2))
}

// forkShard pins a version, clones a later one, and changes the source further before the store learns of the clone.
func (r *conformanceRun) forkShard(source *History) {
	base, err := source.PinVersion(r.store)
	require.NoError(r.t, err)
	defer r.store.ReleasePin(source.Key, base)
	for range r.random.IntN(2) {
		r.writeCommit(source)
	}
	clone, parts := source.Fork(fmt.Sprint("clone", r.random.IntN(maxFamilySize)), base)
	for range r.random.IntN(2) {
		r.writeCommit(source)
	}
	if r.findMember(clone.Key) != nil {
		require.NoError(r.t, source.VerifyPin(r.store, base, base))
		return
	}
	if r.random.IntN(3) == 0 {
		abandoned := *parts[0]
		abandoned.StreamID++
		require.NoError(r.t, clone.WriteParts(r.store, &abandoned))
	}
	require.NoError(r.t, clone.WriteParts(r.store, parts[0]))
	require.NoError(r.t, clone.WriteParts(r.store, parts...))
	require.NoError(r.t, clone.WriteParts(r.store, parts[0]), "a late duplicate")
	r.family = append(r.family, clone)
}

func (r *conformanceRun) dropShard(h *History) {
	require.NoError(r.t, r.store.DropShard(h.Key, math.MaxUint64))
	r.family = slices.DeleteFunc(r.family, func(other *History) bool { return other == h })
}

func (r *conformanceRun) cutPower(h *History) {
	survivor := r.fileSystem.Crash()
	_ = r.store.Close() // Its disk has failed.
	r.openStore(survivor)
	wasTruncated, err := r.store.InspectFile(h.Key)
	require.NoError(r.t, err)
	require.False(r.t, wasTruncated)
}

func (r *conformanceRun) settleStore(*History) { time.Sleep(settleTime) }

// moveFamily copies all shards to an empty store, and then the changes of a further commit.
func (r *conformanceRun) moveFamily(changed *History) {
	source := r.store
	defer func() { _ = source.Close() }()
	r.openStore(memdisk.New(memdisk.Options{Seed: r.random.Uint64()}))
	for _, index := range r.random.Perm(len(r.family)) {
		_, err := r.family[index].CopyReplica(source, r.store)
		require.NoError(r.t, err)
	}
	changed.CommitRandomly(r.MaxBlockCount)
	require.NoError(r.t, changed.WriteBatch(source, changed.GetLSN()-1))
	_, err := changed.CopyReplica(source, r.store)
	require.NoError(r.t, err)
}

// checkRefusals checks the fence and the versions of reads and parts.
func (r *conformanceRun) checkRefusals(h *History) {
	key, version := h.Key, h.GetLSN()
	require.ErrorIs(r.t, r.store.Fence(key.Name, key.Shard, 0), wire.StatusStaleEpoch)
	require.ErrorIs(r.t, h.WriteParts(r.store, &wire.ShardPart{Base: version + 1, Target: version + 2}), wire.StatusShardBehind)
	require.ErrorIs(r.t, r.store.DropShard(key, version-1), wire.StatusShardAhead)
	read := wire.ReadBlocks{Route: wire.Route{Name: key.Name}, FirstBlock: uint64(r.Layout.StripeBlockCount), BlockCount: 1, MaxVersion: version - 1}
	_, err := r.store.ReadBlocks(&read)
	require.ErrorIs(r.t, err, wire.StatusShardAhead)
	read.MinVersion, read.MaxVersion = version+1, version+1
	_, err = r.store.ReadBlocks(&read)
	require.ErrorIs(r.t, err, wire.StatusShardBehind)
	_, err = r.store.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: read})
	require.ErrorIs(r.t, err, wire.StatusPinLost)
}
