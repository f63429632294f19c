package fault

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// checkCommandsOnPreviousClients evicts, moves and suspends a database whose applications use the extension in previousDirectory.
func checkCommandsOnPreviousClients(t *testing.T, cluster *harness.Cluster, previousDirectory string) {
	t.Helper()
	startClient := func(uri string) *sqlclient.Client {
		client, err := sqlclient.Start(cluster.NewCommand(harness.RequirePython(t), "-c", sqlclient.ExtensionScript, filepath.Join(previousDirectory, "libpicket.so"), uri))
		require.NoError(t, err)
		t.Cleanup(client.Kill)
		return client
	}
	expectCode := func(client *sqlclient.Client, expected int, statements ...string) {
		t.Helper()
		_, err := client.Execute(statements...)
		require.Equal(t, expected, sqlclient.GetCode(err), "%q: %v", statements, err)
	}
	const selectItems = "SELECT group_concat(id) FROM item"
	stuck, next, reader := startClient("previous?owner_address=stuck"), startClient("previous?owner_address=next"), startClient("previous?mode=ro")
	expectCode(stuck, 0, "CREATE TABLE item(id)", "INSERT INTO item VALUES (1)", "BEGIN", "INSERT INTO item VALUES (2)")
	// The monitors raise the cluster version some time after the last restart.
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := cluster.RunPicket("db", "move", "previous", "--to", "next")
		return err
	})
	expectCode(stuck, sqlclient.CodeIOError, "COMMIT")
	expectCode(next, 0, "INSERT INTO item VALUES (3)")
	expectCode(reader, 0, selectItems)

	cluster.MustRunPicket("db", "suspend", "previous")
	expectCode(next, sqlclient.CodeIOError, selectItems)
	expectCode(reader, sqlclient.CodeIOError, selectItems)
	require.NoError(t, next.Close())
	_, err := next.Execute(selectItems)
	require.ErrorContains(t, err, "the database is suspended")
	expectCode(startClient("previous?mode=ro"), sqlclient.CodeCantOpen, selectItems)

	cluster.MustRunPicket("db", "resume", "previous")
	for _, client := range []*sqlclient.Client{next, reader} {
		output, err := client.Execute(selectItems)
		require.NoError(t, err)
		require.Equal(t, "1,3", output)
	}
}
