package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The in-memory database inherits the VFS of its connection, so a lookup of a shared cache by the bare name would find it.
func TestAttachWithNameOfSharedMemoryDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	name := fmt.Sprintf("shared-%p", t)
	first, second := openConnection(t, cluster, "first"), openLocalMain(t)
	first.executeStatements("ATTACH 'file:"+name+"?mode=memory&cache=shared' AS other", createOtherItems)
	second.executeStatements(fmt.Sprintf("ATTACH 'file:%s?vfs=picket&cache=shared&config=%s' AS other", name, cluster.ClientConfigPath))
	second.expectOutput("SELECT count(*) FROM other.sqlite_schema", "0")
	second.executeStatements(createOtherItems, insertItems("entry", 1, 1))
	openConnection(t, cluster, name+"?mode=ro").expectOutput("SELECT count(*) FROM entry", "1")
}

func TestAttachThroughWrapperWithNameOfSharedMemoryDatabase(t *testing.T) {
	t.Parallel()
	runCommand(t, startCluster(t).NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/wrapper.c")), harness.BuildExtension(t), "attach"))
}
