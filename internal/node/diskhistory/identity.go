package diskhistory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	diskFormatVersion = 1
	identityPath      = "identity.json"
	identityPrefix    = "identity-"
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

// getMarkerName returns the name of an empty directory that repeats i. No damage to a file's content changes it.
func (i identity) getMarkerName() string {
	return fmt.Sprintf("%s%s-%d", identityPrefix, i.ClusterID, i.NodeID)
}

// claimDisk refuses a disk that may hold the data of anything but expected, and records expected on it.
func claimDisk(fileSystem disk.FileSystem, expected identity, logger *slog.Logger) error {
	names, err := fileSystem.ListDirectory(".")
	if err != nil {
		return err
	}
	markerName := expected.getMarkerName()
	actual, err := readIdentity(fileSystem)
	if err != nil && !slices.Contains(names, markerName) {
		return err
	}
	if actual != nil && *actual != expected {
		return fmt.Errorf("the data directory's %s says %+v, expected %+v", identityPath, *actual, expected)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, identityPrefix) && name != markerName }); index >= 0 {
		return fmt.Errorf("the data directory belongs to another node or cluster: it has the entry %s, expected %s", names[index], markerName)
	}
	switch dataIndex := slices.IndexFunc(names, isNodeData); {
	case actual != nil:
		// A directory of an earlier release has no marker, and must also open on a full disk.
		if err := fileSystem.CreateDirectory(markerName); err != nil && !durable.IsDiskFullError(err) {
			return err
		}
		// A process that was killed may have left the file, or the directory of a store, with an entry that is not durable.
		return fileSystem.SyncDirectory(".")
	case dataIndex < 0:
		logger.Info("starting with an empty data directory")
	case slices.Contains(names, markerName):
		logger.Error("file is missing, corrupt or unreadable, and is written again", "path", identityPath, "error", err)
	default:
		return fmt.Errorf("the data directory has %q but no valid %s, so its data may be another cluster's: start the node on an empty directory",
			names[dataIndex], identityPath)
	}
	if err := writeIdentity(fileSystem, expected); err != nil {
		return err
	}
	return fileSystem.CreateDirectory(markerName)
}

// readIdentity returns nil if the file is missing or damaged.
func readIdentity(fileSystem disk.FileSystem) (*identity, error) {
	content, err := disk.ReadFile(fileSystem, identityPath, maxIdentitySize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var stored identityFile
	if json.Unmarshal(content, &stored) == nil && stored.Checksum == stored.computeChecksum() {
		return &stored.identity, nil
	}
	return nil, nil
}

func writeIdentity(fileSystem disk.FileSystem, value identity) error {
	content, err := json.Marshal(identityFile{value, value.computeChecksum()})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, identityPath, append(content, '\n'))
}
