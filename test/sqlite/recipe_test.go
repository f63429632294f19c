package sqlite_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// requireInstalledPath returns path, that of a file which .ci/run installs.
func requireInstalledPath(t *testing.T, path string) string {
	t.Helper()
	if !filepath.IsAbs(path) {
		path = getSourcePath(path)
	}
	if _, err := os.Stat(path); err != nil {
		harness.SkipUnlessCI(t, "the test needs a file that .ci/run installs: %v", err)
	}
	return path
}

func buildJavaCommand(t *testing.T, arguments ...string) []string {
	t.Helper()
	var jarPaths []string
	for _, name := range []string{"HikariCP", "slf4j-api", "slf4j-nop", "sqlite-jdbc"} {
		jarPaths = append(jarPaths, requireInstalledPath(t, "/usr/share/java/"+name+".jar"))
	}
	return append([]string{
		harness.RequireTool(t, "java"), "-XX:-UsePerfData", "-Xbatch", "-XX:TieredStopAtLevel=1",
		"-cp", strings.Join(jarPaths, ":"), getSourcePath("test/sqlite/testdata/Outages.java"),
	}, arguments...)
}

// A JVM loads the connector's library again only after it has unloaded the earlier class loader.
func TestJavaApplicationCanBeRedeployed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	creator := openConnection(t, cluster, "orders")
	creator.executeStatements(createItems)
	creator.close()
	arguments := []string{
		"-XX:-UsePerfData", "-XX:SoftRefLRUPolicyMSPerMB=0", "--add-opens=java.sql/java.sql=ALL-UNNAMED",
		getSourcePath("test/sqlite/testdata/Redeployment.java"), harness.BuildExtension(t), "file:orders?vfs=picket",
	}
	for _, name := range []string{"HikariCP", "slf4j-api", "slf4j-nop", "sqlite-jdbc"} {
		arguments = append(arguments, requireInstalledPath(t, "/usr/share/java/"+name+".jar"))
	}
	runCommand(t, cluster.NewCommand(harness.RequireTool(t, "java"), arguments...))
	expectStored(cluster, "orders", countItems, "3")
}

func TestKnownBugPoolLendsAnOpenTransaction(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	runForEach(t, []string{"BEGIN", "setSavepoint"}, func(t *testing.T, method string) {
		creator := openConnection(t, cluster, method)
		creator.executeStatements(createItems)
		creator.close()
		command := buildJavaCommand(t, harness.BuildExtension(t), "file:"+method+"?vfs=picket", method)
		rowCount := harness.MustRunCommand(t, cluster.NewCommand(command[0], command[1:]...))
		require.Contains(t, []string{"0", "1"}, rowCount)
		var violation error
		if rowCount == "0" {
			violation = errors.New("the write has returned without a commit")
		}
		knownbug.ExpectFailure(t, "a pool's next borrower writes in a transaction that the last one has left open", violation)
	})
}

// Another writer takes the lock between COMMIT and BEGIN IMMEDIATE or EXCLUSIVE.
func TestJavaCommitSucceedsIfNextBeginIsBlocked(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		creator := openConnection(t, cluster, mode+"?_journal_mode="+mode)
		creator.executeStatements(createItems)
		creator.close()
		arguments := buildJavaCommand(t, harness.BuildExtension(t), "file:"+mode+"?vfs=picket", "commit")
		command := cluster.NewCommand(arguments[0], arguments[1:]...)
		command.Dir = t.TempDir()
		runCommand(t, command)
		expectStored(cluster, mode, "SELECT group_concat(value) FROM item", "stored,stored,stored,stored")
	})
}

