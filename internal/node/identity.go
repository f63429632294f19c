package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/pumice-fleetworks/picket/internal/disk"
	"github.com/pumice-fleetworks/picket/internal/placement"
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

// claimDisk records expected on a new disk, and refuses a disk that records anything else.
func claimDisk(fileSystem disk.FileSystem, expected identity) error {
	file, err := fileSystem.OpenFile(identityPath, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return writeIdentity(fileSystem, expected)
	}
	if err != nil {
		return err
	}
	var actual identity
	if err := errors.Join(json.NewDecoder(io.NewSectionReader(file, 0, maxIdentitySize)).Decode(&actual), file.Close()); err != nil {
		return fmt.Errorf("read %s (delete it if the data directory is this node's): %w", identityPath, err)
	}
	if actual != expected {
		return fmt.Errorf("the data directory's %s says %+v, expected %+v", identityPath, actual, expected)
	}
	return nil
}

func writeIdentity(fileSystem disk.FileSystem, value identity) error {
	const temporaryPath = identityPath + ".tmp"
	file, err := fileSystem.OpenFile(temporaryPath, disk.OpenCreate)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(0), json.NewEncoder(io.NewOffsetWriter(file, 0)).Encode(value), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fileSystem.RenameFile(temporaryPath, identityPath); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(".")
}
