package engine

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

func createDiskCache(clientConfig *config.Client) (*diskcache.Cache, error) {
	directory, size := clientConfig.CacheDirectory, int64(clientConfig.CacheSizeMiB)<<20
	cache, err := diskcache.New(diskcache.Options{
		Size: size, Logger: GetLogger().With("cache_directory", directory),
		CreateFile: func(notify func()) (disk.File, disk.ReadQueue, error) {
			return disk.CreateUnlinked(directory, size, notify)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("create a disk cache of %d MiB in cache_directory %q: %w", clientConfig.CacheSizeMiB, directory, err)
	}
	return cache, nil
}
