package sqlite_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
)

func TestDriverWritesMetrics(t *testing.T) {
	t.Parallel()
	openConnection(t, startCluster(t), "orders").executeStatements(createItems)
	var text strings.Builder
	require.NoError(t, picket.WriteMetrics(&text))
	require.Regexp(t, `(?m)^picket_client_commits_total [1-9]`, text.String())
	require.Regexp(t, `(?m)^picket_client_commit_duration_seconds_count [1-9]`, text.String())
}
