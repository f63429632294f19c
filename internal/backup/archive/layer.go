package archive

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	blockSize = placement.BlockSize
	// partBlockCount gives parts of 16 MiB.
	partBlockCount = 4096
	// indexBlockCount is the number of digests in one index object, and in each buffer of digests.
	indexBlockCount = 64 * partBlockCount
	layerIDFormat   = "%016x-%016x-%016x"
)

// layerID is unique for each attempt of a pass.
type layerID struct {
	// sequence is that of the point for which the layer was written.
	sequence uint64
	// startTime is in seconds since the Unix epoch.
	startTime int64
	random    uint64
}

// layer describes a set of blocks, which are stored in ascending order in parts, with their digests in indexes.
type layer struct {
	layerID
	// blockCount is the size of the database when the layer was written.
	blockCount       uint64
	storedBlockCount uint64
	hash             blockHash
}

// CodeFields implements codec.Value.
func (l *layer) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeInteger(c, &l.sequence)
		codec.CodeInteger(c, &l.startTime)
		codec.CodeFixed64(c, &l.random)
		codec.CodeInteger(c, &l.blockCount)
		codec.CodeInteger(c, &l.storedBlockCount)
		codec.CodeInteger(c, &l.hash)
	})
	if l.hash > hashSHA256 {
		c.Reject("layer has the block hash %d, expected at most %d", l.hash, hashSHA256)
	}
	if l.storedBlockCount > l.blockCount || l.blockCount > placement.CountBlocks(placement.MaxDatabaseSize) {
		c.Reject("layer stores %d of %d blocks", l.storedBlockCount, l.blockCount)
	}
}

func countBlocks(layers []layer) uint64 {
	if len(layers) == 0 {
		return 0
	}
	return layers[len(layers)-1].blockCount
}

func countStoredBlocks(layers []layer) (count uint64) {
	for _, counted := range layers {
		count += counted.storedBlockCount
	}
	return count
}

// getPartKey returns the key of the part that has the stored block at offset.
func (s Series) getPartKey(id layerID, offset uint64) string {
	return s.getKey(layerDirectory, fmt.Sprintf(layerIDFormat+".%d.part", id.sequence, id.startTime, id.random, offset/partBlockCount))
}

// getIndexKey returns the key of the index that has the stored block at offset.
func (s Series) getIndexKey(id layerID, offset uint64) string {
	return s.getKey(layerDirectory, fmt.Sprintf(layerIDFormat+".%d.index", id.sequence, id.startTime, id.random, offset/indexBlockCount))
}

// parseLayerID takes the base name of a part or an index.
func parseLayerID(objectName string) (id layerID, isValid bool) {
	_, err := fmt.Sscanf(objectName, layerIDFormat+".", &id.sequence, &id.startTime, &id.random)
	return id, err == nil
}

// codeBlocks codes ascending block indexes as the gaps between them, which compress better.
func codeBlocks(c *codec.Codec, blocks *[]uint64) {
	var next uint64
	codec.CodeSlice(c, blocks, func(c *codec.Codec, block *uint64) {
		gap := uint32(*block - next)
		if codec.CodeInteger(c, &gap); c.IsDecoding() {
			*block = next + uint64(gap)
		}
		next = *block + 1
	})
}

type part struct {
	blocks []uint64
	data   []byte
}

// CodeFields implements codec.Value.
func (p *part) CodeFields(c *codec.Codec) {
	codeBlocks(c, &p.blocks)
	if codec.CodeBytes(c, &p.data); len(p.data) != len(p.blocks)*blockSize {
		c.Reject("part has %d bytes for %d blocks", len(p.data), len(p.blocks))
	}
}

func (p *part) computeDigests(hash blockHash) []wire.BlockDigest {
	digests := make([]wire.BlockDigest, len(p.blocks))
	for offset, block := range p.blocks {
		digests[offset] = hash.computeDigest(block, p.data[offset*blockSize:][:blockSize])
	}
	return digests
}

type index struct {
	blocks  []uint64
	digests []wire.BlockDigest
	// hash is that of the layer. The index does not store it.
	hash blockHash
}

// CodeFields implements codec.Value.
func (i *index) CodeFields(c *codec.Codec) {
	codeBlocks(c, &i.blocks)
	if codec.CodeSlice(c, &i.digests, i.hash.codeDigest); len(i.digests) != len(i.blocks) {
		c.Reject("index has %d digests for %d blocks", len(i.digests), len(i.blocks))
	}
}

func (s Series) readIndex(ctx context.Context, source layer, offset uint64) (stored index, err error) {
	key, expectedCount := s.getIndexKey(source.layerID, offset), min(source.storedBlockCount-offset, indexBlockCount)
	stored.hash = source.hash
	if err = s.archive.readValue(ctx, key, &stored); err == nil && uint64(len(stored.blocks)) != expectedCount {
		err = fmt.Errorf("%w: object %s has %d blocks, expected %d", ErrDamaged, key, len(stored.blocks), expectedCount)
	}
	return stored, err
}

// startPartTask runs task in tasks once the process has memory for another part. ctx is that of tasks.
func (a *Archive) startPartTask(ctx context.Context, tasks *errgroup.Group, task func() error) {
	err := a.partSlots.Acquire(ctx, 1)
	tasks.Go(func() error {
		if err != nil {
			return err
		}
		defer a.partSlots.Release(1)
		return task()
	})
}

// indexCursor reads the indexes of one layer in order.
type indexCursor struct {
	layer
	// remaining is the unread end of the index that precedes nextOffset.
	remaining  index
	nextOffset uint64
}

// indexMerger is a DigestSource for the state that a list of layers describes. Its calls must name consecutive ranges from block 0 on.
type indexMerger struct {
	series  Series
	cursors []indexCursor
}

func (s Series) mergeIndexes(layers []layer) *indexMerger {
	merger := &indexMerger{series: s}
	for _, merged := range layers {
		merger.cursors = append(merger.cursors, indexCursor{layer: merged})
	}
	return merger
}

// refillCursor leaves the cursor empty only at the end of its layer.
func (m *indexMerger) refillCursor(ctx context.Context, cursor *indexCursor) (err error) {
	if len(cursor.remaining.blocks) == 0 && cursor.nextOffset < cursor.storedBlockCount {
		cursor.remaining, err = m.series.readIndex(ctx, cursor.layer, cursor.nextOffset)
		cursor.nextOffset += indexBlockCount
	}
	return err
}

// ReadDigests gives an unknown digest for a block that no layer has. As in extractPoint, a truncation removes no block from earlier layers.
func (m *indexMerger) ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
	var readers errgroup.Group
	for cursorIndex := range m.cursors {
		readers.Go(func() error { return m.refillCursor(ctx, &m.cursors[cursorIndex]) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	clear(digests)
	for cursorIndex := range m.cursors {
		cursor := &m.cursors[cursorIndex]
		for rest := &cursor.remaining; len(rest.blocks) > 0 && rest.blocks[0]-firstBlock < uint64(len(digests)); {
			digests[rest.blocks[0]-firstBlock] = rest.digests[0]
			rest.blocks, rest.digests = rest.blocks[1:], rest.digests[1:]
			if err := m.refillCursor(ctx, cursor); err != nil {
				return err
			}
		}
	}
	return nil
}
