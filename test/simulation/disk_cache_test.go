package simulation

import (
	"context"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// cacheDisks are those of the app servers. Each client runs on a random one, so it finds the files of dead and of running clients.
type cacheDisks struct {
	mutex sync.Mutex
	disks [2]*diskcachetest.Disk
	// image is an earlier copy of either disk.
	image *memdisk.FileSystem
}

func (c *cluster) startDiskCache(ctx context.Context, quorumClient *quorum.Client, random generator) *diskcache.Cache {
	d := &c.cacheDisks
	d.mutex.Lock()
	index := random.IntN(len(d.disks))
	if d.disks[index] == nil {
		d.disks[index] = diskcachetest.NewDisk(random.Uint64(), diskcachetest.DrawFaults(random.Uint64(), drawElement(random, 0, 0.01, 0.1)))
	}
	selected := d.disks[index]
	switch choice := random.IntN(8); {
	case choice == 0:
		selected.ReplaceFiles(selected.GetFiles().Clone().Crash())
	case choice == 1 && d.image != nil:
		selected.ReplaceFiles(d.image.Clone())
	case choice == 2:
		d.image = selected.GetFiles().Clone()
	}
	d.mutex.Unlock()
	return selected.NewCache(ctx, diskcache.Options{
		Size: diskcache.MinSize << random.IntN(7), IsPersistent: random.IntN(4) > 0,
		IsObsolete: func(ctx context.Context, name string, position diskcache.Position) bool {
			return volume.IsPositionObsolete(ctx, quorumClient, name, position)
		},
	})
}
