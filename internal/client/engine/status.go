package engine

import (
	"encoding/json"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/runahead"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// maxPragmaResultSize is the size in bytes at which the C glue truncates the result of a PRAGMA.
const maxPragmaResultSize = engineabi.PragmaCapacity - 1

type databaseStatus struct {
	volume.Status
	runahead.Counters
}

// encodeStatus shortens status.CheckpointError, which can have a cause for each shard and node, until the JSON fits.
func encodeStatus(status databaseStatus) (string, error) {
	for cause := status.CheckpointError; ; {
		text, err := json.Marshal(status)
		if len(text) <= maxPragmaResultSize || cause == "" {
			return string(text), err
		}
		cause = cause[:len(cause)/2]
		status.CheckpointError = cause + "..."
	}
}
