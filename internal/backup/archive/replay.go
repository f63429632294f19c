package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxReplaySize bounds the bytes of the changes that a replayer gathers, with changeOverhead for each.
	maxReplaySize  = 96 << 20
	changeOverhead = 48
	// changeIndexBits is enough for maxReplaySize / changeOverhead changes, and those of one more record.
	changeIndexBits = 24
	// An extent is the blocks that one system call can read or write. Each belongs to one partition.
	extentBlockCount     = 16
	replayPartitionCount = 8
)

// replayer applies records to a file. It sorts the changes of many records by block, so that it reads and writes a block once for all of them.
// It ignores truncations: a record that extends a database has each new block whole.
type replayer struct {
	file         *os.File
	checksumSeed uint64
	partitions   [replayPartitionCount][]delta.Block
	size         int
}

// addRecord retains the payload of record until applyChanges.
func (r *replayer) addRecord(ctx context.Context, record *wire.Record) error {
	for change, err := range listChanges(record) {
		if err != nil {
			return fmt.Errorf("%w: the record at LSN %d: %w", ErrDamaged, record.LSN, err)
		}
		partition := &r.partitions[change.Index/extentBlockCount%replayPartitionCount]
		*partition, r.size = append(*partition, change), r.size+changeOverhead+len(change.Ranges)
	}
	if r.size < maxReplaySize {
		return nil
	}
	return r.applyChanges(ctx)
}

func (r *replayer) applyChanges(ctx context.Context) error {
	r.size = 0
	return runInParallel(ctx, replayPartitionCount, replayPartitionCount, func(_ context.Context, partitionIndex int) error {
		changes := r.partitions[partitionIndex]
		defer clear(changes)
		r.partitions[partitionIndex] = changes[:0]
		keys := make([]changeKey, len(changes))
		for index, change := range changes {
			keys[index] = changeKey(change.Index<<changeIndexBits | uint64(index))
		}
		slices.Sort(keys)
		buffer := make([]byte, extentBlockCount*blockSize)
		for len(keys) > 0 {
			count := 1
			for count < len(keys) && keys[count].getBlock()-keys[count-1].getBlock() <= 1 {
				count++
			}
			if err := r.updateBlocks(changes, keys[:count], buffer); err != nil {
				return err
			}
			keys = keys[count:]
		}
		return nil
	})
}

// changeKey is the block of a change, and then its index in its partition.
type changeKey uint64

func (k changeKey) getBlock() uint64 { return uint64(k >> changeIndexBits) }

// updateBlocks applies the changes of the ascending keys, whose blocks are consecutive and so within one extent.
func (r *replayer) updateBlocks(changes []delta.Block, keys []changeKey, buffer []byte) error {
	firstBlock := keys[0].getBlock()
	buffer = buffer[:(keys[len(keys)-1].getBlock()-firstBlock+1)*blockSize]
	readSize, err := r.file.ReadAt(buffer, int64(firstBlock*blockSize))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(buffer[readSize:])
	for index, key := range keys {
		change := &changes[key&(1<<changeIndexBits-1)]
		content := buffer[(change.Index-firstBlock)*blockSize:][:blockSize]
		change.Apply(content)
		isLast := index+1 == len(keys) || keys[index+1].getBlock() != change.Index
		if isLast && delta.ComputeChecksum(r.checksumSeed, change.Index, content) != change.Checksum {
			return fmt.Errorf("%w: block %d does not have the checksum %016x after the log's records", ErrDamaged, change.Index, change.Checksum)
		}
	}
	_, err = r.file.WriteAt(buffer, int64(firstBlock*blockSize))
	return err
}
