package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	testName         = "tenants/orders"
	testChecksumSeed = 7
)

var (
	testSecret  = []byte("0123456789abcdef0123456789abcdef")
	errInjected = errors.New("injected failure")
)

// hookedBucket calls beforeOperation, and fails the operation with its result.
type hookedBucket struct {
	bucket.Bucket
	beforeOperation func(operation, key string) error
}

func (b hookedBucket) CreateObject(ctx context.Context, key string, content []byte) error {
	if err := b.beforeOperation("create", key); err != nil {
		return err
	}
	return b.Bucket.CreateObject(ctx, key, content)
}

func (b hookedBucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	if err := b.beforeOperation("read", key); err != nil {
		return nil, err
	}
	return b.Bucket.ReadObject(ctx, key)
}

func (b hookedBucket) ReadRange(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	if err := b.beforeOperation("read", key); err != nil {
		return nil, err
	}
	return b.Bucket.ReadRange(ctx, key, offset, size)
}

func (b hookedBucket) DeleteObject(ctx context.Context, key string) error {
	if err := b.beforeOperation("delete", key); err != nil {
		return err
	}
	return b.Bucket.DeleteObject(ctx, key)
}

func (b hookedBucket) ListDirectory(ctx context.Context, directory string, pageSize int) iter.Seq2[string, error] {
	if err := b.beforeOperation("list", directory); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return b.Bucket.ListDirectory(ctx, directory, pageSize)
}

// memorySource is a database in memory.
type memorySource struct {
	content  []byte
	position wire.Position
	history  placement.History
}

func (m memorySource) GetPosition() wire.Position { return m.position }

func (memorySource) GetChecksumSeed() uint64 { return testChecksumSeed }

func (m memorySource) GetHistory() *placement.History { return &m.history }

func fetchEmptyHistory(context.Context) (*placement.History, error) { return &placement.History{}, nil }

func (m memorySource) ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
	return fileDigests{bytes.NewReader(slices.Concat(m.content, make([]byte, blockSize))), hashSHA256}.ReadDigests(ctx, firstBlock, digests)
}

func (m memorySource) ReadBlocks(_ context.Context, blocks []uint64, data []byte) error {
	for offset, block := range blocks {
		copy(data[offset*blockSize:][:blockSize], m.content[block*blockSize:])
	}
	return nil
}

// fixture is one database with its series, and the expected content of each point.
type fixture struct {
	*testing.T
	directory string
	series    Series
	random    *rand.Rand
	database  memorySource
	contents  map[wire.Position][]byte
}

func newFixture(t *testing.T, secret []byte) *fixture {
	f := &fixture{T: t, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)), contents: map[wire.Position][]byte{}}
	created, err := OpenForWriting(t.Context(), f.openBucket(), secret, "cluster", fetchEmptyHistory)
	require.NoError(t, err)
	f.series = created.GetSeries(testName)
	f.resizeDatabase(8 * blockSize)
	return f
}

func (f *fixture) openBucket() bucket.Bucket {
	objects, err := bucket.Open("file://" + f.directory)
	require.NoError(f, err)
	return objects
}

func (f *fixture) hookSeries(beforeOperation func(operation, key string) error) Series {
	hooked := *f.series.archive
	hooked.objects = hookedBucket{hooked.objects, beforeOperation}
	return hooked.GetSeries(testName)
}

func (f *fixture) resizeDatabase(size int) {
	content := make([]byte, size)
	copy(content, f.database.content)
	f.database = memorySource{content, wire.Position{LSN: f.database.position.LSN + 1, Checksum: f.random.Uint64(), Size: uint64(size), Exists: true}, f.database.history}
}

func (f *fixture) changeByte() {
	size := max(len(f.database.content), 1)
	f.resizeDatabase(size)
	f.database.content[f.random.IntN(size)]++
}

