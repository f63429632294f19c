package btree

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzSubstitutes checks that a substitute has each row ID of its range, and that no parent makes it panic.
func FuzzSubstitutes(f *testing.F) {
	f.Add(int64(10), int64(20), int64(15), uint8(0), []byte{interiorIndexType, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 3, 0, 14, 0, 0, 0, 3, 0xff, 0x7f})
	f.Add(int64(math.MinInt64+1), int64(math.MaxInt64-1), int64(-7), uint8(200), []byte{interiorTableType, 0, 0, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 3})
	f.Fuzz(func(t *testing.T, low, high, rowID int64, columnCount uint8, damagedParent []byte) {
		const pageSize, rootIndex, missingIndex = 512, 1, 2
		header, content := Header{PageSize: pageSize, UsableSize: minUsableSize}, make([]byte, pageSize)
		var substitutes Substitutes
		substitutes.Reset(header, 10, nil)
		copy(content, damagedParent)
		substitutes.RecordPage(content, rootIndex)
		substitutes.BuildPage(content, missingIndex)
		if rowID <= low || rowID > high || low == math.MinInt64 || high == math.MaxInt64 {
			return
		}

		substitutes.Reset(header, lockByteOffset/pageSize-5, map[uint32]Tree{rootIndex: {SerialTypes: bytes.Repeat([]byte{zeroSerialType}, int(columnCount))}})
		clear(content)
		root := startPage(content, interiorTableType)
		root.addCell(appendVarint(binary.BigEndian.AppendUint32(nil, 9), uint64(low)))
		root.addCell(appendVarint(binary.BigEndian.AppendUint32(nil, missingIndex+1), uint64(high)))
		root.finishPage()
		require.True(t, substitutes.RecordPage(content, rootIndex))
		for substitutes.BuildPage(content, missingIndex); !IsLeaf(content); {
			childIndex := page{content: content}.findChildIndex(rowID)
			require.Greater(t, childIndex, uint32(lockByteOffset/pageSize))
			require.Less(t, childIndex, substitutes.CountPages())
			substitutes.BuildPage(content, childIndex)
		}
		var rowIDs []int64
		for index := range (page{content: content}).countCells() {
			id, _, _ := page{content: content}.parseRow(index)
			rowIDs = append(rowIDs, id)
		}
		require.IsIncreasing(t, rowIDs)
		require.Contains(t, rowIDs, rowID)
	})
}
