package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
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

// DigestSource supplies the digests of one state of a database.
type DigestSource interface {
	// ReadDigests fills digests with those of the blocks from firstBlock on.
	ReadDigests(ctx context.Context, firstBlock uint64, digests []wire.BlockDigest) error
}

// Source is one committed state of a database. It must be safe for concurrent use.
type Source interface {
	DigestSource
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
	// NewestIntact is Newest, or else the newest manifest that is not damaged, or nil.
	NewestIntact *Manifest
	// Damage is nil, or the reason why Newest is nil.
	Damage error
	// newestSequence is 0 if the series has no point. AddState then sets sequence.
	newestSequence, sequence uint64
	openTime                 time.Time
	// LogStartTime is the time up to which the log may be damaged, or zero. Newest suffices only if its scan has started later.
	LogStartTime time.Time
	// CreationTime is that of a snapshot, or zero.
	CreationTime time.Time
	// DeletionTime is zero, or a time by which the snapshot had been deleted.
	DeletionTime time.Time
	// LossTime is the result of Tip.FindLossTime for the added state. Unless it is zero, Newest is not current.
	LossTime time.Time
	// logEnd is that of Newest, once FindTip has found it.
	logEnd logEnd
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
		return w, nil
	}
	w.sequence = w.newestSequence + 1
	w.Newest, err = s.ReadManifest(ctx, Point{sequence: w.newestSequence})
	if w.NewestIntact = w.Newest; !errors.Is(err, ErrDamaged) {
		return w, err
	}
	w.Damage = err
	points, err := s.ListPoints(ctx)
	for _, point := range slices.Backward(points) {
		if w.NewestIntact, err = s.ReadManifest(ctx, point); !errors.Is(err, ErrDamaged) {
			return w, err
		}
		err = nil
	}
	return w, err
}

// IsCurrent reports whether a database at position needs no new point. One that has outlasted a loss needs one, so that its deletion can be recorded.
func (w *Writer) IsCurrent(position wire.Position, history *placement.History) bool {
	return w.Newest != nil && w.Newest.Position == position && w.LossTime.IsZero() && IsLosslessSince(history, w.Newest.history) && w.Newest.scanTime > max(w.LogStartTime.UnixMicro(), 0) &&
		w.Newest.hasExactBlocks() && !hasExpiredBlocks(w.Newest.layers, countStoredBlocks(w.Newest.layers), countBlocks(w.Newest.layers))
}

// hasExpiredBlocks reports whether a state of blockCount blocks keeps overwritten ones in a base that is older than maxBaseAge.
func hasExpiredBlocks(layers []layer, storedBlockCount, blockCount uint64) bool {
	return storedBlockCount != blockCount && (len(layers) == 0 || time.Since(time.Unix(layers[0].startTime, 0)) > maxBaseAge)
}

// AddDeletion records the deletion of the database of NewestIntact, or wraps ErrLost. state has no database, and was read before history.
func (w *Writer) AddDeletion(ctx context.Context, state wire.LockState, history *placement.History) (Upload, error) {
	if err := cmp.Or(w.series.archive.CheckHistory(history), w.NewestIntact.checkDeletion(state, history)); err != nil {
		return Upload{}, err
	}
	manifest := w.newManifest(w.NewestIntact.Name, wire.Position{})
	// An earlier DeletionTime can be that of an earlier snapshot with the label.
	if w.Newest != nil && w.DeletionTime.After(w.Newest.Time) && w.DeletionTime.Before(manifest.Time) {
		manifest.Time = w.DeletionTime.UTC()
	}
	return Upload{Kind: "deleted"}, w.commitPoint(ctx, manifest)
}

// AddState adds the state of source, whose lock name is name. Unless forcesBase, it adds nothing
// if Newest is current, and uploads only the differences where that pays. Equal content
// at another position gets a point too, because the log after Newest can lead to other content.
func (w *Writer) AddState(ctx context.Context, name string, source Source, forcesBase bool) (Upload, error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	history := source.GetHistory()
	if err := w.series.archive.CheckHistory(history); err != nil {
		return Upload{}, err
	}
	if w.newestSequence == 0 {
		var err error
		if w.sequence, err = w.series.reserveFirstSequence(ctx); err != nil {
			return Upload{}, err
		}
		defer w.series.releaseFirstSequence(ctx)
	}
	manifest := w.newManifest(name, source.GetPosition())
	manifest.creationTime, manifest.lossTime = max(w.CreationTime.UnixMicro(), 0), max(w.LossTime.UnixMicro(), 0)
	manifest.history, manifest.scanTime, manifest.checksumSeed = history.GetPosition(), w.openTime.UnixMicro(), source.GetChecksumSeed()
	if w.Newest != nil && w.Newest.Position.Exists && w.Newest.hasExactBlocks() && !forcesBase {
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
	case manifest.Position.LSN <= w.Newest.Position.LSN && manifest.Position != w.Newest.Position, hasExpiredBlocks(parent, countStoredBlocks(parent)+changes.count, blockCount),
		changes.count > blockCount/2, countStoredBlocks(parent)+changes.count > 2*blockCount:
		return Upload{}, errNeedsBase
	}
	increment, digest, err := w.uploadLayer(ctx, source, changes.hasBlock)
	if err != nil {
		return Upload{}, err
	}
	if !bytes.Equal(digest, changes.changedDigest) {
		// A replica has listed another digest than its block has.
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
	if w.NewestIntact != nil {
		microseconds = max(microseconds, w.NewestIntact.Time.UnixMicro()+1)
	}
	pointTime := time.UnixMicro(microseconds).UTC()
	manifest := &Manifest{Name: name, Time: pointTime, firstTime: pointTime, Position: position, hasPredecessor: w.newestSequence != 0}
	if w.Newest != nil && w.Newest.Position.Exists {
		manifest.predecessorID, manifest.predecessorLogEnd = w.Newest.getID(w.newestSequence), w.logEnd
	}
	if w.NewestIntact != nil && w.NewestIntact.Position.Exists {
		manifest.firstTime = w.NewestIntact.firstTime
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
	if manifest.lossTime != 0 {
		if err := ignoreExisting(s.archive.writeObject(ctx, s.getLossMarkerKey(w.sequence, manifest.lossTime), nil)); err != nil {
			return err
		}
	}
	// After any error the manifest may be stored, so its layer stays.
	key := s.getManifestKey(w.sequence)
	object := s.archive.encodeObject(key, codec.AppendValue(nil, manifest))
	if err := s.archive.writeObject(ctx, key, object); errors.Is(err, bucket.ErrExists) {
		// A repeated request finds the object of its own first attempt.
		if stored, err := s.archive.objects.ReadObject(ctx, key); err != nil || !bytes.Equal(stored, object) {
			return ErrConflict
		}
	} else if err != nil {
		return err
	}
	return ignoreExisting(s.archive.writeObject(ctx, s.getSummaryKey(Point{manifest.summarize(), w.sequence}), nil))
}
