// Package shardtest models a database's history for tests of shard replicas.
package shardtest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// History holds every version of a database, and is the owner of one of its shards.
type History struct {
	Key    shardstore.Key
	layout placement.Layout
	random *rand.Rand
	// commits is indexed by LSN.
	commits []commit
}

type commit struct {
	blocks [][]byte
	// deltas are the changes to the shard, by block index.
	deltas map[uint64][]byte
}

// NewHistory returns an empty database at LSN 0.
func NewHistory(key shardstore.Key, layout placement.Layout, seed uint64) *History {
	return &History{Key: key, layout: layout, random: rand.New(rand.NewPCG(seed, 0)), commits: make([]commit, 1)}
}

// GetLSN returns the latest version.
func (h *History) GetLSN() uint64 { return uint64(len(h.commits) - 1) }

// GetBlockCount returns the latest size of the database.
func (h *History) GetBlockCount() int { return len(h.commits[h.GetLSN()].blocks) }

// Commit adds a version of blockCount blocks that changes a few bytes of each of changedBlocks.
func (h *History) Commit(blockCount int, changedBlocks ...int) {
	h.commitChanges(blockCount, changedBlocks, func(content []byte) {
		for offset, count := h.random.IntN(placement.BlockSize-100), 0; count < 100; count++ {
			content[offset+count] = byte(h.random.Uint32())
		}
	})
}

// CommitZeros adds a version that clears changedBlocks.
func (h *History) CommitZeros(changedBlocks ...int) {
	h.commitChanges(h.GetBlockCount(), changedBlocks, func(content []byte) { clear(content) })
}

// CommitByte adds a version that stores value in the first byte of changedBlock.
func (h *History) CommitByte(changedBlock int, value byte) {
	h.commitChanges(h.GetBlockCount(), []int{changedBlock}, func(content []byte) { content[0] = value })
}

// CommitCollision adds a version that stores value in changedBlocks. A further call changes their content, but not their checksums.
func (h *History) CommitCollision(value uint16, changedBlocks ...int) {
	h.commitChanges(h.GetBlockCount(), changedBlocks, func(content []byte) { deltatest.SetCollidingFields(content[deltatest.FieldOffset:], value) })
}

// CommitLargeDeltas is Commit with random bytes in the whole of each changed or new block.
func (h *History) CommitLargeDeltas(blockCount int, changedBlocks ...int) {
	h.commitChanges(blockCount, changedBlocks, func(content []byte) {
		for offset := range content {
			content[offset] = byte(h.random.Uint32())
		}
	})
}

func (h *History) commitChanges(blockCount int, changedBlocks []int, changeContent func([]byte)) {
	previous := h.commits[h.GetLSN()].blocks
	next := commit{blocks: make([][]byte, blockCount), deltas: make(map[uint64][]byte)}
	copy(next.blocks, previous)
	for position := range next.blocks {
		index, isNew := uint64(position), position >= len(previous)
		if h.layout.GetShard(index) != h.Key.Shard || !isNew && !slices.Contains(changedBlocks, position) {
			continue
		}
		content := bytes.Repeat([]byte{byte(h.GetLSN()) | 1}, placement.BlockSize)
		copy(content, next.blocks[index])
		changeContent(content)
		checksum := delta.ComputeChecksum(delta.GetSeed(h.Key.Name), index, content)
		if isNew {
			next.deltas[index] = delta.AppendWholeBlock(nil, index, checksum, content)
		} else {
			next.deltas[index] = delta.AppendDifference(nil, index, checksum, previous[index], content)
		}
		next.blocks[index] = content
	}
	h.commits = append(h.commits, next)
}

// CommitRandomly adds a version that changes random blocks, and sometimes takes a size up to maxBlockCount.
func (h *History) CommitRandomly(maxBlockCount int) {
	blockCount := h.GetBlockCount()
	if blockCount == 0 || h.random.IntN(4) == 0 {
		blockCount = max(h.random.IntN(maxBlockCount*9/8)-maxBlockCount/8, 0)
	}
	h.Commit(blockCount, h.random.Perm(blockCount)[:min(blockCount, 12)]...)
}

// CreateBatch returns the parts from version base to the latest, with at most partBlockCount blocks each.
func (h *History) CreateBatch(base uint64, partBlockCount int) []*wire.ShardPart {
	unions := make(map[uint64]*delta.Union)
	for _, version := range h.commits[base+1:] {
		for index, encoding := range version.deltas {
			if index < uint64(h.GetBlockCount()) {
				if unions[index] == nil {
					unions[index] = &delta.Union{}
				}
				block, _, _ := delta.ParseBlock(encoding)
				unions[index].AddBlock(block)
			}
		}
	}
	parts := []*wire.ShardPart{{Base: base, Target: h.GetLSN(), StreamID: h.random.Uint64(), BlockCount: uint64(h.GetBlockCount())}}
	for position, index := range slices.Sorted(maps.Keys(unions)) {
		if position > 0 && position%partBlockCount == 0 {
			next := *parts[0]
			next.Index, next.Deltas = uint32(len(parts)), nil
			parts = append(parts, &next)
		}
		parts[len(parts)-1].Deltas = unions[index].Flush(parts[len(parts)-1].Deltas)
	}
	parts[len(parts)-1].IsLast = true
	return parts
}

