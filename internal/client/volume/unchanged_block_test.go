package volume

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnchangedBlocksOfLargePagesAreNotSent(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		const pageSize, pageCount = 16 * blockSize, 300
		content := generateBytes(1, pageCount*pageSize)
		commitBytes(t, v, content, 0)
		checkContent(t, v, content)
		initial, transaction := v.GetStatus(), v.Begin()
		for _, pageIndex := range listRandomBlocks(pageCount, pageCount) {
			page := content[pageIndex*pageSize:][:pageSize]
			page[pageIndex*200]++
			_, err := transaction.WriteAt(page, int64(pageIndex*pageSize))
			require.NoError(t, err)
		}
		require.NoError(t, transaction.Commit())
		status := v.GetStatus()
		require.Equal(t, initial.ChunkBytes, status.ChunkBytes)
		require.Less(t, status.RecordBytes-initial.RecordBytes, uint64(64*pageCount))
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestCommittedContentReplacesEarlierWriteAndTruncation(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 4*blockSize)
		commitBytes(t, v, content, 0)
		checkContent(t, v, content)
		transaction := v.Begin()
		_, err := transaction.WriteAt(slices.Repeat([]byte{1}, blockSize), 0)
		require.NoError(t, err)
		require.NoError(t, transaction.Truncate(2*blockSize+1))
		_, err = transaction.WriteAt(content, 0)
		require.NoError(t, err)
		require.NoError(t, transaction.Commit())
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}
