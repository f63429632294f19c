package shardstore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// createPage returns a run of one page with a delta for slot 0, and the page with its padding.
func createPage(id uint64) (*runIndex, []byte) {
	page := delta.AppendBlock(append(make([]byte, pageHeaderSize, runPageSize), 1), delta.Block{Checksum: 1, Ranges: []byte{0, 3}})
	index := &runIndex{id: id, pageSlots: []slot{0}, windows: []runWindow{{bitmap: [4]uint64{1}}}}
	index.IndexOffset = int64(len(page))
	binary.LittleEndian.PutUint64(page, index.computePageChecksum(page, 0))
	return index, page[:runPageSize]
}

// A disk that loses a write into a gap keeps the page of a dead run there.
func TestPageOfAnotherRunFailsItsChecksum(t *testing.T) {
	dead, page := createPage(1)
	live, _ := createPage(2)
	deltas, isIntact := new(pageDecoder).decodePages(nil, dead, page, 0, span{0, 1})
	require.True(t, isIntact)
	require.Len(t, deltas, 1)
	deltas, isIntact = new(pageDecoder).decodePages(nil, live, page, 0, span{0, 1})
	require.False(t, isIntact)
	require.Empty(t, deltas)
}

func TestLazyFoldsBoundRunCountForAnySizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, getSize := range map[string]func(step int) int64{
		"equal":   func(int) int64 { return 1000 },
		"random":  func(int) int64 { return 1 << random.IntN(30) },
		"falling": func(step int) int64 { return 1 << (40 - step%40) },
	} {
		var runs []*runIndex
		for step := range 2000 {
			size := getSize(step)
			keptCount := countKeptRuns(runs, size)
			size += getStoredRunsSize(runs[keptCount:])
			runs = append(runs[:keptCount], &runIndex{indexLocation: indexLocation{IndexOffset: size}})
			require.Less(t, len(runs), maxNewerRunCount, name)
		}
	}
}

// FuzzReadRunFile reads a run of arbitrary pages and an arbitrary index, all with valid checksums.
func FuzzReadRunFile(f *testing.F) {
	index, page := createPage(1)
	f.Add(page[:index.IndexOffset], codec.AppendValue(nil, index))
	index.pageSlots = []slot{0, 0}
	f.Add(slices.Concat(page, page), codec.AppendValue(nil, index))
	f.Fuzz(func(t *testing.T, pages, encoding []byte) {
		opened, err := memdisk.New(memdisk.Options{}).OpenFile("run", disk.OpenCreate)
		require.NoError(t, err)
		content := slices.Concat(pages, encoding)
		_, err = opened.WriteAt(content, 0)
		require.NoError(t, err)
		file, size := &shardFile{File: opened, path: "run"}, int64(len(content))
		loaded, err := readRunFileIndex(file, runReference{Size: size, indexLocation: indexLocation{int64(len(pages)), size, xxh3.Hash(encoding)}})
		if err != nil {
			return
		}
		for _, stored := range loaded.runs {
			for offset := stored.offset; offset < stored.IndexOffset; offset += runPageSize {
				checksum := stored.computePageChecksum(stored.getPage(content[offset:], offset), offset)
				_, err = opened.WriteAt(binary.LittleEndian.AppendUint64(nil, checksum), offset)
				require.NoError(t, err)
			}
			for _, change := range (&runReader{file: file, index: stored}).appendDeltas(nil, span{0, windowSize}) {
				require.Less(t, change.slot, slot(windowSize))
				change.Apply(make([]byte, blockSize))
			}
		}
	})
}
