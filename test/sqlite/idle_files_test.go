package sqlite_test

import (
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestCommitDoesNotAccessIdleFiles(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/idle_files.c"))
	for _, name := range []string{"idle", "active", "attached"} {
		creator := openConnection(t, cluster, name)
		creator.executeStatements(createItems)
		creator.close()
	}
	runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t)))
	expectStored(cluster, "active", countItems, "2")
}
