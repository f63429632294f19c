package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
)

// commitCollision changes the first block. From the second call on, that keeps its checksum.
func (f *fixture) commitCollision(value uint16) {
	f.resizeDatabase(len(f.database.content))
	deltatest.SetCollidingFields(f.database.content[deltatest.FieldOffset:], value)
}

func (f *fixture) useTemporaryFile(use func(*os.File) error) error {
	file, err := os.Create(filepath.Join(f.TempDir(), "temporary"))
	require.NoError(f, err)
	return errors.Join(use(file), file.Close())
}

func (f *fixture) matchesDatabase() bool {
	state, err := f.series.NewLogReader().FindState(f.Context(), f.series, nil)
	require.NoError(f, err)
	isEqual, err := state.MatchesSource(f.Context(), f.database, f.useTemporaryFile)
	require.NoError(f, err)
	return isEqual
}

func TestIncrementHasABlockWithItsOldChecksum(t *testing.T) {
	f := newFixture(t, nil)
	f.commitCollision(1)
	f.runPass(false)
	f.commitCollision(2)
	require.False(t, f.matchesDatabase())
	require.Equal(t, Upload{"increment", blockSize}, f.runPass(false))
	require.True(t, f.matchesDatabase())
	f.checkAllPoints()
}

// addXXH3Point stores the database as release 0.3.0 does.
func (f *fixture) addXXH3Point() {
	s, ctx, content := f.series, f.Context(), f.database.content
	writer, err := s.OpenWriter(ctx)
	require.NoError(f, err)
	count := uint64(len(content) / blockSize)
	added, stored := layer{layerID{writer.sequence, writer.openTime.Unix(), 1}, count, count, hashXXH3}, part{data: content}
	for block := range count {
		stored.blocks = append(stored.blocks, block)
	}
	require.NoError(f, s.archive.writeValue(ctx, s.getPartKey(added.layerID, 0), &stored))
	require.NoError(f, s.archive.writeValue(ctx, s.getIndexKey(added.layerID, 0), &index{stored.blocks, stored.computeDigests(hashXXH3), hashXXH3}))
	manifest := writer.newManifest(testName, f.database.position)
	manifest.layers, manifest.scanTime = []layer{added}, writer.openTime.UnixMicro()
	manifest.digest, err = computeDigest(ctx, hashXXH3, count, s.mergeIndexes(manifest.layers).ReadDigests)
	require.NoError(f, errors.Join(err, writer.commitPoint(ctx, manifest)))
	f.contents[f.database.position] = content
}

// That point has the database's position, but lacks a change.
func TestPointOfAnEarlierReleaseIsFollowedByABase(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("b")
	f.commitCollision(1)
	f.addXXH3Point()
	f.checkAllPoints()
	require.True(t, f.matchesDatabase())

	position := f.database.position
	f.commitCollision(2)
	f.database.position = position
	require.False(t, f.matchesDatabase())
	require.Equal(t, "base", f.runPass(false).Kind)
	_, err := f.restoreState(nil)
	require.NoError(t, err)
	require.Equal(t, Unchanged, f.runPass(false))
}

func TestStateAfterRecordsDoesNotMatchABlockWithItsChecksum(t *testing.T) {
	runLogTest(t, nil, func(f *logFixture) {
		f.commitCollision(1)
		f.addPoint()
		f.storeBundle(f.commitRecords(1))
		require.True(f, f.matchesDatabase())
		f.commitCollision(2)
		require.False(f, f.matchesDatabase())
	})
}
