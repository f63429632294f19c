package sharing_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const suspensionText = "the database is suspended"

// runForEachSharing calls run with a function that starts an application on a server of its own. The database is called name.
func runForEachSharing(t *testing.T, cluster *harness.Cluster, run func(t *testing.T, name string, start func(parameters string) *harness.Client)) {
	for _, share := range []string{"process", "host"} {
		for _, clientInterface := range []harness.Interface{harness.Driver, harness.Extension} {
			name := fmt.Sprint(share, "-", clientInterface)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(t, name, func(parameters string) *harness.Client {
					return cluster.NewHost().StartClient(clientInterface, fmt.Sprintf("%s?share=%s&%s", name, share, parameters))
				})
			})
		}
	}
}

func TestEvictionEndsStuckTransaction(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runForEachSharing(t, cluster, func(t *testing.T, name string, start func(string) *harness.Client) {
		stuck, next := start("owner_address=stuck&reacquire=1"), start("lock_timeout=0")
		stuck.MustExecute("CREATE TABLE item(id)", insertItem(1), "BEGIN", insertItem(2))
		require.Equal(t, fmt.Sprintf("Evicted the owner of %q\n", name), string(cluster.MustRunPicket("db", "evict", name)))
		next.MustExecute(insertItem(3))
		expectError(t, stuck, sqlclient.CodeIOError, "", "COMMIT")
		next.MustClose()
		stuck.MustExecute("PRAGMA busy_timeout = 60000")
		stuck.ExpectOutput(selectItems, "1,3")
	})
}

// The lease outlasts the test, so that no reservation expires.
func TestMoveReservesDatabaseForAddress(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--lease", "1m")
	runForEachSharing(t, cluster, func(t *testing.T, name string, start func(string) *harness.Client) {
		first, second := start("owner_address=first:80&reacquire=1"), start("owner_address=second:80&lock_timeout=0")
		first.MustExecute("CREATE TABLE item(id)", insertItem(1), "PRAGMA busy_timeout = 0")
		cluster.MustRunPicket("db", "move", name, "--to", "second:80")
		expectError(t, first, sqlclient.CodeBusy, "", selectItems)
		expectError(t, start("takeover=1&lock_timeout=100ms"), sqlclient.CodeBusy, "second:80", selectItems)
		second.MustExecute(insertItem(2), "BEGIN", insertItem(3))
		cluster.MustRunPicket("db", "move", name, "--to", "second:80")
		second.MustExecute("COMMIT")

		cluster.MustRunPicket("db", "move", name, "--to", "first:80")
		expectError(t, second, sqlclient.CodeIOError, "", selectItems)
		first.ExpectOutput(selectItems, "1,2,3")
	})
}

func TestSuspensionRefusesApplications(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runForEachSharing(t, cluster, func(t *testing.T, name string, start func(string) *harness.Client) {
		owner, reader := start("reacquire=1"), start("mode=ro")
		owner.MustExecute("CREATE TABLE item(id)", insertItem(1))
		reader.ExpectOutput(selectItems, "1")
		cluster.MustRunPicket("snapshot", "create", name, "first")
		owner.MustExecute(insertItem(2))
		cluster.MustRunPicket("db", "suspend", name)
		for _, client := range []*harness.Client{owner, reader} {
			expectError(t, client, sqlclient.CodeIOError, "", selectItems)
			require.Contains(t, client.MustExecute("PRAGMA picket_last_error"), suspensionText)
		}

		exportPath := filepath.Join(t.TempDir(), "export.db")
		cluster.MustRunPicket("db", "export", name, exportPath)
		cluster.MustRunPicket("db", "clone", name, name+"-clone")
		cluster.StartClient(harness.Driver, name+"-clone").ExpectOutput(selectItems, "1,2")
		cluster.MustRunPicket("snapshot", "restore", name, "first")
		cluster.MustRunPicket("db", "import", exportPath, name, "--overwrite")
		require.Contains(t, string(cluster.MustRunPicket("db", "list", name)), "suspended")
		require.Contains(t, string(cluster.MustRunPicket("db", "info", name, "--json")), `"suspended": true`)
		for _, parameters := range []string{"mode=rwc", "mode=ro", "takeover=1"} {
			expectError(t, start(parameters), sqlclient.CodeCantOpen, suspensionText, selectItems)
		}

		cluster.MustRunPicket("db", "resume", name)
		owner.MustExecute(insertItem(3))
		reader.ExpectOutput(selectItems, "1,2,3")
		cluster.MustRunPicket("db", "resume", name)
		owner.MustExecute(insertItem(4))
	})
}

