package sqlite_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

const insertDuplicates = "INSERT INTO item VALUES (700, 'a'), (700, 'b')"

// abandonedTransactions has the calls of borrowers that return their connection without a ROLLBACK.
var abandonedTransactions = []struct {
	statements []string
	result     string
}{
	{[]string{"BEGIN; " + insertItem + ";" + insertDuplicates + "; COMMIT"}, "failed"},
	{[]string{"BEGIN", insertItem, insertDuplicates}, "failed"},
	{[]string{"SAVEPOINT batch", insertItem, "DELETE FROM missing"}, "failed"},
	{[]string{"BEGIN IMMEDIATE", insertItem}, "ok"},
}

// Each server has one connection, which outlasts its requests.
func TestTransactionOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	runForEach(t, []string{"PHP", "Django"}, func(t *testing.T, server string) {
		cluster := startCluster(t)
		creator := openConnection(t, cluster, "requests")
		creator.executeStatements(createItems)
		creator.close()
		var address string
		if server == "PHP" {
			command := cluster.NewCommand("sh", "-c", `exec "$0" -d "sqlite3.extension_dir=$1" -S "$3" "$2"`,
				harness.RequireTool(t, "php"), filepath.Dir(harness.BuildExtension(t)), getSourcePath("test/sqlite/testdata/requests.php"))
			address = startWebServer(t, command)
		} else {
			command := prepareDjango(t, cluster, "django")("django_requests")
			command.Dir, command.Env = getSourcePath("test/sqlite/testdata"), append(command.Env, "DATABASE_URI=file:requests?vfs=picket")
			address = startWebServer(t, command)
		}
		sendRequest := func(statements ...string) string {
			return fetchPage(t, http.MethodGet, address, "/?"+url.Values{"sql[]": statements}.Encode())
		}
		reader := openConnection(t, cluster, "requests?mode=ro")
		for index, abandoned := range abandonedTransactions {
			require.Equal(t, abandoned.result, sendRequest(abandoned.statements...))
			require.Equal(t, "ok", sendRequest(insertItem))
			reader.expectOutput(countItems, fmt.Sprint(2*index))
			require.Equal(t, "ok", sendRequest("COMMIT"))
			reader.expectOutput(countItems, fmt.Sprint(2*index+2))
		}
	})
}

// The interpreter frees a context variable after its dictionary of modules.
const pythonLateDestructorScript = `import contextvars, sqlite3, sys
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
class Store:
    def __init__(self):
        self.connection = sqlite3.connect('file:orders?vfs=picket', uri=True, isolation_level=None)
    def __del__(self):
        for sql in ('BEGIN', 'CREATE TABLE item AS SELECT 1 AS value', 'COMMIT'):
            self.connection.execute(sql)
        self.connection.close()
variable = contextvars.ContextVar('store')
variable.set(Store())`

func TestPythonBeginsTransactionDuringFinalization(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	runCommand(t, cluster.NewCommand(harness.RequirePython(t), "-c", pythonLateDestructorScript, harness.BuildExtension(t)))
	expectStored(cluster, "orders", countItems, "1")
}

// The blob fails the close, after which PHP frees the object to which the connection's authorizer refers.
const phpUnclosedBlobScript = `(new SQLite3(':memory:'))->loadExtension(basename($argv[1]));
class Database extends SQLite3 {}
foreach (['SQLite3', 'Database'] as $class) {
    $database = new $class(':memory:');
    $database->exec("ATTACH 'file:$class?vfs=picket' AS orders; CREATE TABLE orders.item AS SELECT zeroblob(1) AS value; BEGIN");
    $blobs[] = $database->openBlob('item', 'value', 1, 'orders');
    $database = null;
}
echo 'ended';`

func TestPHPExitsAfterCloseHasFailedBesideBlob(t *testing.T) {
	t.Parallel()
	extensionPath := harness.BuildExtension(t)
	command := startCluster(t).NewCommand(harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir="+filepath.Dir(extensionPath), "-r", phpUnclosedBlobScript, extensionPath)
	command.Env = append(command.Env, "USE_ZEND_ALLOC=0", "GLIBC_TUNABLES=glibc.malloc.perturb=165:glibc.malloc.tcache_count=0") // free overwrites the object.
	require.Equal(t, "ended", runCommand(t, command))
}

func TestTransactionEndsWithItsSQLConn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	pool, other := openPool(t, cluster, "orders"), openConnection(t, cluster, "orders")
	pool.SetMaxOpenConns(1)
	other.executeStatements(createItems)
	executeOnPool := func(statement string) {
		_, err := pool.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	for index, abandoned := range abandonedTransactions {
		borrower := takeConnection(t, pool)
		var err error
		for _, statement := range abandoned.statements {
			_, err = borrower.ExecContext(t.Context(), statement)
		}
		require.Equal(t, abandoned.result == "ok", err == nil, err)
		require.NoError(t, borrower.Close())
		executeOnPool(insertItem)
		if err != nil {
			other.expectOutput(countItems, fmt.Sprint(index+1))
			continue
		}
		var violation error
		if other.executeStatements(countItems) != fmt.Sprint(index+1) {
			violation = errors.New("the write has returned without a commit")
			executeOnPool("ROLLBACK")
		}
		knownbug.ExpectFailure(t, "the pool lends the transaction of an sql.Conn in which no call has failed", violation)
	}
	previousCount := other.executeStatements(countItems)
	preparer := takeConnection(t, pool)
	preparer.executeStatements("BEGIN", "DELETE FROM item")
	_, err := preparer.PrepareContext(t.Context(), "DELETE FROM missing") //nolint:sqlclosecheck // It fails.
	require.Error(t, err)
	require.NoError(t, preparer.Close())
	executeOnPool("BEGIN; COMMIT")
	other.expectOutput(countItems, previousCount)
	// An sql.Conn does not end a transaction that it has not begun.
	executeOnPool("BEGIN; DELETE FROM item")
	borrower := takeConnection(t, pool)
	borrower.expectError(insertDuplicates, sqlite3.ErrConstraint)
	require.NoError(t, borrower.Close())
	executeOnPool("COMMIT")
	other.expectOutput(countItems, "0")
}

func TestKnownBugPoolLendsTransactionOfOneCall(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	pool, other := openPool(t, cluster, "orders"), openConnection(t, cluster, "orders")
	other.executeStatements(createItems)
	_, err := pool.ExecContext(t.Context(), "BEGIN")
	require.NoError(t, err)
	var violation error
	if _, err := pool.ExecContext(t.Context(), insertItem); err == nil && other.executeStatements(countItems) == "0" {
		violation = errors.New("the write has returned without a commit")
	}
	knownbug.ExpectFailure(t, "the pool lends a transaction that BEGIN on the sql.DB has begun", violation)
}
