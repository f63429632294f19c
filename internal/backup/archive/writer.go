package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// passTimeout bounds the time between the first object of a layer and its manifest.
	passTimeout = 24 * time.Hour
	// maxBaseAge bounds the time for which the newest point keeps overwritten rows in its layers.
	maxBaseAge = 30 * 24 * time.Hour
)

// ErrConflict reports that another process has changed the series since the writer was opened.
var ErrConflict = errors.New("another process has added a restore point meanwhile")

// ChecksumSource supplies the checksums of one state of a database.
type ChecksumSource interface {
	// ReadChecksums fills checksums with delta.ComputeChecksum, for the seed 0, of the blocks from firstBlock on.
	ReadChecksums(ctx context.Context, firstBlock uint64, checksums []uint64) error
}

// Source is one committed state of a database. It must be safe for concurrent use.
type Source interface {
	ChecksumSource
	GetPosition() wire.Position
	GetHistory() *placement.History
	// GetChecksumSeed returns that of the blocks in the database's records.
	GetChecksumSeed() uint64
	// ReadBlocks stores the content of the ascending blocks consecutively in data.
	ReadBlocks(ctx context.Context, blocks []uint64, data []byte) error
}

// Writer adds at most one point to a series. The caller reads the database after
// OpenWriter, so that the point is not older than its predecessor.
type Writer struct {
	series Series
	// Newest is nil if the series has no point, or the newest manifest is damaged.
	Newest *Manifest
	// newestSequence is 0 if the series has no point.
	newestSequence, sequence uint64
	openTime                 time.Time
	// LogStartTime, unless it is zero, makes AddState add a point for unchanged content too, so that the next record can be
	// replayed. Newest then suffices only if it has the same position, and its scan has started after that time.
	LogStartTime time.Time
}

// Upload describes the result of a Writer.
type Upload struct {
	// Kind is "unchanged", "increment", "base" or "deleted".
	Kind string `json:"status"`
	// Size is that of the uploaded blocks, before compression.
	Size uint64 `json:"copied_bytes"`
}

// Unchanged is the result of a Writer that has added no point.
var Unchanged = Upload{Kind: "unchanged"}

// OpenWriter reads the newest point.
func (s Series) OpenWriter(ctx context.Context) (w *Writer, err error) {
	w = &Writer{series: s, openTime: time.Now()}
	if w.newestSequence, err = s.findNewestSequence(ctx); err != nil {
		return nil, err
	}
	if w.newestSequence == 0 {
		// A slow prune may still delete the keys of an earlier series of this name, so numbers do not restart at 1.
		w.sequence = uint64(time.Now().UnixMicro())
		return w, nil
	}
	w.sequence = w.newestSequence + 1
	if w.Newest, err = s.ReadManifest(ctx, Point{sequence: w.newestSequence}); err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return w, nil
}

// IsCurrent reports whether a database at position needs no new point. One that has outlasted a loss needs one, so that its deletion can be recorded.
func (w *Writer) IsCurrent(position wire.Position, history *placement.History) bool {
	return w.Newest != nil && w.Newest.Position == position && IsLosslessSince(history, w.Newest.history) && w.Newest.scanTime > w.LogStartTime.UnixMicro() &&
		(countStoredBlocks(w.Newest.layers) == countBlocks(w.Newest.layers) || !hasExpiredBase(w.Newest.layers))
}

func hasExpiredBase(layers []layer) bool {
	return len(layers) == 0 || time.Since(time.Unix(layers[0].startTime, 0)) > maxBaseAge
}

// AddDeletion records the deletion of the database of Newest, or wraps ErrLost. state has no database, and was read before history.
func (w *Writer) AddDeletion(ctx context.Context, state wire.LockState, history *placement.History) (Upload, error) {
	if err := cmp.Or(w.series.archive.CheckHistory(history), w.Newest.checkDeletion(state, history)); err != nil {
		return Upload{}, err
	}
	return Upload{Kind: "deleted"}, w.commitPoint(ctx, w.newManifest(w.Newest.Name, wire.Position{}))
}

