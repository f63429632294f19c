//go:build !libsqlite3 || sqlite_serialize

package sqlite_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
)

func (c *connection) serializeSchema(schema string) (content []byte, err error) {
	err = c.Raw(func(raw any) (err error) {
		content, err = raw.(*picket.Conn).Serialize(schema)
		return err
	})
	return content, err
}

func TestSerializeFailsDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	writer := openConnection(t, cluster, "orders")
	writer.executeStatements(createItems, insertItems("item", 100, 1000))
	writer.close()

	reader := openConnection(t, cluster, "orders")
	reader.executeStatements(`ATTACH ':memory:' AS "a""b"`, `CREATE TABLE "a""b".item AS SELECT * FROM main.item`)
	for _, schema := range []string{"", `a"b`} {
		content, err := reader.serializeSchema(schema)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "copy.db")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		takeConnection(t, openLocalPool(t, path)).expectOutput("SELECT count(*), integrity_check FROM item, pragma_integrity_check", "100|ok")
	}

	// The transaction keeps the first page, so that only the reads of the others fail.
	reader.executeStatements("BEGIN", "SELECT count(*) FROM sqlite_schema", "PRAGMA shrink_memory", "PRAGMA picket_drop_cache")
	for _, node := range cluster.ListNodes() {
		node.Kill()
	}
	content, err := reader.serializeSchema("main")
	require.Equal(t, sqlite3.ErrIoErr, getCode(err), "Serialize returned %d bytes and error %v", len(content), err)
	require.ErrorContains(t, err, `database "orders"`)
	require.Nil(t, content)
}

func TestDriverSerializesAfterAChangeOfPageSize(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createItems, insertItems("item", 100, 1000))
	reader := openConnection(t, cluster, "orders?mode=ro")
	owner.executeStatements("PRAGMA page_size=16384", "VACUUM")
	content, err := reader.serializeSchema("")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "copy.db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Equal(t, "100|ok", checkImageFile(t, path))
}

func TestExclusiveModeAfterReplacedMainHidesNoCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner, c := openConnection(t, cluster, "orders"), openConnection(t, cluster, "first")
	owner.executeStatements("CREATE TABLE entry(value)")
	image := exportDatabase(t, cluster, "orders")
	c.executeStatements("ATTACH 'file:orders?vfs=picket&mode=ro&config="+cluster.ClientConfigPath+"' AS other", "BEGIN", "SELECT * FROM other.entry")
	require.NoError(t, c.Raw(func(driverConnection any) error {
		return driverConnection.(*picket.Conn).Deserialize(image, "main")
	}))
	c.executeStatements(setExclusiveLockingMode, "COMMIT")
	owner.executeStatements("INSERT INTO entry VALUES (1)")
	c.expectOutput("SELECT count(*) FROM other.entry", "1")
}
