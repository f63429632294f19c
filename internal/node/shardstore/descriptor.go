package shardstore

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// maxOpenFileCount is twice the number of shards of a node of 25 TB.
const maxOpenFileCount = 16384

// descriptorCache limits the shards whose files stay open for point reads, and closes the oldest first.
// A file can be closed during a read, which is then repeated on a file of its own.
type descriptorCache struct {
	mutex sync.Mutex
	// shards is a ring of the shards that last opened a pointReadFile.
	shards    []*shard
	nextIndex int
}

// getDefaultOpenFileCount leaves most of the process's descriptors to connections and logs.
func getDefaultOpenFileCount() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // A failure leaves the limit at 0.
	return int(min(max(limit.Cur/4/(1+levelCount), 1), maxOpenFileCount))
}

// getPointReadFile returns the shard's open file, or nil. The caller holds the shard's mutex, and trusts the file's table only after verifyPointReadFile.
func (s *Store) getPointReadFile(shard *shard, mode readMode) *shardFile {
	cached := shard.pointReadFile.Load()
	if cached == nil && mode == readPoint {
		cached = s.openPointReadFile(shard)
	}
	if cached == nil {
		return nil
	}
	file := *cached
	file.isCachedOnly = mode == readCachedOnly
	return &file
}

// verifyPointReadFile returns errNotReadable unless the file that has the window is still the one that the shard's header describes.
func (w *window) verifyPointReadFile() error {
	file, generation := w.file, w.shard.header.FileGeneration
	if w.frozen != nil {
		shared, _ := w.file.frozen.getFile(w.frozen, true)
		if shared == nil {
			return errNotReadable
		}
		file, generation = new(*shared), w.frozen.generation
	}
	// The first check detects a deletion or a rename over the file, the second a copy into it.
	if file == nil || file.IsLinked() && file.verifyHeader(generation) == nil {
		return nil
	}
	if !w.file.isCachedOnly {
		w.shard.closePointReadFile()
	}
	return errNotReadable
}

func (s *Store) openPointReadFile(shard *shard) *shardFile {
	file, err := s.openFile(shard, &shard.header, disk.OpenRandom)
	if err != nil {
		return nil
	}
	shard.pointReadFile.Swap(file).closeFile()
	c := &s.descriptors
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if shard.isInDescriptorCache {
		return file
	}
	if evicted := c.shards[c.nextIndex]; evicted != nil {
		evicted.isInDescriptorCache = false
		evicted.closePointReadFile()
	}
	c.shards[c.nextIndex], shard.isInDescriptorCache = shard, true
	c.nextIndex = (c.nextIndex + 1) % len(c.shards)
	return file
}

func (h *shard) closePointReadFile() { h.pointReadFile.Swap(nil).closeFile() }

func (c *descriptorCache) closeFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.shards {
		if shard != nil {
			shard.closePointReadFile()
		}
	}
}