// AddState adds the state of source, whose lock name is name. Unless forcesBase, it adds nothing
// if Newest has the same content, and uploads only the differences where that pays.
func (w *Writer) AddState(ctx context.Context, name string, source Source, forcesBase bool) (Upload, error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	history := source.GetHistory()
	if err := w.series.archive.CheckHistory(history); err != nil {
		return Upload{}, err
	}
	manifest := w.newManifest(name, source.GetPosition())
	manifest.history, manifest.scanTime, manifest.checksumSeed = history.GetPosition(), w.openTime.UnixMicro(), source.GetChecksumSeed()
	if w.Newest != nil && w.Newest.Position.Exists && !forcesBase {
		if upload, err := w.addIncrement(ctx, manifest, source); !errors.Is(err, errNeedsBase) && !errors.Is(err, ErrDamaged) {
			return upload, err
		}
	}
	base, digest, err := w.uploadLayer(ctx, source, func(uint64) bool { return true })
	if err != nil {
		return Upload{}, err
	}
	manifest.layers, manifest.digest = []layer{base}, digest
	return Upload{"base", base.storedBlockCount * blockSize}, w.commitPoint(ctx, manifest)
}

var errNeedsBase = errors.New("the state needs a new base")

// addIncrement is exact for any parent, also one from another history or an earlier database
// of the name, because it compares every block. The rules for a new base only bound costs and ages.
func (w *Writer) addIncrement(ctx context.Context, manifest *Manifest, source Source) (Upload, error) {
	if w.IsCurrent(manifest.Position, source.GetHistory()) {
		return Unchanged, nil
	}
	parent := selectParent(w.Newest.layers)
	changes, err := findChanges(ctx, w.series.mergeIndexes(parent), source)
	switch blockCount := placement.CountBlocks(manifest.Position.Size); {
	case err != nil:
		return Upload{}, err
	case w.LogStartTime.IsZero() && w.Newest.hasContent(manifest.Position.Size, changes.stateDigest) && manifest.Position.LSN >= w.Newest.Position.LSN && w.IsCurrent(w.Newest.Position, source.GetHistory()):
		return Unchanged, nil
	case manifest.Position.LSN <= w.Newest.Position.LSN && manifest.Position != w.Newest.Position, hasExpiredBase(parent),
		changes.count > blockCount/2, countStoredBlocks(parent)+changes.count > 2*blockCount:
		return Upload{}, errNeedsBase
	}
	increment, digest, err := w.uploadLayer(ctx, source, changes.hasBlock)
	if err != nil {
		return Upload{}, err
	}
	if !bytes.Equal(digest, changes.changedDigest) {
		// A replica has listed another checksum than its block has.
		w.discardLayer(ctx, increment)
		return Upload{}, errNeedsBase
	}
	manifest.layers, manifest.digest = append(slices.Clone(parent), increment), changes.stateDigest
	return Upload{"increment", changes.count * blockSize}, w.commitPoint(ctx, manifest)
}

// selectParent returns the prefix of layers that an increment follows. At maxLayerCount the increment replaces the newest
// layers, up to the first that is larger than its successors together. So a block is uploaded a logarithmic number of times.
func selectParent(layers []layer) []layer {
	if len(layers) < maxLayerCount {
		return layers
	}
	count := len(layers) - 2
	for count > 1 && layers[count-1].storedBlockCount <= countStoredBlocks(layers[count:]) {
		count--
	}
	return layers[:count]
}

func (w *Writer) newManifest(name string, position wire.Position) *Manifest {
	microseconds := time.Now().UnixMicro()
	if w.Newest != nil {
		microseconds = max(microseconds, w.Newest.Time.UnixMicro()+1)
	}
	pointTime := time.UnixMicro(microseconds).UTC()
	manifest := &Manifest{Name: name, Time: pointTime, firstTime: pointTime, Position: position, hasPredecessor: w.newestSequence != 0}
	if w.Newest != nil && w.Newest.Position.Exists {
		manifest.firstTime, manifest.predecessorID = w.Newest.firstTime, w.Newest.getID(w.newestSequence)
	}
	return manifest
}

func (w *Writer) commitPoint(ctx context.Context, manifest *Manifest) error {
	s := w.series
	// The conditional write alone would miss a competing point that a prune has already deleted.
	sequence, err := s.findNewestSequence(ctx)
	if err == nil && sequence != w.newestSequence {
		err = ErrConflict
	}
	if err != nil {
		if count := len(manifest.layers); count > 0 {
			w.discardLayer(ctx, manifest.layers[count-1])
		}
		return err
	}
	// After any error the manifest may be stored, so its layer stays.
	if err := s.archive.writeValue(ctx, s.getManifestKey(w.sequence), manifest); errors.Is(err, bucket.ErrExists) {
		return ErrConflict
	} else if err != nil {
		return err
	}
	return ignoreExisting(s.archive.writeObject(ctx, s.getSummaryKey(Point{manifest.summarize(), w.sequence}), nil))
}