// commitBesideLockedAttachment returns the result codes of a stored commit whose next BEGIN IMMEDIATE is blocked, and of the next write.
func commitBesideLockedAttachment(t *testing.T) (commitCode, writeCode int) {
	t.Helper()
	cluster := harness.StartCluster(t, "--monitors", "1")
	creator := openConnection(t, cluster, "orders")
	creator.executeStatements(createItems)
	creator.close()
	arguments := buildJavaCommand(t, harness.BuildExtension(t), "file:orders?vfs=picket", "attach")
	command := cluster.NewCommand(arguments[0], arguments[1:]...)
	command.Dir = t.TempDir()
	_, err := fmt.Sscan(harness.MustRunCommand(t, command), &commitCode, &writeCode)
	require.NoError(t, err)
	expectStored(cluster, "orders", countItems, "1")
	return commitCode, writeCode
}

// A transaction that writes without the lock of its attached database allows write skew.
func TestJavaImmediateTransactionNeedsLockOfAttachedDatabase(t *testing.T) {
	t.Parallel()
	_, writeCode := commitBesideLockedAttachment(t)
	require.NotZero(t, writeCode)
}

func TestKnownBugJavaReportsBusyForStoredCommit(t *testing.T) {
	t.Parallel()
	var violation error
	if commitCode, _ := commitBesideLockedAttachment(t); commitCode != 0 {
		require.Equal(t, sqlclient.CodeBusy, commitCode)
		violation = errors.New("commit() has thrown SQLITE_BUSY, and its row is stored")
	}
	knownbug.ExpectFailure(t, "with an attached database, sqlite-jdbc reports the failure of its next BEGIN as that of a commit", violation)
}

// buildAddonForNode22 compiles the sources of better-sqlite3 12 in modulePath.
func buildAddonForNode22(t *testing.T, modulePath string) string {
	t.Helper()
	addonPath, objectPath := filepath.Join(t.TempDir(), "better_sqlite3.node"), filepath.Join(t.TempDir(), "sqlite3.o")
	runCommand(t, harness.NewCommand(t, "cc", "-w", "-c", "-fPIC", "-fvisibility=hidden", "-DSQLITE_THREADSAFE=2", "-DSQLITE_ENABLE_FTS5", "-DSQLITE_ENABLE_COLUMN_METADATA",
		"-o", objectPath, modulePath+"/deps/sqlite3/sqlite3.c"))
	runCommand(t, harness.NewCommand(t, harness.RequireTool(t, "c++"), "-std=c++20", "-w", "-shared", "-fPIC", "-DBUILDING_NODE_EXTENSION", "-Wl,-Bsymbolic",
		"-I", requireInstalledPath(t, "bin/node/include/node"), "-I", modulePath+"/deps/sqlite3", "-o", addonPath, modulePath+"/src/better_sqlite3.cpp", objectPath))
	return addonPath
}

// From Node.js 22 on, the iterator's return() clears the exception of the rollback hook.
func TestKnownBugBundledAddonHidesFailedCommitOfIterator(t *testing.T) {
	t.Parallel()
	modulePath := requireInstalledPath(t, "examples/node/node_modules/better-sqlite3")
	addonPath, extensionPath := buildAddonForNode22(t, modulePath), buildOutageExtension(t)
	cluster := harness.StartCluster(t, "--monitors", "1")
	creator := openConnection(t, cluster, "orders")
	creator.executeStatements(createItems)
	creator.close()
	command := cluster.NewCommand(requireNodeWithSQLite(t), getSourcePath("test/sqlite/testdata/outages.js"), extensionPath, "file:orders?vfs=picket", modulePath, addonPath, "dlopen")
	command.Dir = t.TempDir()
	command.Env = append(command.Env, "PICKET_LOG=off", "SQLITE_USE_URI=1", "OUTAGE_PATH="+filepath.Join(command.Dir, "outage"))
	output, err := command.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "Missing expected exception: function readFirstRow")
	}
	expectStored(cluster, "orders", "SELECT group_concat(DISTINCT value) FROM item", "stored")
	knownbug.ExpectFailure(t, "better-sqlite3 12 under process.dlopen on Node.js 22 returns the row of a failed commit", err)
}