func (f *fixture) tryPass(series Series, forcesBase bool) (Upload, error) {
	writer, err := series.OpenWriter(f.Context())
	if err != nil {
		return Upload{}, err
	}
	f.contents[f.database.position] = f.database.content
	return writer.AddState(f.Context(), testName, f.database, forcesBase)
}

func (f *fixture) runPass(forcesBase bool) Upload {
	upload, err := f.tryPass(f.series, forcesBase)
	require.NoError(f, err)
	return upload
}

// addPoints adds a base for each "b" in kinds, an increment for each "i", and a deletion for each "d".
func (f *fixture) addPoints(kinds string) {
	for _, kind := range kinds {
		if f.changeByte(); kind != 'd' {
			f.runPass(kind == 'b')
			continue
		}
		writer, err := f.series.OpenWriter(f.Context())
		require.NoError(f, err)
		_, err = writer.AddDeletion(f.Context(), wire.LockState{Last: wire.Position{LSN: f.database.position.LSN}}, f.database.GetHistory())
		require.NoError(f, err)
	}
}

func (f *fixture) listPoints() []Point {
	points, err := f.series.ListPoints(f.Context())
	require.NoError(f, err)
	return points
}

func (f *fixture) listKeys() (keys []string) {
	require.NoError(f, fs.WalkDir(os.DirFS(f.directory), ".", func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			keys = append(keys, key)
		}
		return err
	}))
	return keys
}

func (f *fixture) pruneUntil(cutoff time.Time) {
	_, err := f.series.Prune(f.Context(), cutoff, "")
	require.NoError(f, err)
}

// restoreState fails the test if a restore succeeds with other content than its point had.
func (f *fixture) restoreState(limit *time.Time) (*Manifest, error) {
	manifest, _, err := f.series.findManifest(f.Context(), limit)
	if err != nil {
		return nil, err
	}
	file, err := os.Create(f.directory + ".db")
	require.NoError(f, err)
	if err := errors.Join(f.series.extractPoint(f.Context(), manifest, file, func(int64) {}), file.Close()); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(file.Name())
	require.NoError(f, err)
	require.True(f, bytes.Equal(f.contents[manifest.Position], content), "the content at %+v differs", manifest.Position)
	return manifest, nil
}

func (f *fixture) checkAllPoints() {
	for _, point := range f.listPoints() {
		if !point.IsDeleted {
			manifest, err := f.restoreState(&point.Time)
			require.NoError(f, err)
			require.Equal(f, point.Time, manifest.Time)
		}
	}
	verified, err := f.series.Verify(f.Context())
	require.NoError(f, errors.Join(append(verified.Problems, err)...))
}

func TestRandomHistoryRestoresExactly(t *testing.T) {
	f := newFixture(t, testSecret)
	var states []memorySource
	for step := range 300 {
		states = append(states, f.database)
		switch choice := f.random.IntN(100); {
		case choice < 30:
			f.resizeDatabase(max(len(f.database.content)+f.random.IntN(5*blockSize)-2*blockSize, 0))
		case choice < 40:
			// After a restore of disks, other commits reach higher LSNs than the lost ones had.
			f.database.content = states[max(step-f.random.IntN(6), 0)].content
			f.changeByte()
		case choice == 40 && step > 0:
			f.addPoints("d")
			f.resizeDatabase(0)
		default:
			f.changeByte()
		}
		f.runPass(false)
		manifest, err := f.restoreState(nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.database.content, f.contents[manifest.Position]), "the newest point is stale at step %d", step)
		require.LessOrEqual(t, countStoredBlocks(manifest.layers), 2*countBlocks(manifest.layers))
		if step%60 == 59 {
			points := f.listPoints()
			f.pruneUntil(points[len(points)/2].Time)
			require.Equal(t, points[len(points)/2:], f.listPoints())
			f.checkAllPoints()
		}
	}
}