// WriteParts writes parts under epoch 1, up to the first error.
func (h *History) WriteParts(store shardstore.Interface, parts ...*wire.ShardPart) error {
	for _, part := range parts {
		if err := store.WritePart(h.Key.Name, h.Key.Shard, 1, part); err != nil {
			return err
		}
	}
	return nil
}

// WriteBatch takes store from version base to the latest.
func (h *History) WriteBatch(store shardstore.Interface, base uint64) error {
	return h.WriteParts(store, h.CreateBatch(base, 200)...)
}

// VerifyReplica reads every block of the replica. It returns an error unless each
// one is lost or has the content of some LSN in [AppliedLSN, MaxWrittenLSN]. A block that one
// of those versions lacks can have any content, since every reader overlays it whole.
func (h *History) VerifyReplica(store shardstore.Interface) (lostBlocks []uint64, err error) {
	state, _ := store.GetState(h.Key)
	return h.verifyBlocks(state.BlockCount, store.ReadBlocks)
}

// VerifyPin returns an error unless the pin has exactly version, with no lost block.
func (h *History) VerifyPin(store shardstore.Interface, pinID, version uint64) error {
	return h.requireNoLostBlocks(h.verifyBlocks(uint64(len(h.commits[version].blocks)), func(request *wire.ReadBlocks) (*wire.BlockRange, error) {
		request.MinVersion, request.MaxVersion = version, version
		blocks, err := store.ReadPinnedBlocks(&wire.ReadPinnedBlocks{ReadBlocks: *request, PinID: pinID})
		if err != nil {
			return nil, err
		}
		listRequest := &wire.ListChecksums{
			Route: request.Route, PinID: pinID, FirstBlock: request.FirstBlock, BlockCount: uint64(request.BlockCount), MinVersion: version, MaxVersion: version,
		}
		expected := make([]wire.BlockDigest, request.BlockCount)
		for offset, checksum := range blocks.Checksums {
			if listRequest.Blocks = append(listRequest.Blocks, request.FirstBlock+uint64(offset)); checksum != 0 {
				expected[offset] = wire.ComputeBlockDigest(blocks.Data[offset*placement.BlockSize:][:placement.BlockSize])
			}
		}
		list, err := store.ListChecksums(listRequest)
		if err == nil && !slices.Equal(list.Digests, expected) {
			err = fmt.Errorf("the digests from block %d are listed as %x, expected %x", request.FirstBlock, list.Digests, expected)
		}
		return blocks, err
	}))
}

func (h *History) verifyBlocks(blockCount uint64, readBlocks func(*wire.ReadBlocks) (*wire.BlockRange, error)) (lostBlocks []uint64, err error) {
	stripeSize := uint64(h.layout.StripeBlockCount)
	for first := uint64(h.Key.Shard) * stripeSize; first < blockCount; first += stripeSize * uint64(h.layout.ShardCount) {
		result, err := readBlocks(&wire.ReadBlocks{
			Route: wire.Route{Name: h.Key.Name}, FirstBlock: first, BlockCount: uint32(stripeSize), MaxVersion: h.GetLSN(),
		})
		if err != nil {
			return nil, err
		}
		for offset, checksum := range result.Checksums {
			index, content := first+uint64(offset), result.Data[offset*placement.BlockSize:][:placement.BlockSize]
			versions := h.commits[result.AppliedLSN : result.MaxWrittenLSN+1]
			switch {
			case slices.ContainsFunc(versions, func(c commit) bool { return index >= uint64(len(c.blocks)) }):
			case checksum == 0:
				lostBlocks = append(lostBlocks, index)
			case checksum != delta.ComputeChecksum(delta.GetSeed(h.Key.Name), index, content):
				return nil, fmt.Errorf("block %d of %v does not match checksum %x", index, h.Key, checksum)
			case !slices.ContainsFunc(versions, func(c commit) bool { return bytes.Equal(c.blocks[index], content) }):
				return nil, fmt.Errorf("block %d of %v has no content of versions [%d, %d]", index, h.Key, result.AppliedLSN, result.MaxWrittenLSN)
			}
		}
	}
	return lostBlocks, nil
}

// VerifyCurrent returns an error unless the replica has exactly the latest version, with no lost block.
func (h *History) VerifyCurrent(store shardstore.Interface) error {
	if state, _ := store.GetState(h.Key); state.AppliedLSN != h.GetLSN() || state.BlockCount != uint64(h.GetBlockCount()) {
		return fmt.Errorf("replica has state %+v, expected version %d with %d blocks", state, h.GetLSN(), h.GetBlockCount())
	}
	if err := h.requireNoLostBlocks(h.VerifyReplica(store)); err != nil {
		return err
	}
	_, err := h.ListChangedBlocks(store, h.GetLSN()*3/4)
	return err
}

func (h *History) requireNoLostBlocks(lostBlocks []uint64, err error) error {
	if len(lostBlocks) > 0 {
		return fmt.Errorf("%v has lost blocks %v", h.Key, lostBlocks)
	}
	return err
}
