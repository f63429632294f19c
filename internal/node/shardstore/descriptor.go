package shardstore

import (
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxOpenFileCount is twice the number of shards of a node of 25 TB.
	maxOpenFileCount = 16384
	// descriptorsPerShard is the size of a pointFiles without frozen files.
	descriptorsPerShard = 2 + levelCount
)

// descriptorCache limits the shards whose files stay open for point reads, and closes the oldest first.
type descriptorCache struct {
	mutex sync.Mutex
	// shards is a ring of the shards that last opened their pointFiles.
	shards    []*shard
	nextIndex int
}

// getDefaultOpenFileCount leaves most of the process's descriptors to connections and logs.
func getDefaultOpenFileCount() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // A failure leaves the limit at 0.
	return int(min(max(limit.Cur/4/descriptorsPerShard, 1), maxOpenFileCount))
}

// addShard follows each assignment to shard.pointFiles that may have replaced nil.
func (c *descriptorCache) addShard(shard *shard) {
	var evictedFiles *pointFiles
	c.mutex.Lock()
	if !shard.isInDescriptorCache {
		if evicted := c.shards[c.nextIndex]; evicted != nil {
			evicted.isInDescriptorCache, evictedFiles = false, evicted.pointFiles.Swap(nil)
		}
		c.shards[c.nextIndex], shard.isInDescriptorCache = shard, true
		c.nextIndex = (c.nextIndex + 1) % len(c.shards)
	}
	c.mutex.Unlock()
	evictedFiles.releaseFiles()
}

func (c *descriptorCache) closeFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.shards {
		if shard != nil {
			shard.pointFiles.Swap(nil).releaseFiles()
		}
	}
}
