package sharing_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugDrainFailsOverlappingTransactionsOfOneThread(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	scriptPath := harness.GetRootDirectory() + "/test/sharing/testdata/overlapping_transactions.py"
	output := harness.MustRunCommand(t, host.NewCommand(harness.RequirePython(t), scriptPath, harness.BuildExtension(t)))
	var violation error
	if strings.Contains(output, "transaction failed") {
		require.Contains(t, output, "disk I/O error")
		violation = errors.New(output)
	}
	knownbug.ExpectFailure(t, "a drain fails short transactions that overlap in one thread", violation)
}
