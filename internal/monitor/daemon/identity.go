package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// claimDirectory refuses the data directory of another cluster, whose map the nodes would follow.
func claimDirectory(settings *config.Monitor) error {
	expected, err := settings.LoadClusterID()
	if err != nil {
		return err
	}
	path := filepath.Join(settings.DataDirectory, "cluster_id")
	actual, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Only release 0.1.0 has written a map without that file.
		if isLater, err := etcdstore.IsWrittenAfterFirstRelease(settings.DataDirectory); err != nil {
			return err
		} else if isLater {
			return fmt.Errorf("%s is missing, so the directory may belong to another cluster: empty it, and the monitor joins again. "+
				"If it is certain to belong to this cluster, write %q to that file without a line end", path, expected)
		}
		if err := durable.CreateDirectory(settings.DataDirectory, 0o700); err != nil {
			return err
		}
		return durable.WriteFile(path, []byte(expected), 0o644)
	}
	if err == nil && string(actual) != expected {
		return fmt.Errorf("%s says %q, expected %q: the directory belongs to another cluster, so choose an empty one", path, actual, expected)
	}
	return err
}