// Each program opens its database as the manual shows, and checks the errors of its calls.
// It commits three rows with the value "stored", and no other.
func TestRecipesStoreOnlyReportedCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := buildOutageExtension(t)
	getScriptPath := func(name string) string { return getSourcePath("test/sqlite/testdata/" + name) }
	type commandBuilder func(t *testing.T, uri string) []string
	commands := map[string]commandBuilder{
		"Java": func(t *testing.T, uri string) []string { return buildJavaCommand(t, extensionPath, uri+"&reacquire=1") },
		"Ruby": func(t *testing.T, uri string) []string {
			return []string{harness.RequireTool(t, "ruby"), getScriptPath("outages.rb"), extensionPath, uri}
		},
		"Python": func(t *testing.T, uri string) []string {
			return []string{harness.RequirePython(t), getScriptPath("outages.py"), extensionPath, uri}
		},
		"Python3.15": func(t *testing.T, uri string) []string {
			return []string{requireInstalledPath(t, "bin/python3.15/bin/python"), getScriptPath("outages.py"), extensionPath, uri}
		},
	}
	commands["PHP8.5-JIT"] = func(t *testing.T, uri string) []string {
		return slices.Concat([]string{requireInstalledPath(t, "bin/php8.5/bin/php")}, listPHPJITFlags(extensionPath, "function"), []string{getScriptPath("outages.php"), uri})
	}
	commands["PHP8.1"] = func(t *testing.T, uri string) []string {
		return []string{requireInstalledPath(t, "bin/php8.1/bin/php"), "-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath), getScriptPath("outages.php"), uri}
	}
	for name, usesJIT := range map[string]string{"PHP": "0", "PHP-JIT": "1"} {
		commands[name] = func(t *testing.T, uri string) []string {
			return []string{
				harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath),
				"-d", "opcache.enable_cli=" + usesJIT, "-d", "opcache.jit=function", "-d", "opcache.jit_buffer_size=16M", "-d", "opcache.file_update_protection=0",
				getScriptPath("outages.php"), uri,
			}
		}
	}
	for _, loader := range []string{"require", "dlopen"} {
		commands["better-sqlite3-12-"+loader] = func(t *testing.T, uri string) []string {
			modulePath := requireInstalledPath(t, "examples/node/node_modules/better-sqlite3")
			return []string{harness.RequireTool(t, "node"), getScriptPath("outages.js"), extensionPath, uri, modulePath, modulePath + "/build/Release/better_sqlite3.node", loader}
		}
		commands["better-sqlite3-13-"+loader] = func(t *testing.T, uri string) []string {
			modulePath := requireInstalledPath(t, "bin/better-sqlite3/node_modules/better-sqlite3")
			addonPath := fmt.Sprintf("%s/prebuilds/linux-%s.node", modulePath, strings.Replace(runtime.GOARCH, "amd64", "x64", 1))
			return []string{requireNodeWithSQLite(t), getScriptPath("outages.js"), extensionPath, uri, modulePath, addonPath, loader}
		}
	}
	for name, buildCommand := range commands {
		runForEach(t, []string{name + "-delete", name + "-wal"}, func(t *testing.T, database string) {
			command := buildCommand(t, "file:"+database+"?vfs=picket")
			creator := openConnection(t, cluster, database+"?_journal_mode="+strings.TrimPrefix(database, name+"-"))
			creator.executeStatements(createItems)
			creator.close()
			laterRowCount := runWithOutages(t, cluster, command[0], command[1:]...)
			openConnection(t, cluster, database).expectOutput("SELECT group_concat(value) FROM item", "stored,stored,stored")
			if !strings.HasPrefix(name, "Python") && !strings.HasSuffix(name, "dlopen") {
				t.Run("later write", func(t *testing.T) {
					require.Contains(t, []string{"0", "1"}, laterRowCount)
					var violation error
					if laterRowCount == "0" {
						violation = errors.New("the write has returned before its commit")
					}
					knownbug.ExpectFailure(t, "a later write shares the commit of unread RETURNING rows", violation)
				})
			}
		})
	}
}
