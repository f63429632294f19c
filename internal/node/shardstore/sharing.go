package shardstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"slices"
	"sync"
)

// fileReferences counts the users of the files that shards share. It is rebuilt from the headers by each Open.
type fileReferences struct {
	// mutex guards the maps. It is not held during I/O.
	mutex       sync.Mutex
	frozenFiles map[string]*frozenFileUsers
	// extraRunUserCounts has the number of users beyond the first for each run file that has any.
	extraRunUserCounts map[string]int
}

type frozenFileUsers struct {
	references []*frozenFile
	// intactWindows has the windows that their latest scrub has found intact.
	intactWindows big.Int
	// cleanerCount keeps the name from being reused while freeWindows works on the file.
	cleanerCount int
}

func newFileReferences() *fileReferences {
	return &fileReferences{frozenFiles: make(map[string]*frozenFileUsers), extraRunUserCounts: make(map[string]int)}
}

func (r *fileReferences) isFrozen(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.frozenFiles[name] != nil
}

// isAnyWindowUsed reports whether an image refers to one of windows in the frozen file called name.
func (r *fileReferences) isAnyWindowUsed(name string, windows *big.Int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := r.frozenFiles[name]
	return users != nil && slices.ContainsFunc(users.references, func(file *frozenFile) bool { return new(big.Int).And(file.windows, windows).Sign() != 0 })
}

// retainImage protects the windows of retained, which may be nil. Something else must protect them during the call.
func (r *fileReferences) retainImage(retained *image) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range retained.listFiles() {
		if r.frozenFiles[file.name] == nil {
			r.frozenFiles[file.name] = &frozenFileUsers{}
		}
		r.frozenFiles[file.name].references = append(r.frozenFiles[file.name].references, file)
	}
}

func (r *fileReferences) retainRunFile(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.extraRunUserCounts[name]++
}

func (r *fileReferences) releaseRunFile(name string) (isUnused bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := r.extraRunUserCounts[name]
	if count > 1 {
		r.extraRunUserCounts[name]--
	} else {
		delete(r.extraRunUserCounts, name)
	}
	return count == 0
}

// startCleaning drops one use of reference if dropsReference, and returns the windows of its file that are still in use.
// A window without a user never gains one. The caller then calls finishCleaning.
func (r *fileReferences) startCleaning(reference *frozenFile, dropsReference bool) (used *big.Int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := r.frozenFiles[reference.name]
	if index := slices.Index(users.references, reference); dropsReference {
		users.references = slices.Delete(users.references, index, index+1)
	}
	users.cleanerCount++
	used = new(big.Int)
	for _, other := range users.references {
		used.Or(used, other.windows)
	}
	return used
}

func (r *fileReferences) finishCleaning(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := r.frozenFiles[name]
	if users.cleanerCount--; users.cleanerCount == 0 && len(users.references) == 0 {
		delete(r.frozenFiles, name)
	}
}

// releaseImage undoes retainImage and writeImage, and frees the windows that no image uses any more, except
// in the file called keptName. Whatever a failure or a crash leaves, the next Open and InspectFile free.
func (s *Store) releaseImage(key Key, released *image, keptName string) {
	if released == nil {
		return
	}
	var errs []error
	if released.id != 0 {
		errs = append(errs, s.removeFile(getImageName(key, released.id)))
	}
	for _, file := range released.files {
		switch used := s.references.startCleaning(file, true); {
		case file.name == keptName:
		case used.Sign() == 0:
			errs = append(errs, s.removeFile(file.name))
		default:
			errs = append(errs, s.freeWindows(file.name, used.AndNot(file.windows, used)))
		}
		s.references.finishCleaning(file.name)
	}
	s.reportUnfreedSpace(key, errors.Join(errs...))
}

// freeUnusedWindows frees what no image uses of the shard's frozen files. The caller holds mutex or writeLock.
func (s *Store) freeUnusedWindows(shard *shard) {
	for _, file := range shard.header.Image.listFiles() {
		used := s.references.startCleaning(file, false)
		s.reportUnfreedSpace(shard.key, s.freeWindows(file.name, used.AndNot(getWindowsBelow(file.extent), used)))
		s.references.finishCleaning(file.name)
	}
}

func (s *Store) reportUnfreedSpace(key Key, err error) {
	if err != nil {
		s.options.Logger.Warn("cannot free the unused space of a shared file", "database", key.Name, "shard", key.Shard, "error", err)
	}
}

func (s *Store) freeWindows(name string, windows *big.Int) error {
	if windows.Sign() == 0 {
		return nil
	}
	s.noteFileWrite()
	file, err := s.fileSystem.OpenFile(s.getPath(name), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Its last user has removed it meanwhile.
	} else if err != nil {
		return err
	}
	for first, end := 0, 0; first < windows.BitLen() && err == nil; first = end + 1 {
		for end = first; windows.Bit(end) != 0; {
			end++
		}
		if offset := getTableOffset(slot(first) * windowSize); end > first {
			err = file.PunchHole(offset, getTableOffset(slot(end)*windowSize)-offset)
		}
	}
	return errors.Join(err, file.Close())
}

// removeOwnFile removes the shard file that state names, unless that name now belongs to a frozen file.
func (s *Store) removeOwnFile(key Key, state *header) error {
	if name := state.getOwnFileName(key); !s.references.isFrozen(name) {
		return s.removeFile(name)
	}
	return nil
}

// recoverReferences loads the images and counts the users of all shared files. It returns the cause for each shard that must be reset.
func (s *Store) recoverReferences(shards []*shard) (causes map[*shard]error, err error) {
	causes, isRunFileUsed := make(map[*shard]error), make(map[string]bool)
	for _, shard := range shards {
		for _, name := range shard.header.RunFiles.listFileNames(shard.key, manifest{}) {
			if isRunFileUsed[name] {
				s.references.retainRunFile(name)
			}
			isRunFileUsed[name] = true
		}
		if shard.header.Image == nil {
			continue
		}
		if err := s.loadImage(shard.key, shard.header.Image); errors.Is(err, errInvalidFile) {
			causes[shard] = err
		} else if err != nil {
			return nil, fmt.Errorf("read the image of %v: %w", shard.key, err)
		}
		s.references.retainImage(shard.header.Image)
	}
	for _, shard := range shards {
		if name := shard.header.getOwnFileName(shard.key); shard.header.FileExtent > 0 && s.references.isFrozen(name) {
			causes[shard] = fmt.Errorf("%w: the log has lost the entry that froze %s", errInvalidFile, name)
		}
	}
	return causes, nil
}

// listFileNames returns the names of all files that the header refers to.
func (h *header) listFileNames(key Key) []string {
	names := append(h.RunFiles.listFileNames(key, manifest{}), h.getOwnFileName(key))
	if h.Image != nil {
		names = append(names, getImageName(key, h.Image.id))
	}
	for _, file := range h.Image.listFiles() {
		names = append(names, file.name)
	}
	return names
}