func TestUploadsFollowTheChangesAndChainsAreBounded(t *testing.T) {
	const passCount = 100
	f := newFixture(t, nil)
	f.resizeDatabase(256 * blockSize)
	require.Equal(t, Upload{"base", 256 * blockSize}, f.runPass(false))
	var uploadedSize uint64
	for range passCount {
		f.changeByte()
		upload := f.runPass(false)
		require.Equal(t, "increment", upload.Kind)
		uploadedSize += upload.Size
	}
	require.Less(t, uploadedSize, uint64(3*passCount*blockSize))
	manifest, err := f.restoreState(nil)
	require.NoError(t, err)
	require.LessOrEqual(t, len(manifest.layers), maxLayerCount)

	keys := f.listKeys()
	require.Equal(t, Unchanged, f.runPass(false))
	require.Equal(t, keys, f.listKeys())
	f.resizeDatabase(len(f.database.content)) // An open adds such a record.
	require.Equal(t, Upload{Kind: "increment"}, f.runPass(false))
	points := f.listPoints()
	newest := points[len(points)-1]
	require.ElementsMatch(t, append(keys, f.series.getManifestKey(newest.sequence), f.series.getSummaryKey(newest)), f.listKeys())

	f.database.position.LSN = 1
	f.changeByte()
	require.Equal(t, "base", f.runPass(false).Kind, "the LSN has decreased")
}

func TestChangeReplacesAnOldBase(t *testing.T) {
	// Their channels must not belong to the bubble.
	getCompressor()
	getDecompressor()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, nil)
		f.addPoints("b")
		time.Sleep(maxBaseAge + time.Second)
		require.Equal(t, Unchanged, f.runPass(false))
		f.changeByte()
		require.Equal(t, "base", f.runPass(false).Kind)
	})
}

// staleSource lists the digests of another state than it reads.
type staleSource struct {
	memorySource
	listed memorySource
}

func (s staleSource) ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error {
	return s.listed.ReadDigests(ctx, firstBlock, digests)
}

func TestChecksumThatContradictsItsBlockStartsABase(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("b")
	f.changeByte()
	source := staleSource{f.database, memorySource{content: slices.Clone(f.database.content)}}
	source.listed.content[0]++
	f.contents[f.database.position] = f.database.content
	writer, err := f.series.OpenWriter(t.Context())
	require.NoError(t, err)
	upload, err := writer.AddState(t.Context(), testName, source, false)
	require.NoError(t, err)
	require.Equal(t, "base", upload.Kind)
	f.checkAllPoints()
}

func TestEveryDamagedObjectIsReported(t *testing.T) {
	for _, secret := range [][]byte{nil, testSecret} {
		f := newFixture(t, secret)
		f.addPoints("bii")
		points := f.listPoints()
		var previous []byte
		for _, key := range f.listKeys() {
			path := filepath.Join(f.directory, key)
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			if len(original) == 0 {
				continue
			}
			altered := slices.Clone(original)
			altered[len(altered)/2] ^= 1
			for _, damaged := range [][]byte{nil, {}, original[:len(original)-1], altered, previous} {
				if require.NoError(t, os.RemoveAll(path)); damaged != nil {
					require.NoError(t, os.WriteFile(path, damaged, 0o600))
				}
				_, verifyErr := OpenForWriting(t.Context(), f.openBucket(), secret, "cluster", fetchEmptyHistory)
				restoreErr := verifyErr
				if key != descriptorKey {
					verified, err := f.series.Verify(t.Context())
					require.NoError(t, err)
					require.Len(t, verified.Problems, 1)
					verifyErr = verified.Problems[0]
					for _, limit := range []*time.Time{&points[0].Time, &points[1].Time, nil} {
						_, err := f.restoreState(limit)
						restoreErr = errors.Join(restoreErr, err)
					}
				}
				require.ErrorIs(t, verifyErr, ErrDamaged)
				require.ErrorContains(t, verifyErr, key)
				require.Equal(t, !strings.HasSuffix(key, ".index"), errors.Is(restoreErr, ErrDamaged), "restores with damaged %s gave %v", key, restoreErr)
			}
			require.NoError(t, os.WriteFile(path, original, 0o600))
			previous = original
		}
	}
}

