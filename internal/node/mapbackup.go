package node

import (
	"cmp"
	"errors"
	"io/fs"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The file at mapBackupPath holds a recent map, as placement.Map.EncodeUpdate
// writes it. The node never acts on that map. It reports its version, so that
// monitors that have lost their disks notice, and serves it, so that an operator
// can restore them.
const mapBackupPath = "map"

// readMapBackup returns nil if there is no backup.
func readMapBackup(fileSystem disk.FileSystem) (*placement.Map, error) {
	content, err := readFile(fileSystem, mapBackupPath, wire.MaxMessageSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return (*placement.Map)(nil).ApplyEncodedUpdate(content)
}

// getNewestMap returns the current map, or else the backup, or nil.
func (n *Node) getNewestMap() *placement.Map { return cmp.Or(n.clusterMap.Load(), n.mapBackup) }

func (n *Node) runMapBackups() {
	for {
		select {
		case <-n.mapBackupRequest:
		case <-n.ctx.Done():
			return
		}
		if clock.Sleep(n.ctx, time.Duration(n.bootID/2%uint64(len(n.clusterMap.Load().Nodes)))*servertiming.MapBackupSpacing) != nil {
			return
		}
		clusterMap := n.clusterMap.Load()
		if err := replaceFile(n.options.FileSystem, mapBackupPath, clusterMap.EncodeUpdate(0)); err != nil {
			n.options.Logger.Warn("cannot write the backup of the cluster map", "error", err)
		}
		if clock.Sleep(n.ctx, servertiming.MapBackupInterval) != nil {
			return
		}
	}
}
