package diskhistory

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

// The position file is empty, so a rename replaces it atomically, also on a full disk, and no damage to a file's content changes it.
// Its name is positionPrefix and then a storedPosition in the layout of codec.EncodeFile, in base64 for URLs.
const (
	positionPrefix        = "position-"
	positionFormatVersion = 1
)

type storedPosition struct {
	history    *placement.History
	recoveryID uint64
}

// CodeFields implements codec.Value.
func (p *storedPosition) CodeFields(c *codec.Codec) {
	p.history.CodeFields(c)
	codec.CodeFixed64(c, &p.recoveryID)
}

func (p storedPosition) getFileName() string {
	p.history = new(p.history.GetAnnouncement())
	return positionPrefix + base64.RawURLEncoding.EncodeToString(codec.EncodeFile(positionFormatVersion, &p))
}

func parseFileName(name string) (*storedPosition, error) {
	position := &storedPosition{history: new(placement.History)}
	content, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(name, positionPrefix))
	if err == nil {
		err = codec.DecodeFile(content, positionFormatVersion, position)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the name of the file %q in the data directory: %w", name, err)
	}
	return position, nil
}

// OpenTracker returns a tracker in the state Unverified. It must precede the creation of any store in fileSystem.
// randomID, which must not be 0, becomes the recovery ID of an empty directory, so that no store of an earlier disk has that ID.
func OpenTracker(fileSystem disk.FileSystem, randomID uint64) (*Tracker, error) {
	t := &Tracker{fileSystem: fileSystem, written: make(chan struct{}), storeRequest: make(chan struct{}, 1), storeLock: make(chan struct{}, 1)}
	names, err := fileSystem.ListDirectory(".")
	if err != nil {
		return nil, err
	}
	stored := &storedPosition{history: new(placement.History)}
	for _, name := range names {
		if !strings.HasPrefix(name, positionPrefix) {
			continue
		}
		// A copy of a snapshot over a later directory leaves two files, and perhaps later data.
		if position, err := parseFileName(name); err != nil {
			return nil, err
		} else if position.history.Tick >= stored.history.Tick {
			stored, t.fileName = position, name
		}
	}
	if t.stored.Store(stored); t.fileName == "" && slices.ContainsFunc(names, isNodeData) {
		stored.history.Tick = placement.InitialVersion // An earlier release has written the directory, on timeline 0.
	} else if t.fileName == "" {
		stored.recoveryID = randomID
		if err := t.renameFile(stored); err != nil {
			return nil, err
		}
	}
	t.initial = *stored.history
	var sharedIDs []uint64
	if t.fileName != "" {
		sharedIDs = []uint64{stored.recoveryID}
	}
	stored.recoveryID, err = t.claimStores(sharedIDs)
	return t, err
}

// AddStoredHistory takes a history that another file of the disk has. It must precede all other calls.
func (t *Tracker) AddStoredHistory(history *placement.History) {
	earlier, later := &t.initial, history
	if earlier.Tick >= later.Tick {
		earlier, later = later, earlier
	}
	if merged, err := earlier.MergeHistory(later); err == nil {
		later = merged
	}
	t.initial = *later
}

func createEmptyFile(fileSystem disk.FileSystem, path string) error {
	file, err := fileSystem.OpenFile(path, disk.OpenCreate)
	if err != nil {
		return err
	}
	return file.Close()
}

func (t *Tracker) renameFile(position *storedPosition) (err error) {
	name := position.getFileName()
	if t.fileName != "" {
		err = t.fileSystem.RenameFile(t.fileName, name)
	} else {
		err = createEmptyFile(t.fileSystem, name)
	}
	if err == nil {
		t.fileName, err = name, t.fileSystem.SyncDirectory(".")
	}
	if err != nil {
		return fmt.Errorf("store the history position %v: %w", position.history.GetPosition(), err)
	}
	t.stored.Store(position)
	return nil
}

// UseCommitLog lets StorePosition try storeInLog first, which makes the current history durable. It must precede Join.
// On a busy node that shares the flush of commits, whereas a rename waits for the file system's journal.
func (t *Tracker) UseCommitLog(storeInLog func() error) { t.storeInLog = storeInLog }

// StorePosition is BeginWrite for a write outside the commit log. It returns when the position is durable.
func (t *Tracker) StorePosition() error {
	history, stored := t.BeginWrite(), t.stored.Load().history
	if history == nil || history == stored {
		return nil
	}
	// The file gets each timeline, so a disk that loses its commit log forgets only ticks. Release 0.2.1 must be able to read a log on timeline 0.
	if id := history.GetPosition().TimelineID; id != 0 && id == stored.GetPosition().TimelineID && t.storeInLog != nil && t.storeInLog() == nil {
		return nil
	}
	return t.updateFile()
}

func (t *Tracker) updateFile() error {
	t.storeLock <- struct{}{}
	defer func() { <-t.storeLock }()
	next := storedPosition{t.current.Load(), t.GetRecoveryID()}
	if next == *t.stored.Load() {
		return nil
	}
	return t.renameFile(&next)
}

// AwaitFirstWrite blocks until the state is Written. It returns false if ctx ends first.
func (t *Tracker) AwaitFirstWrite(ctx context.Context) bool {
	select {
	case <-t.written:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// RunStores stores each position from the first write on, until ctx ends. The tick that follows
// the report of a write is what shows, after a restore of the monitors, that they have lost the write.
func (t *Tracker) RunStores(ctx context.Context, logger *slog.Logger) {
	for updateTime := time.Now(); t.AwaitFirstWrite(ctx); {
		position := t.current.Load().GetPosition()
		err := t.StorePosition()
		if err == nil {
			err = t.storePositionMarkers(position)
		}
		if err == nil && time.Since(updateTime) >= servertiming.PositionFileInterval {
			updateTime, err = time.Now(), t.updateFile()
		}
		if err != nil {
			logger.Warn("cannot store the history position", "error", err)
		}
		select {
		case <-t.storeRequest:
		case <-ctx.Done():
		}
	}
}

// isNodeData reports whether name is that of a store or a file that a node creates.
func isNodeData(name string) bool {
	return slices.Contains([]string{"locks", "shards", "hints", "map", "witness", "watermark"}, name)
}
