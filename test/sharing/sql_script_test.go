package sharing_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestSQLCommandKeepsMeaningOfScript(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	client := cluster.StartClient(harness.Driver, "orders")
	client.MustExecute("CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE)",
		"INSERT INTO parent VALUES (1), (2), (3)", "INSERT INTO child SELECT id FROM parent", "PRAGMA user_version = 8")
	client.MustClose()
	runSQL := func(arguments ...string) string {
		return string(cluster.MustRunPicket(append([]string{"sql", "orders"}, arguments...)...))
	}

	t.Run("foreign keys", func(t *testing.T) {
		_, err := cluster.RunPicket("sql", "orders", "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; DELETE FROM parent")
		require.ErrorContains(t, err, "statement 2: not authorized")
		require.Equal(t, "2\n", runSQL("/* Cascade. */ pragma foreign_keys=on; DELETE FROM parent WHERE id = 1; SELECT count(*) FROM child"))
	})
	t.Run("zero-padded user version", func(t *testing.T) {
		require.Empty(t, runSQL("--if-user-version", "010", "SELECT 1"))
		require.Equal(t, "1\n", runSQL("--if-user-version", "008", "SELECT 1"))
	})
	t.Run("invalid UTF-8", func(t *testing.T) {
		require.JSONEq(t, `[{"name": "orders", "status": "succeeded", "results": [{"columns": ["a", "b"], "rows": [[{"hex": "e9", "text": true}, "é"]]}]}]`,
			runSQL("--json", "SELECT CAST(x'e9' AS TEXT) AS a, 'é' AS b"))
	})
	t.Run("semicolons within long statements", func(t *testing.T) {
		semicolons := strings.Repeat(";", 3000)
		require.Equal(t, "3\n3000\n7\n", runSQL("SELECT 1 -- "+semicolons+"\n + 2; SELECT length('"+semicolons+"'); CREATE TRIGGER long AFTER INSERT ON child BEGIN "+
			strings.Repeat("SELECT 1; ", 300)+"END; SELECT 3 /* "+semicolons+" */ + 4"))
	})
}
