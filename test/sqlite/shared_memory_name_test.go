package sqlite_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The in-memory database inherits the VFS of its connection, so SQLite's lookup of a shared cache finds it by name.
func TestAttachWithNameOfSharedMemoryDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	name := fmt.Sprintf("shared-%p", t)
	first, second := openConnection(t, cluster, "first"), openLocalMain(t)
	first.executeStatements("ATTACH 'file:"+name+"?mode=memory&cache=shared' AS other", createOtherItems)
	second.executeStatements(fmt.Sprintf("ATTACH 'file:%s?vfs=picket&cache=shared&config=%s' AS other", name, cluster.ClientConfigPath))
	var violation error
	if second.executeStatements("SELECT count(*) FROM other.sqlite_schema") != "0" {
		violation = errors.New("a Picket URI has attached an in-memory database")
	}
	knownbug.ExpectFailure(t, "ATTACH with cache=shared and the name of a shared in-memory database", violation)
}
