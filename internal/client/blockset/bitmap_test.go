package blockset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBitmapListsMaximalRanges(t *testing.T) {
	for _, end := range []uint64{250, 256} {
		bitmap, expected := NewBitmap(end), []Range{{0, 1}, {5, 64}, {65, 193}, {249, end}}
		for _, added := range append(expected, Range{end, end + wordSize}) {
			for block := added.First; block < added.End; block++ {
				bitmap.AddBlock(block)
			}
		}
		require.Equal(t, expected, slices.Collect(bitmap.ListRanges()))
		require.Equal(t, []bool{true, false, false}, []bool{bitmap.IncludesBlock(63), bitmap.IncludesBlock(64), bitmap.IncludesBlock(end)})
	}
}
