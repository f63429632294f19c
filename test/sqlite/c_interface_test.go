package sqlite_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// cConnection is a running testdata/commands.c.
type cConnection struct {
	t       *testing.T
	input   io.Writer
	answers *bufio.Scanner
}

func startCConnection(t *testing.T, cluster *harness.Cluster, programPath, name, parameters string, environment ...string) *cConnection {
	t.Helper()
	return startCConnectionWithURI(t, cluster, programPath, "file:"+name+"?vfs=picket&"+parameters, environment...)
}

func startCConnectionWithURI(t *testing.T, cluster *harness.Cluster, programPath, uri string, environment ...string) *cConnection {
	t.Helper()
	command := cluster.NewCommand(programPath, harness.BuildExtension(t), uri)
	command.Env, command.Stderr = append(command.Env, environment...), os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited already.
		_ = command.Wait()         // The error only repeats the signal.
	})
	return &cConnection{t, input, bufio.NewScanner(output)}
}

func (c *cConnection) runCommand(line string) string {
	c.t.Helper()
	_, err := fmt.Fprintln(c.input, strings.ReplaceAll(line, "\n", " "))
	require.NoError(c.t, err)
	require.True(c.t, c.answers.Scan(), "the program has ended at %s", line)
	return c.answers.Text()
}

// checkImage returns "NULL" if sqlite3_serialize fails, and otherwise the image's row count and integrity.
func (c *cConnection) checkImage() string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "image.db")
	if answer := c.runCommand("serialize " + path); answer == "NULL" {
		return answer
	}
	return checkImageFile(c.t, path)
}

func checkImageFile(t *testing.T, path string) string {
	t.Helper()
	return takeConnection(t, openLocalPool(t, path)).executeStatements("SELECT count(*), integrity_check FROM item, pragma_integrity_check")
}

func TestSerializeWithEachPageSize(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/commands.c"))
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		owner := openConnection(t, cluster, mode)
		owner.executeStatements(createItems, insertItems("item", 100, 1000))
		idle := startCConnection(t, cluster, programPath, mode, "mode=ro")
		require.Equal(t, "100|ok", idle.checkImage())
		for _, pageSize := range []string{"1024", "65536"} {
			owner.executeStatements("PRAGMA journal_mode=DELETE", "PRAGMA page_size="+pageSize, "VACUUM", "PRAGMA journal_mode="+mode)
			cluster.MustRunPicket("snapshot", "create", mode, pageSize)
			for _, parameters := range []string{"mode=ro", "immutable=1&snapshot=" + pageSize, "snapshot=" + pageSize} {
				reader := startCConnection(t, cluster, programPath, mode, parameters)
				require.Equal(t, pageSize, reader.runCommand("PRAGMA page_size"), parameters)
				require.Equal(t, "100|ok", reader.checkImage(), parameters)
			}
			require.Equal(t, "NULL", idle.checkImage(), "SQLite has taken the previous page size")
			require.Equal(t, "100|ok", idle.checkImage())
		}
	})
}

func TestSerializeOfOwnerFollowsItsChanges(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/commands.c"))
	for _, lockingMode := range []string{"normal", "exclusive"} {
		runForEach(t, journalModes, func(t *testing.T, mode string) {
			owner := startCConnection(t, cluster, programPath, lockingMode+mode, "")
			owner.runCommand("PRAGMA cache_size=5; PRAGMA locking_mode=" + lockingMode + "; PRAGMA journal_mode=" + mode + ";" + createItems)
			insert := insertItems("item", 100, 1000)
			for _, step := range [][2]string{{insert, "100"}, {"BEGIN;" + insert, "200"}, {insert, "300"}, {"ROLLBACK", "100"}, {insert, "200"}, {"DELETE FROM item WHERE id > 50; VACUUM", "50"}} {
				owner.runCommand(step[0])
				require.Equal(t, step[1]+"|ok", owner.checkImage(), step[0])
				require.Equal(t, step[1], owner.runCommand(countItems), step[0])
			}
		})
	}
}

// Page 1 stays cached, so PRAGMA page_count succeeds. The lease outlasts the test.
func TestSerializeFailsAtAnUnreadablePage(t *testing.T) {
	t.Parallel()
	cluster, programPath := harness.StartCluster(t, "--monitors", "1", "--lease", "60s"), compileC(t, getSourcePath("test/sqlite/testdata/commands.c"))
	connections := map[string]*cConnection{}
	for _, mode := range journalModes {
		for state, statement := range map[string]string{"idle": "", "reading": "BEGIN;"} {
			creator := openConnection(t, cluster, state+mode+"?_journal_mode="+mode)
			creator.executeStatements(createItems, insertItems("item", 6, 3000))
			creator.close()
			connection := startCConnection(t, cluster, programPath, state+mode, "")
			connection.runCommand("PRAGMA picket_drop_cache;" + statement + "SELECT count(*) FROM sqlite_schema")
			connections[state+mode] = connection
		}
	}
	for _, node := range cluster.ListNodes() {
		node.Kill()
	}
	path := filepath.Join(t.TempDir(), "image.db")
	for _, connection := range connections { // Each takes a whole timeout, so they run together.
		_, err := fmt.Fprintln(connection.input, "serialize", path)
		require.NoError(t, err)
	}
	for name, connection := range connections {
		require.True(t, connection.answers.Scan(), name)
		require.Equal(t, "NULL", connection.answers.Text(), name)
	}
}

func TestFileSizeKeepsNoStateOfAReader(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/commands.c"))
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createItems)
	reader := startCConnection(t, cluster, programPath, "orders", "mode=ro")
	for rowCount := 1; rowCount <= 3; rowCount++ {
		require.Equal(t, owner.executeStatements("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"), reader.runCommand("size"))
		owner.executeStatements(insertItems("item", 1, 5000))
		require.Equal(t, fmt.Sprint(rowCount), reader.runCommand(countItems))
	}
}