func TestMissingPointFailsOnlyTheRestoresThatMayNeedIt(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("bii")
	points := f.listPoints()
	require.NoError(t, os.Remove(filepath.Join(f.directory, f.series.getSummaryKey(points[1]))))
	require.Equal(t, points, f.listPoints())
	require.NoError(t, os.Remove(filepath.Join(f.directory, f.series.getManifestKey(points[1].sequence))))
	_, err := f.restoreState(&points[1].Time)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = f.restoreState(nil)
	require.NoError(t, err)
	verified, err := f.series.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, verified.Problems, 1)
}

func TestIntactLayersOfAnotherStateFailARestore(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("bi")
	writer, err := f.series.OpenWriter(t.Context())
	require.NoError(t, err)
	manifest := writer.newManifest(testName, f.database.position)
	manifest.digest, manifest.layers = writer.Newest.digest, writer.Newest.layers[:1]
	require.NoError(t, writer.commitPoint(t.Context(), manifest))
	_, err = f.restoreState(nil)
	require.ErrorContains(t, err, "digest")
}

func TestWriterConflictsWithAPrunedPoint(t *testing.T) {
	f := newFixture(t, nil)
	f.addPoints("b")
	writer, err := f.series.OpenWriter(t.Context())
	require.NoError(t, err)
	f.addPoints("bb")
	f.pruneUntil(time.Now())
	keys := f.listKeys()
	_, err = writer.AddState(t.Context(), testName, f.database, false)
	require.ErrorIs(t, err, ErrConflict)
	require.Equal(t, keys, f.listKeys())
}

func TestPassReplacesADamagedParent(t *testing.T) {
	f := newFixture(t, nil)
	for _, losesManifest := range []bool{false, true} {
		f.addPoints("bi")
		writer, err := f.series.OpenWriter(t.Context())
		require.NoError(t, err)
		key := f.series.getIndexKey(writer.Newest.layers[0].layerID, 0)
		if losesManifest {
			key = f.series.getManifestKey(writer.newestSequence)
		}
		require.NoError(t, os.Remove(filepath.Join(f.directory, key)))
		f.changeByte()
		require.Equal(t, "base", f.runPass(false).Kind)
		_, err = f.restoreState(nil)
		require.NoError(t, err)
	}
}

func TestOpenChecksTheKeyAndTheCluster(t *testing.T) {
	encrypted, plain := newFixture(t, testSecret).series.archive.objects, newFixture(t, nil).series.archive.objects
	_, err := Open(t.Context(), encrypted, nil)
	require.ErrorContains(t, err, "needs --key-file")
	_, err = Open(t.Context(), encrypted, testSecret[1:])
	require.ErrorContains(t, err, "wrong key")
	_, err = OpenForWriting(t.Context(), plain, testSecret, "cluster", fetchEmptyHistory)
	require.ErrorContains(t, err, "not encrypted")
	_, err = OpenForWriting(t.Context(), plain, nil, "other", fetchEmptyHistory)
	require.ErrorContains(t, err, "another cluster")
}

func TestOnlyAKeyHidesNamesAndContent(t *testing.T) {
	for _, secret := range [][]byte{nil, testSecret} {
		f := newFixture(t, secret)
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.database.content)
		f.runPass(false)
		var stored []byte
		for _, key := range f.listKeys() {
			object, err := os.ReadFile(filepath.Join(f.directory, key))
			require.NoError(t, err)
			stored = slices.Concat(stored, []byte(key), object)
		}
		require.Equal(t, secret == nil, bytes.Contains(stored, []byte(testName)))
		require.Equal(t, secret == nil, bytes.Contains(stored, f.database.content[100:132]))
	}
}
