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
	knownbug.ExpectFailure(t, "a drain fails short transactions that overlap in one thread", runOverlappingTransactions(t))
}

func TestKnownBugDrainEndsTheNewTransactionOfAnotherThread(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a transaction that begins during a drain joins the old agent", runOverlappingTransactions(t, "thread"))
}

// runOverlappingTransactions returns the failure of a transaction, or nil.
func runOverlappingTransactions(t *testing.T, arguments ...string) error {
	t.Helper()
	host := harness.StartCluster(t).NewHost()
	arguments = append([]string{harness.GetRootDirectory() + "/test/sharing/testdata/overlapping_transactions.py", harness.BuildExtension(t)}, arguments...)
	output := harness.MustRunCommand(t, host.NewCommand(harness.RequirePython(t), arguments...))
	if !strings.Contains(output, "transaction failed") {
		return nil
	}
	require.Contains(t, output, "disk I/O error")
	return errors.New(output)
}
