package sqlite_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// Each script takes the extension's path, the URI, the number of idle statements, and SQL that it runs beside an open cursor.
const (
	phpIdleStatementsScript = `(new SQLite3(':memory:'))->loadExtension(basename($argv[1]));
$database = new PDO("sqlite:$argv[2]");
$cursor = $database->query('SELECT * FROM sqlite_schema');
$statements = array_map(fn () => $database->prepare('SELECT 1'), range(1, $argv[3]));
$database->exec($argv[4]);
$cursor = null;
$database->exec($argv[4]);`
	nodeIdleStatementsScript = `const { DatabaseSync } = require("node:sqlite"), [, extensionPath, uri, count, sql] = process.argv;
new DatabaseSync(":memory:", { allowExtension: true }).loadExtension(extensionPath);
const database = new DatabaseSync(uri), query = database.prepare("SELECT * FROM sqlite_schema"), cursor = query.iterate();
cursor.next();
globalThis.statements = Array.from({ length: count }, () => database.prepare("SELECT 1"));
database.exec(sql);
cursor.return();
database.exec(sql);`
)

// The counter cannot intercept the calls within Debian's SQLite, so these programs are conda-forge's.
func TestStatementsDoNotVisitIdleStatements(t *testing.T) {
	t.Parallel()
	cluster, extensionPath := harness.StartCluster(t, "--monitors", "1"), harness.BuildExtension(t)
	counterPath := filepath.Join(t.TempDir(), "count_visits.so")
	runCommand(t, harness.NewCommand(t, "cc", "-shared", "-fPIC", "-o", counterPath, getSourcePath("test/sqlite/testdata/count_visits.c")))
	const idleCount = 10000
	const insertPages = "INSERT INTO item(value) VALUES (zeroblob(10000))"
	const statements = countItems + ";" + insertPages + "; BEGIN;" + insertPages + "; COMMIT; BEGIN;" + insertPages + "; ROLLBACK"
	for connector, program := range map[string][]string{
		"PHP":     {requireInstalledPath(t, "bin/php8.5/bin/php"), "-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath), "-r", phpIdleStatementsScript},
		"Node.js": {requireInstalledPath(t, "bin/node26/bin/node"), "-e", nodeIdleStatementsScript},
	} {
		runForEach(t, []string{connector + "-delete", connector + "-wal"}, func(t *testing.T, name string) {
			mode := strings.TrimPrefix(name, connector+"-")
			creator := openConnection(t, cluster, name+"?_journal_mode="+mode)
			creator.executeStatements(createItems)
			creator.close()
			command := cluster.NewCommand(program[0], program[1:]...)
			command.Args = append(command.Args, extensionPath, "file:"+name+"?vfs=picket", fmt.Sprint(idleCount), statements)
			command.Env = append(command.Env, "LD_PRELOAD="+counterPath)
			visitCount, err := strconv.Atoi(harness.MustRunCommand(t, command))
			require.NoError(t, err)
			require.Less(t, visitCount, idleCount)
			if mode == "delete" {
				require.Positive(t, visitCount, "a commit that extends the file has a bounded search, which the counter must see")
			}
		})
	}
}
