package shardstore_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestRewriteDoesNotAccumulateInLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount, partBlockCount = 9, 256
		options := lateFoldOptions
		options.Layout.ShardCount = 1
		r := openReplica(t, memdisk.New(memdisk.Options{}), options)
		for base := range uint64(2) {
			content := bytes.Repeat([]byte{byte(base + 1)}, placement.BlockSize)
			for index := range uint64(partCount) {
				part := &wire.ShardPart{Base: base, Target: base + 1, Index: uint32(index), IsLast: index == partCount-1, BlockCount: partCount * partBlockCount}
				for block := index * partBlockCount; block < (index+1)*partBlockCount; block++ {
					part.Deltas = delta.AppendWholeBlock(part.Deltas, block, delta.ComputeChecksum(delta.GetSeed(testKey.Name), block, content), content)
				}
				require.NoError(t, r.WritePart(testKey.Name, 0, 1, part))
				require.Less(t, r.getCounter("shard_log_live_bytes"), uint64(3<<20))
			}
		}
		require.Zero(t, r.getCounter("shard_unfolded_bytes"))
	})
}
