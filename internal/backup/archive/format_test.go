package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Every later release must restore the backups in testdata, which have a base, an increment and a deletion.
func TestFormatVersion1IsRestored(t *testing.T) {
	for name, secret := range map[string][]byte{"plain": nil, "encrypted": testSecret} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/1/"+name)))
		objects, err := bucket.Open("file://" + directory)
		require.NoError(t, err)
		stored, err := Open(t.Context(), objects, secret)
		require.NoError(t, err)
		manifest, deletionTime, err := stored.GetSeries(testName).findManifest(t.Context(), nil)
		require.NoError(t, err)
		require.True(t, deletionTime.After(manifest.Time))
		file, err := os.Create(path.Join(directory, "restored.db"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(stored.GetSeries(testName).extractPoint(t.Context(), manifest, file, func(int64) {}), file.Close()))
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.Equal(t, "5015c56f842271203195a258717805efeadc6f7ff6a36c9502615c93a597f75a", fmt.Sprintf("%x", sha256.Sum256(content)))
	}
}

// FuzzDecodeObject takes its input as an object, as a frame with a valid checksum, and as the payload of a valid object.
func FuzzDecodeObject(f *testing.F) {
	for _, value := range []codec.Value{
		&descriptor{"cluster", "salt", []byte{1}, 2}, &part{[]uint64{3}, make([]byte, blockSize)}, &receipt{[]string{"log/1"}}, &reservation{5},
		&index{[]uint64{1, 5}, []wire.BlockDigest{{7}, {8}}, hashXXH3}, &index{[]uint64{1, 5}, []wire.BlockDigest{{7}, {8}}, hashSHA256},
		&Manifest{Name: testName, Position: wire.Position{Size: 1, Exists: true}, layers: []layer{{blockCount: 1, storedBlockCount: 1}}},
	} {
		payload := codec.AppendValue(nil, value)
		f.Add(payload)
		f.Add(getCompressor().EncodeAll(payload, nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, store := range []objectStore{{}, {secret: testSecret}} {
			for _, object := range [][]byte{data, slices.Concat([]byte{formatVersion}, data, hashObject("key", data)), store.encodeObject("key", data)} {
				for _, values := range [][2]codec.Value{
					{&descriptor{}, &descriptor{}}, {&index{}, &index{}}, {&index{hash: hashSHA256}, &index{hash: hashSHA256}}, {&part{}, &part{}}, {&Manifest{}, &Manifest{}},
					{&receipt{}, &receipt{}}, {&reservation{}, &reservation{}},
				} {
					if store.decodeObject("key", slices.Clone(object), values[0]) == nil {
						encoded := codec.AppendValue(nil, values[0])
						require.NoError(t, codec.DecodeValue(encoded, values[1]))
						require.Equal(t, encoded, codec.AppendValue(nil, values[1]))
					}
				}
			}
		}
	})
}

// The backup in testdata has a base, a segment and a bundle.
func TestLogOfFormatVersion1IsRestored(t *testing.T) {
	directory, err := filepath.Abs("testdata/1/log")
	require.NoError(t, err)
	objects, err := bucket.Open((&url.URL{Scheme: "file", Path: directory}).String())
	require.NoError(t, err)
	stored, err := Open(t.Context(), objects, testSecret)
	require.NoError(t, err)
	state, err := stored.NewLogReader().FindState(t.Context(), stored.GetSeries(testName), nil)
	require.NoError(t, err)
	file, err := os.Create(path.Join(t.TempDir(), "restored.db"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(state.Extract(t.Context(), file, func(int64) {}), file.Close()))
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, "8333a32d5ea6cf063c65a13e2cbd791156bee6758f3df513e538b9b5dc324bcd", fmt.Sprintf("%x", sha256.Sum256(content)))
}

// FuzzDecodeLog takes its input as a directory, as a run that is replayed despite its wrong end, and as the name of a log object.
func FuzzDecodeLog(f *testing.F) {
	entry := runEntry{seriesID: strings.Repeat("0", 32), last: Mark{LSN: 1}, storedSize: 1}
	record := wire.Record{Position: wire.Position{Size: 2 * blockSize}, Payload: delta.AppendWholeBlock([]byte{byte(wire.RecordDeltas)}, 1, 5, make([]byte, blockSize))}
	f.Add(codec.AppendValue(nil, &runDirectory{entries: []runEntry{entry}}))
	f.Add(codec.AppendValue(nil, &runContent{&entry, []wire.TimedRecord{{Record: record}, {Record: record}}}))
	f.Add([]byte("0000000000000001-0000000000000002-0000000000000003-0000000000000004.0000005.stored"))
	file, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	require.NoError(f, err)
	f.Cleanup(func() { _ = file.Close() })
	f.Fuzz(func(t *testing.T, data []byte) {
		var directory, decoded runDirectory
		if codec.DecodeValue(data, &directory) == nil {
			require.NoError(t, codec.DecodeValue(codec.AppendValue(nil, &directory), &decoded))
			require.Equal(t, directory, decoded)
		}
		content, replayer := runContent{entry: &entry}, replayer{file: file}
		require.Error(t, codec.DecodeValue(data, &content))
		for index := range content.records {
			_ = replayer.addRecord(t.Context(), &content.records[index].Record)
		}
		_ = replayer.applyChanges(t.Context())
		for _, object := range parseLogNames(logDirectory, []string{string(data)}) {
			require.True(t, strings.HasPrefix(string(data), path.Base(object.key)))
			require.Less(t, object.directorySize, int64(bucket.MaxObjectSize))
		}
	})
}

func FuzzParseObjectName(f *testing.F) {
	var series Series
	f.Add(path.Base(series.getSummaryKey(Point{Summary{Time: time.UnixMicro(5), Size: 7}, 3})))
	f.Add(path.Base(series.getPartKey(layerID{1, 2, 3}, 0)))
	f.Fuzz(func(t *testing.T, name string) {
		if point, _ := parsePointName(name); !point.Time.IsZero() {
			parsed, isComplete := parsePointName(path.Base(series.getSummaryKey(point)))
			require.True(t, isComplete)
			require.Equal(t, point, parsed)
		}
		if id, isValid := parseLayerID(name); isValid {
			parsed, _ := parseLayerID(path.Base(series.getPartKey(id, 0)))
			require.Equal(t, id, parsed)
		}
	})
}

func TestIndexesMergeAcrossTheirBoundaries(t *testing.T) {
	for hash, digestSize := range map[blockHash]int{hashXXH3: 8, hashSHA256: sha256.Size} {
		checkMergedIndexes(t, hash, digestSize)
	}
}

func checkMergedIndexes(t *testing.T, hash blockHash, digestSize int) {
	const blockCount = 2*indexBlockCount + 10
	series, expected := newFixture(t, nil).series, make([]wire.BlockDigest, blockCount)
	var layers []layer
	for _, stride := range []uint64{1, 2, 100_000} {
		var all index
		for block := uint64(5); block < blockCount; block += stride {
			binary.LittleEndian.PutUint64(expected[block][digestSize-8:], block*7+stride)
			all.blocks, all.digests = append(all.blocks, block), append(all.digests, expected[block])
		}
		added := layer{layerID{random: stride}, blockCount, uint64(len(all.blocks)), hash}
		for first := uint64(0); first < added.storedBlockCount; first += indexBlockCount {
			end := min(first+indexBlockCount, added.storedBlockCount)
			require.NoError(t, series.archive.writeValue(t.Context(), series.getIndexKey(added.layerID, first), &index{all.blocks[first:end], all.digests[first:end], hash}))
		}
		layers = append(layers, added)
	}
	merger, actual := series.mergeIndexes(layers), make([]wire.BlockDigest, blockCount)
	for first := uint64(0); first < blockCount; first += indexBlockCount {
		require.NoError(t, merger.ReadDigests(t.Context(), first, actual[first:min(first+indexBlockCount, blockCount)]))
	}
	require.True(t, slices.Equal(expected, actual))
}
