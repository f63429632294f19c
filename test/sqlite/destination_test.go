package sqlite_test

import (
	"database/sql"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func expectCannotOpen(t *testing.T, client *harness.Client, statement string, expectedTexts ...string) {
	t.Helper()
	_, err := client.Execute(statement)
	require.EqualValues(t, sqlite3.ErrCantOpen, sqlclient.GetCode(err), "%s returned error %v", statement, err)
	for _, text := range expectedTexts {
		require.ErrorContains(t, err, text)
	}
}

func expectEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestInheritedVFSCreatesNoDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	openConnection(t, cluster, "empty").close()
	runForEach(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		path, copyName := filepath.Join(t.TempDir(), "backup.db"), "copy-"+string(clientInterface)
		client := cluster.StartClient(clientInterface, string(clientInterface))
		client.MustExecute(createItems, insertItems("item", 3, 1))
		for _, format := range []string{"VACUUM INTO '%s'", "ATTACH '%s' AS other", "ATTACH 'file:%s?mode=rwc&nolock=1' AS other"} {
			for _, name := range []string{path, "empty"} {
				expectCannotOpen(t, client, fmt.Sprintf(format, name), "'file:"+name+"?vfs=unix'", "'file:"+name+"?vfs=picket'")
				require.Contains(t, client.MustExecute("PRAGMA picket_last_error"), "'file:"+name+"?vfs=unix'")
			}
		}
		require.NotContains(t, string(cluster.MustRunPicket("db", "list")), "backup.db")

		client.MustExecute("VACUUM INTO 'file:"+path+"?vfs=unix'", "VACUUM INTO 'file:"+copyName+"?vfs=picket'", "VACUUM")
		takeConnection(t, openLocalPool(t, path)).expectOutput(countItems, "3")
		client.MustExecute("ATTACH '"+copyName+"' AS other", insertItems("other.item", 1, 1))
		client.MustClose()
		expectStored(cluster, copyName, countItems, "4")
	})
}

func TestUnknownURIParameterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		for _, key := range []string{"confg", "Config", "_config", "locktimeout", "Mode"} {
			expectCannotOpen(t, cluster.StartClient(clientInterface, "refused?"+key+"=/etc/other.json"), createItems, `unknown URI parameter "`+key+`"`)
		}
		expectCannotOpen(t, cluster.StartClient(clientInterface, "refused?config="+cluster.ClientConfigPath+"&config=/etc/other.json"), createItems, "occurs 2 times")

		client := cluster.StartClient(clientInterface, string(clientInterface)+
			"?mode=rwc&cache=private&psow=1&nolock=0&immutable=0&modeof=x&lock_timeout=5s&_txlock=immediate&_loc=auto&_pragma=x&timeout=5")
		client.MustExecute(createItems)
		expectCannotOpen(t, client, "ATTACH 'file:refused?vfs=picket&confg=/etc/other.json' AS other", `"confg"`)
	})
	require.NotContains(t, string(cluster.MustRunPicket("db", "list")), "refused")
}

func TestEqualConfigurationsShareADatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createItems)
	directoryLink, fileLink := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "link.json")
	require.NoError(t, os.Symlink(filepath.Dir(cluster.ClientConfigPath), directoryLink))
	require.NoError(t, os.Symlink(cluster.ClientConfigPath, fileLink))
	insertItem := func(configPath string) error {
		pool, err := sql.Open("picket", "orders?lock_timeout=0s&config="+url.QueryEscape(configPath))
		require.NoError(t, err)
		_, err = pool.Exec(insertItems("item", 1, 1))
		require.NoError(t, pool.Close())
		return err
	}
	for _, configPath := range []string{filepath.Join(directoryLink, "client.json"), fileLink, cluster.SaveClientConfig(cluster.LoadClientConfig())} {
		require.NoError(t, insertItem(configPath), configPath)
	}
	// Another certificate must not gain the access of the first.
	require.Equal(t, sqlite3.ErrBusy, getCode(insertItem(filepath.Join(directoryLink, "admin.json"))))
	owner.expectOutput(countItems, "3")
}

func TestShellExitsAfterAFailedOpen(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	shellPath, extensionPath := harness.RequireTool(t, "sqlite3"), harness.BuildExtension(t)
	readme, err := os.ReadFile(getSourcePath("README.md"))
	require.NoError(t, err)
	commandLine := string(regexp.MustCompile(`(?m)^sqlite3 (.*\\\n)*.*`).Find(readme))
	runReadmeCommand := func(extensionPath string) (string, error) {
		output, err := cluster.NewCommand("sh", "-c", strings.ReplaceAll(commandLine, "bin/libpicket", extensionPath)).CombinedOutput()
		return string(output), err
	}
	output, err := runReadmeCommand(extensionPath)
	require.NoError(t, err, output)
	require.Equal(t, "1\n", output)

	cluster.StartClient(harness.Driver, "orders").ExpectOutput(countItems, "1")
	for path, expected := range map[string]string{extensionPath: `open database "orders"`, "/missing/libpicket": "/missing/libpicket"} {
		output, err = runReadmeCommand(path)
		require.Error(t, err, output)
		require.Contains(t, output, expected)
	}

	shell := cluster.NewCommand(shellPath)
	shell.Stdin = strings.NewReader(".load " + extensionPath + "\n.open file:other?vfs=picket\n" +
		"ATTACH 'missing' AS other;\n.open :memory:\nSELECT 'continued';\n")
	standardOutput, _ := shell.Output() // The ATTACH sets the exit status.
	require.Equal(t, "continued\n", string(standardOutput))
}

func TestNodeWithoutURIsCreatesNoLocalFile(t *testing.T) {
	t.Parallel()
	modulePath := getSourcePath("examples/node/node_modules/better-sqlite3")
	if _, err := os.Stat(modulePath); err != nil {
		harness.SkipUnlessCI(t, "the test needs `npm ci` in examples/node: %v", err)
	}
	command := harness.NewCommand(t, harness.RequireTool(t, "node"), "--eval", `
		const Database = require(process.argv[1]);
		const loader = new Database(":memory:").loadExtension(process.argv[2]);
		for (const name of ["file:x?vfs=picket", "file:x?mode=rwc&vfs=picket", "x?vfs=picket"]) {
			assert.throws(() => new Database(name), { code: "SQLITE_CANTOPEN" });
			assert.throws(() => loader.prepare("ATTACH ? AS other").run(name), { code: "SQLITE_CANTOPEN" });
		}
		new Database(process.argv[3]).exec("CREATE TABLE item(value)");
		console.log(loader.prepare("SELECT picket_last_error()").pluck().get());`,
		modulePath, harness.BuildExtension(t), filepath.Join(t.TempDir(), "picket?.db"))
	command.Dir = t.TempDir()
	require.Contains(t, runCommand(t, command), "SQLITE_USE_URI=1")
	expectEmptyDirectory(t, command.Dir)
}

func TestOpensOfTheCInterface(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/open.c"), "-DSQLITE_TEMP_STORE=2", "-DSQLITE_ENABLE_API_ARMOR")
	runForEach(t, []string{"vfs_argument", "literal_uri", "misspelled_vfs", "empty_name", "forwarded_methods"}, func(t *testing.T, scenario string) {
		command := cluster.NewCommand(programPath, harness.BuildExtension(t), scenario)
		runCommand(t, command)
		expectEmptyDirectory(t, command.Dir)
	})
	expectStored(cluster, "created", countItems, "1")
}
