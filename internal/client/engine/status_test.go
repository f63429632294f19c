package engine

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

func TestStatusWithLongCheckpointErrorIsValidJSON(t *testing.T) {
	const cause = "write shard 0 of \"orders\": connection refused\n"
	for _, causeCount := range []int{1, 1000} {
		text, err := encodeStatus(databaseStatus{Status: volume.Status{CheckpointError: strings.Repeat(cause, causeCount)}})
		require.NoError(t, err)
		var decoded volume.Status
		require.NoError(t, json.Unmarshal([]byte(text[:min(len(text), maxPragmaResultSize)]), &decoded))
		require.Contains(t, decoded.CheckpointError, cause)
	}
}
