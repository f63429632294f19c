package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The file at mapBackupPath holds a recent map, as placement.Map.EncodeUpdate
// writes it. The node never acts on that map. It serves it, so that an operator can restore the monitors.
const mapBackupPath = "map"

// readMapBackup returns nil if there is no backup. It adds the backup's history to tracker.
func readMapBackup(fileSystem disk.FileSystem, tracker *diskhistory.Tracker) (*placement.Map, error) {
	content, err := disk.ReadFile(fileSystem, mapBackupPath, wire.MaxMessageSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	backup, err := (*placement.Map)(nil).ApplyEncodedUpdate(content)
	if backup == nil {
		return nil, err
	}
	if tracker.AddStoredHistory(&backup.History); !tracker.GetDiskHistory().CoversPosition(backup.GetPosition()) {
		return nil, fmt.Errorf("it is at position %v, and the data directory at %v", backup.GetPosition(), tracker.GetDiskHistory().GetPosition())
	}
	return backup, nil
}

// createMapUpdate answers request from the current map, or else from the backup.
func (n *Node) createMapUpdate(request *wire.GetMap) (*wire.MapUpdate, error) {
	if request.IsStored {
		n.disk.HoldPosition()
	}
	clusterMap, reply := cmp.Or(n.clusterMap.Load(), n.mapBackup), &wire.MapUpdate{}
	if request.IsStored && n.disk.GetState() < diskhistory.Written {
		clusterMap = n.mapBackup
	}
	if clusterMap != nil {
		reply.Update = clusterMap.CreateUpdate(request.Since)
	}
	if request.IsStored {
		reply.Update.History = *n.disk.GetDiskHistory()
	} else if clusterMap == nil {
		return nil, errNoMap
	} else if followed := n.disk.GetHistory(); request.IsFollowed && followed != nil {
		reply.Update.History = *followed
	}
	return reply, nil
}

func (n *Node) runMapBackups() {
	for n.disk.AwaitFirstWrite(n.ctx) {
		select {
		case <-n.mapBackupRequest:
		case <-n.ctx.Done():
			return
		}
		if clock.Sleep(n.ctx, time.Duration(n.bootID/2%uint64(len(n.clusterMap.Load().Nodes)))*servertiming.MapBackupSpacing) != nil {
			return
		}
		clusterMap := n.clusterMap.Load()
		if err := disk.ReplaceFile(n.options.FileSystem, mapBackupPath, clusterMap.EncodeUpdate(0)); err != nil {
			n.options.Logger.Warn("cannot write the backup of the cluster map", "error", err)
		}
		if clock.Sleep(n.ctx, servertiming.MapBackupInterval) != nil {
			return
		}
	}
}
