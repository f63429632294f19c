package sqlite_test

import (
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestSavedSnapshotIsDeclinedAndChecksumReadNeedsNoLease(t *testing.T) {
	t.Parallel()
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/wal_methods.c"))
	runCommand(t, startCluster(t).NewCommand(programPath, harness.BuildExtension(t)))
}
