package sharing_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestSQLCommandOnlyDelaysOwner(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--lease", "1m")
	runForEachSharing(t, cluster, func(t *testing.T, name string, start func(string) *harness.Client) {
		owner := start("owner_address=owner:80&reacquire=1")
		owner.MustExecute("PRAGMA journal_mode = WAL", "PRAGMA busy_timeout = 120000", "CREATE TABLE counter AS SELECT 0 AS value")
		const increment, commandCount = "UPDATE counter SET value = value + 1", 3
		ctx, stopCommits := context.WithCancel(t.Context())
		defer stopCommits()
		var commits errgroup.Group
		commitCount := 0
		commits.Go(func() (err error) {
			for ; ctx.Err() == nil && err == nil; commitCount++ {
				_, err = owner.Execute(increment)
			}
			return err
		})
		var commands errgroup.Group
		for index := range commandCount {
			commands.Go(func() error {
				_, err := cluster.RunPicket("sql", name, fmt.Sprintf("%s; ALTER TABLE counter ADD COLUMN added_%d", increment, index))
				return err
			})
		}
		require.NoError(t, commands.Wait())
		stopCommits()
		require.NoError(t, commits.Wait())
		owner.ExpectOutput("SELECT value FROM counter", fmt.Sprint(commitCount+commandCount))

		cluster.MustRunPicket("sql", name, increment)
		cluster.MustRunPicket("sql", name, "SELECT 1") // This one finds the reservation of the previous one.
		expectError(t, start("lock_timeout=0"), sqlclient.CodeBusy, "owner:80", "SELECT value FROM counter")
		owner.MustExecute("BEGIN", increment)
		require.Equal(t, fmt.Sprintln(commitCount+commandCount+1), string(cluster.MustRunPicket("sql", name, "--read-only", "SELECT value FROM counter")))
		cluster.MustRunPicket("sql", name, "--takeover", increment)
		expectError(t, owner, sqlclient.CodeIOError, "", "COMMIT")
	})
}

func TestSQLCommandContinuesMigration(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	names := []string{"other", "tenants/a", "tenants/b ?#%", "tenants/c"}
	for _, name := range names {
		client := cluster.StartClient(harness.Driver, url.PathEscape(name))
		client.MustExecute("CREATE TABLE item(id)", insertItem(1))
		client.MustClose()
	}
	cluster.MustRunPicket("sql", "tenants/c", insertItem(1))
	cluster.MustRunPicket("db", "suspend", names[2])
	path := filepath.Join(t.TempDir(), "migration.sql")
	require.NoError(t, os.WriteFile(path, []byte(`-- A comment; with a semicolon.
		INSERT INTO item VALUES (2);
		CREATE TRIGGER positive BEFORE INSERT ON item BEGIN SELECT raise(ABORT, ';') WHERE new.id < 0; END;
		CREATE UNIQUE INDEX item_id ON item(id);
		PRAGMA user_version = 1; /* The end. */`), 0o600))
	migration := []string{"sql", "--prefix", "tenants/", "--if-user-version", "0", "--file", path}
	_, err := cluster.RunPicket(migration...)
	require.ErrorContains(t, err, `database "tenants/c": statement 3: UNIQUE constraint failed`)
	require.ErrorContains(t, err, "2 succeeded, 0 skipped, 1 failed")
	require.Equal(t, "1,1\n", string(cluster.MustRunPicket("sql", "tenants/c", selectItems+"; DELETE FROM item WHERE rowid = 2")))

	owner := cluster.StartClient(harness.Driver, "tenants/a")
	owner.MustExecute(selectItems)
	require.JSONEq(t, `[{"name": "tenants/a", "status": "skipped", "results": []}, {"name": "tenants/b ?#%", "status": "skipped", "results": []},
		{"name": "tenants/c", "status": "succeeded", "results": []}]`, string(cluster.MustRunPicket(append(migration, "--json")...)))
	require.Equal(t, "other|1\ntenants/a|1,2\ntenants/b ?#%|1,2\ntenants/c|1,2\n", string(cluster.MustRunPicket("sql", "--prefix", "", "--read-only", selectItems)))
	owner.MustExecute(insertItem(3))

	const values = `CREATE TEMP TABLE typed(day DATE, flag BOOLEAN); INSERT INTO typed VALUES ('soon', 7);
		SELECT *, NULL AS absent, x'00ff' AS blob, 2.0 AS real, -9e999 AS infinite, char(27, 10) AS control FROM typed`
	require.Equal(t, `soon|7||x'00ff'|2.0|-9e999|\x1b\n`+"\n", string(cluster.MustRunPicket("sql", "other", values)))
	require.JSONEq(t, `[{"name": "other", "status": "succeeded", "results": [{"columns": ["a", "b", "c"], "rows": [[null, {"hex": "00ff"}, "\n"]]}, {"columns": ["d"], "rows": []}]}]`,
		string(cluster.MustRunPicket("sql", "other", "--json", "SELECT NULL AS a, x'00ff' AS b, char(10) AS c; SELECT 1 AS d WHERE 0")))
	for expected, arguments := range map[string][]string{
		"omit BEGIN, COMMIT": {"other", insertItem(9) + "; COMMIT; SELECT missing"},
		"has 1 parameters":   {"other", "INSERT INTO item VALUES (?)"},
		"readonly database":  {"other", "--read-only", insertItem(9)},
		"has no statement":   {"other", "; -- nothing"},
		"does not exist":     {"missing", "SELECT 1"},
		"argument count":     {"other", "--prefix", "other", "SELECT 1"},
	} {
		_, err := cluster.RunPicket(append([]string{"sql"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, "1\n", string(cluster.MustRunPicket("sql", "other", selectItems)))
}
