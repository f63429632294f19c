package diskhistory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A store marker ties one directory to the position file. Without it, shards/ from before a recovery would serve its lost
// commits beside a position file that has passed the recovery. It is an empty file, for the reasons that the position file is.
// Its name has a recovery ID twice, or the previous and the next one while StoreRecoveryID runs.
//
// Invariant: the position file and all markers have one recovery ID in common. That of an earlier release's store is 0.
const (
	markerPrefix = "recovery-"
	markerFormat = markerPrefix + "%016x-%016x"
	// markedDirectoryName is a directory beside a marker. It tells a store that has lost its marker from one of an earlier release.
	markedDirectoryName = markerPrefix + "marked"
	// markedEntryName is a directory in that one. Release 0.2.1 removes every unknown file and empty directory of shards/files/.
	markedEntryName = "entry"
)

const mixedDirectoryAdvice = "restore the whole directory, or start the node on an empty one"

// ListStoreDirectories returns every directory below the data directory in which a node creates files.
func ListStoreDirectories() []string {
	return []string{"locks/commits", "locks/chunks", "hints", "shards/log", "shards/files"}
}

// IsStoreMarker reports whether the entry at entryPath belongs to this package, and not to the store whose directory has it.
func IsStoreMarker(entryPath string) bool {
	return strings.HasPrefix(path.Base(entryPath), markerPrefix)
}

// storeDirectory is the state of one of ListStoreDirectories.
type storeDirectory struct {
	path string
	// markerNames can have several elements after a snapshot has been copied over a later directory.
	markerNames []string
	// positionNames is markerNames for the position markers, and initialPositions has their values at the start.
	positionNames    []string
	initialPositions []placement.HistoryPosition
}

// readStoreDirectory also returns the recovery IDs of each marker.
func readStoreDirectory(fileSystem disk.FileSystem, directoryPath string) (store *storeDirectory, idSets [][]uint64, err error) {
	names, err := fileSystem.ListDirectory(directoryPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	store = &storeDirectory{path: directoryPath}
	if len(names) > 0 && !slices.ContainsFunc(names, IsStoreMarker) {
		return store, [][]uint64{{0}}, nil
	}
	for _, name := range names {
		if !IsStoreMarker(name) || name == markedDirectoryName {
			continue
		}
		if strings.HasPrefix(name, positionMarkerPrefix) {
			if err := store.addPositionMarker(name); err != nil {
				return nil, nil, err
			}
			continue
		}
		ids := make([]uint64, 2)
		if _, err := fmt.Sscanf(name, markerFormat, &ids[0], &ids[1]); err != nil {
			return nil, nil, fmt.Errorf("decode the name of the file %q in %s/: %w", name, directoryPath, err)
		}
		store.markerNames, idSets = append(store.markerNames, name), append(idSets, ids)
	}
	return store, idSets, nil
}

// renameMarkers replaces the empty files names in directoryPath with one, and updates names. The caller flushes the directory.
func renameMarkers(fileSystem disk.FileSystem, directoryPath string, names *[]string, name string) error {
	if len(*names) == 0 {
		if err := cmp.Or(fileSystem.CreateDirectory(directoryPath), createEmptyFile(fileSystem, path.Join(directoryPath, name))); err != nil {
			return err
		}
		*names = []string{name}
	}
	for index, previousName := range *names {
		if previousName != name {
			if err := fileSystem.RenameFile(path.Join(directoryPath, previousName), path.Join(directoryPath, name)); err != nil {
				return err
			}
			(*names)[index] = name
		}
	}
	*names = (*names)[:1]
	return nil
}

// storeMarker durably replaces the directory's markers with one.
func (s *storeDirectory) storeMarker(fileSystem disk.FileSystem, name string) error {
	if err := renameMarkers(fileSystem, s.path, &s.markerNames, name); err != nil {
		return err
	}
	markedPath := path.Join(s.path, markedDirectoryName)
	if err := cmp.Or(fileSystem.SyncDirectory(s.path), fileSystem.CreateDirectory(markedPath)); err != nil {
		return err
	}
	// A directory of release 0.3.0 lacks the entry, and must open on a full disk.
	if err := fileSystem.CreateDirectory(path.Join(markedPath, markedEntryName)); !durable.IsDiskFullError(err) {
		return err
	}
	return nil
}

func (t *Tracker) storeMarkers(previousID, nextID uint64) error {
	for _, store := range t.stores {
		if err := store.storeMarker(t.fileSystem, fmt.Sprintf(markerFormat, previousID, nextID)); err != nil {
			return fmt.Errorf("store the recovery ID in %s/: %w", store.path, err)
		}
	}
	return nil
}

// claimStores returns the recovery ID that all stores have, and marks the new ones with it. It changes nothing if it wraps ErrLostHistory.
// sharedIDs has the ID of the position file, and is nil without that file.
func (t *Tracker) claimStores(sharedIDs []uint64) (uint64, error) {
	for _, directoryPath := range ListStoreDirectories() {
		store, idSets, err := readStoreDirectory(t.fileSystem, directoryPath)
		if err != nil {
			return 0, err
		}
		for _, ids := range idSets {
			sharedIDs = slices.DeleteFunc(ids, func(id uint64) bool { return sharedIDs != nil && !slices.Contains(sharedIDs, id) })
			if len(sharedIDs) == 0 {
				return 0, fmt.Errorf("%w: %s/ and another part of it are from different disks, or from before and after a `picket node abandon` or `accept-old-disk`; %s",
					ErrLostHistory, directoryPath, mixedDirectoryAdvice)
			}
		}
		t.stores = append(t.stores, store)
	}
	id := cmp.Or(sharedIDs...)
	// A directory of an earlier release must also open on a full disk.
	if err := t.storeMarkers(id, id); err != nil && (id != 0 || !durable.IsDiskFullError(err)) {
		return 0, err
	}
	return id, nil
}

// StoreRecoveryID durably records that the disk, with each of its stores, has taken part in the recovery attempt id.
func (t *Tracker) StoreRecoveryID(id uint64) error {
	if t.BeginWrite() == nil {
		return errors.New("a process that is not registered cannot take part in a recovery")
	}
	t.storeLock <- struct{}{}
	defer func() { <-t.storeLock }()
	// The first round also undoes a failed call, which may have left its own ID in the position file.
	for _, sharedID := range []uint64{t.GetRecoveryID(), id} {
		if err := t.renameFile(&storedPosition{t.current.Load(), sharedID}); err != nil {
			return err
		}
		if err := t.storeMarkers(sharedID, id); err != nil {
			return err
		}
	}
	return nil
}
