package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	evictionInterval = 250 * time.Millisecond
	// evictionGoal is the part of the limit that an eviction leaves, so that the reads of one interval fit.
	evictionGoal = 0.9
)

// nodeMemory limits the memory of the nodes on this machine. A field of 0 sets no limit.
type nodeMemory struct {
	writeBufferMiB, pageCachePercent float64
}

func addNodeMemoryFlags(flags *pflag.FlagSet) *nodeMemory {
	m := &nodeMemory{}
	flags.Float64Var(&m.writeBufferMiB, "write-buffer-mib", 0, "write_buffer_mib of each node (default Picket's)")
	flags.Float64Var(&m.pageCachePercent, "page-cache-percent", 0, "keep at most this `percentage` of each node's shard files in its read cache and the page cache together (default all)")
	return m
}

// runWithLimits calls action while the limits apply to the running cluster c of build b.
func (m *nodeMemory) runWithLimits(ctx context.Context, b *build, c *cluster, action func() error) error {
	indexes, err := c.directory.ListServers(transport.RoleNode)
	if err == nil && m.writeBufferMiB != 0 {
		err = m.restartWithWriteBuffer(ctx, b, c, indexes)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var evictions errgroup.Group
	for _, index := range indexes {
		if m.pageCachePercent > 0 {
			evictions.Go(func() error { return m.limitPageCache(ctx, c.getNodePath(index, ".json")) })
		}
	}
	err = action()
	cancel()
	return errors.Join(err, evictions.Wait())
}

// setWriteBuffer takes effect at the node's next start.
func (m *nodeMemory) setWriteBuffer(configPath string) error {
	if m.writeBufferMiB == 0 {
		return nil
	}
	return setConfigField(configPath, "write_buffer_mib", m.writeBufferMiB)
}

func (m *nodeMemory) restartWithWriteBuffer(ctx context.Context, b *build, c *cluster, indexes []int) error {
	if err := b.runClusterCommand(ctx, c, "down"); err != nil {
		return err
	}
	for _, index := range indexes {
		if err := m.setWriteBuffer(c.getNodePath(index, ".json")); err != nil {
			return err
		}
	}
	return b.runClusterCommand(ctx, c, "up", "--detach")
}

// limitPageCache sizes a node's read cache, and evicts its shard files in turn, until ctx ends. Unlike a cgroup,
// it needs no privileges and does not count the heap. It also evicts hot pages, which the kernel would keep.
func (m *nodeMemory) limitPageCache(ctx context.Context, configPath string) error {
	node, err := config.Load[config.Node](configPath)
	if err != nil {
		return err
	}
	readCache := readCacheLimiter{configPath: configPath, metricsAddress: node.MetricsAddress}
	getMaxSize := func(fileSize float64) (float64, error) {
		maxSize := fileSize * m.pageCachePercent / 100
		readCacheSize, err := readCache.applyLimit(ctx, maxSize)
		return evictionGoal*maxSize - readCacheSize, err
	}
	for lastEvicted := ""; err == nil && clock.Sleep(ctx, evictionInterval) == nil; {
		lastEvicted, err = evictFiles(filepath.Join(node.DataDirectory, "shards", "files"), lastEvicted, getMaxSize)
	}
	return err
}

// evictFiles evicts the files that follow lastEvicted, until the page cache has at most the bytes that
// getMaxSize returns for the size of the directory. It returns the last one.
func evictFiles(directory, lastEvicted string, getMaxSize func(fileSize float64) (float64, error)) (string, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	nextIndex, _ := slices.BinarySearch(paths, lastEvicted+"\x00")
	paths = slices.Concat(paths[nextIndex:], paths[:nextIndex])
	cachedSizes := make([]float64, len(paths))
	var cachedSize, fileSize, maxSize float64
	for index := 0; index < len(paths) && err == nil; index++ {
		err = useDescriptor(paths[index], func(descriptor int) error {
			var status unix.Stat_t
			var cache unix.Cachestat_t
			err := errors.Join(unix.Fstat(descriptor, &status), unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &cache, 0))
			cachedSizes[index] = float64(cache.Cache) * float64(os.Getpagesize())
			cachedSize, fileSize = cachedSize+cachedSizes[index], fileSize+float64(status.Size)
			return err
		})
	}
	if err == nil {
		maxSize, err = getMaxSize(fileSize)
	}
	for index := 0; index < len(paths) && err == nil && cachedSize > maxSize; index++ {
		lastEvicted, cachedSize = paths[index], cachedSize-cachedSizes[index]
		// Every read uses the header in the first page.
		err = useDescriptor(lastEvicted, func(descriptor int) error {
			return unix.Fadvise(descriptor, int64(os.Getpagesize()), 0, unix.FADV_DONTNEED)
		})
	}
	if err != nil {
		return "", fmt.Errorf("limit the page cache of %s, which needs Linux 6.5: %w", directory, err)
	}
	return lastEvicted, nil
}

// useDescriptor calls use with the open file at path, unless that has been removed.
func useDescriptor(path string, use func(descriptor int) error) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(use(descriptor), unix.Close(descriptor))
}
