package sqlite_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Each script takes the extension's path, the URI, the batch and a later write, which stands for another request.
const (
	pythonBatchScript = `import contextlib, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
connection = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
with contextlib.suppress(sqlite3.IntegrityError):
    connection.executescript(sys.argv[3])
connection.execute(sys.argv[4])`
	phpBatchScript = `(new SQLite3(':memory:'))->loadExtension(basename($argv[1]));
$connect = fn () => new PDO("sqlite:$argv[2]", null, null, [PDO::ATTR_PERSISTENT => true]);
try { $connect()->exec($argv[3]); } catch (PDOException) {}
$connect()->exec($argv[4]);`
)

func TestKnownBugReusedConnectionContinuesFailedBatch(t *testing.T) {
	t.Parallel()
	cluster, extensionPath := startCluster(t), harness.BuildExtension(t)
	runForEach(t, []string{"Python", "PHP"}, func(t *testing.T, connector string) {
		creator := openConnection(t, cluster, connector)
		creator.executeStatements(createItems)
		creator.close()
		arguments := []string{extensionPath, "file:" + connector + "?vfs=picket", "BEGIN; INSERT INTO item VALUES (7, 'a'), (7, 'b'); COMMIT", insertItem}
		if connector == "PHP" {
			arguments = append([]string{harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath), "-r", phpBatchScript}, arguments...)
		} else {
			arguments = append([]string{harness.RequirePython(t), "-c", pythonBatchScript}, arguments...)
		}
		runCommand(t, cluster.NewCommand(arguments[0], arguments[1:]...))
		var violation error
		if rowCount := openConnection(t, cluster, connector).executeStatements(countItems); rowCount != "1" {
			require.Equal(t, "0", rowCount)
			violation = errors.New("the later write has succeeded, and is not stored")
		}
		knownbug.ExpectFailure(t, "a reused connection continues the transaction of a failed batch", violation)
	})
}
