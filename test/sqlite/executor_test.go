package sqlite_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// executor is a connection through either interface, with the Execute of sqlclient.Client.
type executor func(statements ...string) (string, error)

// startExecutors returns one connection for each of databases, all in one process. logPath has the standard error of the extension's.
func startExecutors(t *testing.T, cluster *harness.Cluster, clientInterface harness.Interface, configPath string, databases []string) (executors []executor, logPath string) {
	t.Helper()
	if clientInterface == harness.Driver {
		for _, database := range databases {
			executors = append(executors, newDriverExecutor(t, configPath, database))
		}
		return executors, ""
	}
	command := cluster.NewCommand(harness.RequirePython(t), append([]string{"-c", sqlclient.ExtensionScript, harness.BuildExtension(t)}, databases...)...)
	log, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	command.Env, command.Stderr = append(command.Env, "PICKET_CONFIG="+configPath), log
	clients, err := sqlclient.StartClients(command, len(databases))
	require.NoError(t, errors.Join(err, log.Close()))
	t.Cleanup(clients[0].Kill)
	for _, client := range clients {
		executors = append(executors, client.Execute)
	}
	return executors, log.Name()
}

// newDriverExecutor pins its connection, so that the pool cannot replace it.
func newDriverExecutor(t *testing.T, configPath, database string) executor {
	pool := openPoolWithConfig(t, configPath, database)
	pool.SetMaxIdleConns(0)
	var pinned *sql.Conn
	execute := func(statements ...string) (output string, err error) {
		if len(statements) == 0 && pinned != nil {
			err, pinned = pinned.Close(), nil
		} else if len(statements) > 0 && pinned == nil {
			pinned, err = pool.Conn(t.Context())
		}
		for index := 0; index < len(statements) && err == nil; index++ {
			output, err = sqlclient.QueryRows(context.Background(), pinned, statements[index])
		}
		if err != nil {
			return "", &sqlclient.Error{Code: int(getCode(err)), Message: fmt.Sprintf("%v (last cause: %v)", err, picket.GetLastError())}
		}
		return output, nil
	}
	t.Cleanup(func() { _, _ = execute() })
	return execute
}

func (e executor) expectOutput(t *testing.T, expected string, statements ...string) {
	t.Helper()
	output, err := e(statements...)
	require.NoError(t, err)
	require.Equal(t, expected, output)
}

func (e executor) expectCode(t *testing.T, expected int, statements ...string) {
	t.Helper()
	_, err := e(statements...)
	assert.Equal(t, expected, sqlclient.GetCode(err), "%.100q returned %v", statements, err)
}

// runConcurrently is runForEach for subtests that mostly wait. They all run at once, whatever -parallel says.
func runConcurrently[T any](t *testing.T, values []T, test func(*testing.T, T)) {
	var subtests sync.WaitGroup
	for _, value := range values {
		subtests.Go(func() { runForEach(t, []T{value}, test) })
	}
	subtests.Wait()
}
