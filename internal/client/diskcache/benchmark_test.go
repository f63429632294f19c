package diskcache_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
)

// BenchmarkBlock uses a file in the page cache. A write includes its share of the flush.
func BenchmarkBlock(b *testing.B) {
	const extentCount = 256
	o := attachOwner(openRealCache(b, b.TempDir(), extentCount*extentSize, false), createDatabase("a", extentCount*extentBlockCount))
	require.True(b, o.resume(func() {}))
	_, err := o.blocks.Warm(b.Context())
	require.NoError(b, err)
	content, position := make([]byte, blockSize), o.getHead().position
	drawKey := func() blockcache.Key {
		return blockcache.Key{Namespace: o.view.OwnerNamespace, Block: rand.Uint64N(extentCount * extentBlockCount)}
	}
	b.Run("hit", func(b *testing.B) {
		finished := make(chan struct{}, 1)
		finish := func() { finished <- struct{}{} }
		for b.Loop() {
			read := o.blocks.NewRead(o.view)
			if !read.AddBlock(drawKey().Block) || !read.Start(finish) {
				b.Fatal("a read has missed")
			}
			<-finished
			read.VisitBlocks(func(uint64, []byte) {})
			read.Release()
		}
	})
	b.Run("write", func(b *testing.B) {
		for count := 0; b.Loop(); count++ {
			key := drawKey()
			o.cache.RemoveBlock(key)
			o.blocks.SetPosition(key.Namespace, position)
			if o.blocks.StoreBlock(o.view, key.Block, content, true); count%16 == 0 && o.blocks.Flush(b.Context()) != nil {
				b.Fatal("a flush has failed")
			}
		}
	})
	b.Run("commit-in-memory", func(b *testing.B) {
		for b.Loop() {
			for block := range uint64(4) {
				o.cache.RemoveBlock(blockcache.Key{Namespace: o.view.OwnerNamespace, Block: 1000 * block})
			}
			position.LSN++
			o.blocks.SetPosition(o.view.OwnerNamespace, position)
		}
	})
}
