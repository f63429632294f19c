package engine

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

func createDiskCache(clientConfig *config.Client, client *quorum.Client) (*diskcache.Cache, error) {
	path, isPersistent := clientConfig.CacheDirectory, clientConfig.HasPersistentCache
	if isPersistent {
		// Two clusters can have databases of one name.
		clusterID, err := clientConfig.LoadClusterID()
		if err != nil {
			return nil, err
		}
		path = filepath.Join(path, "cluster-"+clusterID)
	}
	cache, err := diskcache.New(diskcache.Options{
		Size: int64(clientConfig.CacheSizeMiB) << 20, IsPersistent: isPersistent, Logger: GetLogger().With("cache_directory", clientConfig.CacheDirectory),
		OpenDirectory: func() (diskcache.Directory, error) { return disk.OpenCacheDirectory(path, isPersistent) },
		IsObsolete: func(ctx context.Context, name string, position diskcache.Position) bool {
			return volume.IsPositionObsolete(ctx, client, name, position)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("create a disk cache of %d MiB in cache_directory %q: %w", clientConfig.CacheSizeMiB, clientConfig.CacheDirectory, err)
	}
	return cache, nil
}

// warmDiskCache returns the number of the database's bytes in the disk cache.
func (f *file) warmDiskCache() (string, error) {
	size, err := f.database.volume.WarmDiskCache(f.getContext())
	return fmt.Sprint(size), err
}
