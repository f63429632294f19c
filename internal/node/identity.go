package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	diskFormatVersion = 1
	identityPath      = "identity.json"
	maxIdentitySize   = 4096
)

// identity is the content of the file that ties a data directory to one node of one cluster.
type identity struct {
	FormatVersion int              `json:"format_version"`
	ClusterID     string           `json:"cluster_id"`
	NodeID        placement.NodeID `json:"node_id"`
}

// identityFile tells a damaged identity from that of another node.
type identityFile struct {
	identity
	Checksum uint64 `json:"checksum"`
}

func (i identity) computeChecksum() uint64 {
	return xxh3.HashString(fmt.Sprintf("%d %s %d", i.FormatVersion, i.ClusterID, i.NodeID))
}

// claimDisk refuses a disk that records anything but expected. It writes expected if the record is missing or damaged.
func claimDisk(fileSystem disk.FileSystem, expected identity, logger *slog.Logger) error {
	content, err := readFile(fileSystem, identityPath, maxIdentitySize)
	if errors.Is(err, fs.ErrNotExist) {
		logger.Info("starting with an empty data directory")
		return writeIdentity(fileSystem, expected)
	}
	if err != nil {
		return err
	}
	var actual identityFile
	if json.Unmarshal(content, &actual) != nil || actual.Checksum != actual.computeChecksum() {
		logger.Error("file is corrupt and is written again", "path", identityPath)
		return writeIdentity(fileSystem, expected)
	}
	if actual.identity != expected {
		return fmt.Errorf("the data directory's %s says %+v, expected %+v", identityPath, actual.identity, expected)
	}
	// A process that was killed may have left this file, or the directory of a store, with an entry that is not durable.
	return fileSystem.SyncDirectory(".")
}

func writeIdentity(fileSystem disk.FileSystem, value identity) error {
	content, err := json.Marshal(identityFile{value, value.computeChecksum()})
	if err != nil {
		return err
	}
	return replaceFile(fileSystem, identityPath, append(content, '\n'))
}
