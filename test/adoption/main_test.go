package adoption

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func startCluster(t *testing.T) *harness.Cluster {
	t.Helper()
	return harness.StartCluster(t, "--nodes", "3", "--monitors", "1", "--groups", "8")
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %.300s, expected %.300s", description, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

// runSQLite executes statements on a local file with the sqlite3 shell.
func runSQLite(t *testing.T, path string, statements ...string) string {
	t.Helper()
	return harness.MustRunCommand(t, harness.NewCommand(t, harness.RequireTool(t, "sqlite3"), append([]string{"-bail", path}, statements...)...))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}

// queryPicket returns the output of a `picket db` subcommand with --json.
func queryPicket[T any](t *testing.T, cluster *harness.Cluster, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(cluster.MustRunPicket(append([]string{"db", "--json"}, arguments...)...), &result))
	return result
}

func expectPicketError(t *testing.T, cluster *harness.Cluster, expected string, arguments ...string) {
	t.Helper()
	_, err := cluster.RunPicket(arguments...)
	expectError(t, err, expected)
}

// insertRows returns a statement that inserts the rows first to last, whose text getRowText gives.
func insertRows(first, last int) string {
	return fmt.Sprintf(`WITH RECURSIVE series(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM series WHERE id < %d)
		INSERT INTO item SELECT id, printf('%%0200d', id * 7919) FROM series`, first, last)
}

func getRowText(id int) string { return fmt.Sprintf("%0200d", id*7919) }

const (
	createTable = "CREATE TABLE item(id INTEGER PRIMARY KEY, text TEXT)"
	selectRows  = "SELECT * FROM item ORDER BY id"
)

// formatRows returns the output of selectRows for the rows 1 to rowCount.
func formatRows(rowCount int) string {
	rows := make([]string, rowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("%d|%s", index+1, getRowText(index+1))
	}
	return strings.Join(rows, "\n")
}