func TestEvictionOfStoppedServer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--lease", "4s")
	host, healthy := cluster.NewHost(), cluster.StartClient(harness.Driver, "healthy?owner_address=healthy")
	workers := []*harness.Client{
		host.StartClient(harness.Extension, "first?share=host&owner_address=stopped"), host.StartClient(harness.Driver, "second?share=host&owner_address=stopped"),
		cluster.StartClient(harness.Driver, "third?owner_address=stopped"),
	}
	for _, client := range append(workers, healthy) {
		client.MustExecute("CREATE TABLE item(id)", insertItem(1), "BEGIN", insertItem(2))
	}
	host.SignalAgent(syscall.SIGSTOP)
	workers[2].Pause()
	var results []struct{ Name, Error string }
	require.NoError(t, json.Unmarshal(cluster.MustRunPicket("db", "evict", "--owner", "stopped", "--json"), &results))
	require.Equal(t, []struct{ Name, Error string }{{Name: "first"}, {Name: "second"}, {Name: "third"}}, results)
	host.SignalAgent(syscall.SIGCONT)
	workers[2].Resume()
	for index, result := range results {
		expectError(t, workers[index], sqlclient.CodeIOError, "", "COMMIT")
		cluster.StartClient(harness.Driver, result.Name+"?lock_timeout=30s").ExpectOutput(selectItems, "1")
	}
	healthy.MustExecute("COMMIT")
}

func TestTakeoverFlagEvictsOwner(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	owner, exportPath, backupURL := cluster.StartClient(harness.Driver, "orders"), filepath.Join(t.TempDir(), "export.db"), "file://"+t.TempDir()
	owner.MustExecute("CREATE TABLE item(id)", insertItem(1))
	cluster.MustRunPicket("snapshot", "create", "orders", "first")
	cluster.MustRunPicket("db", "export", "orders", exportPath)
	cluster.MustRunPicket("backup", "create", backupURL)
	for _, refused := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"snapshot", "restore", "orders", "misspelled", "--takeover"}, "does not exist"},
		{[]string{"db", "import", exportPath, "orders", "--takeover"}, "needs --overwrite"},
		{[]string{"db", "import", cluster.ClientConfigPath, "orders", "--overwrite", "--takeover"}, "not a SQLite database"},
		{[]string{"db", "evict", "--owner", "misspelled", "orders"}, `expected "misspelled"`},
		{[]string{"db", "delete", "orders", "--takeover"}, "--with-snapshots"},
		{[]string{"db", "move", "orders", "--to", ""}, "the address is empty"},
		{[]string{"db", "move", "orders", "--to", "a\nb"}, "without control characters"},
		{[]string{"db", "evict", "--owner", ""}, "the address is empty"},
		{[]string{"db", "evict", "missing"}, "does not exist"},
		{[]string{"db", "suspend", "missing"}, "does not exist"},
	} {
		_, err := cluster.RunPicket(refused.arguments...)
		require.ErrorContains(t, err, refused.expected)
		owner.ExpectOutput(selectItems, "1")
	}
	for _, arguments := range [][]string{
		{"snapshot", "restore", "orders", "first"}, {"db", "import", exportPath, "orders", "--overwrite"},
		{"backup", "restore", backupURL, "orders", "--overwrite"}, {"db", "delete", "orders", "--with-snapshots"},
	} {
		owner.ExpectOutput(selectItems, "1")
		owner.MustExecute(insertItem(2), "BEGIN", insertItem(3))
		cluster.MustRunPicket(append(arguments, "--takeover")...)
		expectError(t, owner, sqlclient.CodeIOError, "", "COMMIT")
		owner.MustClose()
	}
	require.JSONEq(t, "[]", string(cluster.MustRunPicket("db", "list", "--json")))
}
