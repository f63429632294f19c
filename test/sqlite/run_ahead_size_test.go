package sqlite_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The hexadecimal text of a bound blob would be the largest allocation, at twice the blob's size.
func TestRunAheadDoesNotExpandLargeParameter(t *testing.T) {
	t.Parallel()
	const blobSize = 4 << 20
	cluster := startCluster(t)
	fillEvents(cluster, "WAL")
	shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"))
	shell.Stdin = strings.NewReader(strings.Join([]string{
		".load " + harness.BuildExtension(t), ".open file:WAL?vfs=picket", fmt.Sprintf(".parameter set :value randomblob(%d)", blobSize), ".stats on",
		"SELECT count(account), length(:value) FROM event WHERE id IN (1000, 2000, 3000, 4000);",
	}, "\n"))
	output := runCommand(t, shell)
	require.Contains(t, output, fmt.Sprint("4|", blobSize))
	match := regexp.MustCompile(`Largest Allocation: +(\d+)`).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	allocationSize, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.InDelta(t, blobSize, allocationSize, blobSize/2)
}
