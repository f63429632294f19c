package sqlite_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

const (
	phpLoadStatement = "(new SQLite3(':memory:'))->loadExtension('libpicket.so');"
	phpPlainPage     = `<?php
function format_dates(DateTime $date): void {
    for ($index = 0; $index < 1000; $index++) {
        $date->format('Y') . str_pad((string) $index, 5);
    }
}
format_dates(new DateTime());
echo 'completed';`
	phpDatabasePage = "<?php " + phpLoadStatement + "(new PDO('sqlite:file:orders?vfs=picket'))->query('SELECT 1')->fetchAll(); require 'plain.php';"
	// Each request gets a new worker.
	fpmConfig = `[global]
error_log = %[1]s/log
[pool]
listen = %[2]s
pm = static
pm.max_children = 1
pm.max_requests = 1
clear_env = no
%[3]s
`
)

func listPHPJITFlags(extensionPath, mode string) []string {
	return []string{
		"-d", "sqlite3.extension_dir=" + filepath.Dir(extensionPath),
		"-d", "opcache.enable_cli=1", "-d", "opcache.jit=" + mode, "-d", "opcache.jit_buffer_size=16M", "-d", "opcache.file_update_protection=0",
	}
}

// fetchFastCGIRecords returns the records of the response as they are.
func fetchFastCGIRecords(t *testing.T, address, scriptPath string) string {
	const version, requestID, responderRole, beginType, parametersType, inputType = 1, 1, 1, 1, 4, 5
	var parameters, request []byte
	for name, value := range map[string]string{"REQUEST_METHOD": "GET", "SCRIPT_FILENAME": scriptPath} {
		parameters = append(binary.BigEndian.AppendUint32(append(parameters, byte(len(name))), 1<<31|uint32(len(value))), name+value...)
	}
	appendRecord := func(recordType byte, content []byte) {
		request = binary.BigEndian.AppendUint16(append(request, version, recordType, 0, requestID), uint16(len(content)))
		request = append(append(request, 0, 0), content...)
	}
	appendRecord(beginType, []byte{0, responderRole, 0, 0, 0, 0, 0, 0})
	appendRecord(parametersType, parameters)
	appendRecord(parametersType, nil)
	appendRecord(inputType, nil)
	var connection net.Conn
	harness.WaitUntil(t, harness.DefaultTimeout, func() (err error) {
		connection, err = net.Dial("tcp", address)
		return err
	})
	defer func() { _ = connection.Close() }()
	_, err := connection.Write(request)
	require.NoError(t, err)
	var response bytes.Buffer
	_, _ = io.Copy(&response, connection) // The caller checks the content. A worker that exits can reset the connection.
	return response.String()
}

// The workers share compiled code, but each loads the extension on its own. A pool's setting does not stop the compiler of the master.
func TestPHPWorkerWithoutTheExtensionRunsSharedCompiledCode(t *testing.T) {
	t.Parallel()
	runForEach(t, []string{"function", "tracing", "tracing,jit_buffer_size=0"}, func(t *testing.T, settings string) {
		cluster, directory, address := startCluster(t), t.TempDir(), harness.ChooseListenAddress()
		mode, poolSetting, hasPoolSetting := strings.Cut(settings, ",")
		if hasPoolSetting {
			poolSetting = "php_admin_value[opcache." + strings.Replace(poolSetting, "=", "] = ", 1)
		}
		for name, content := range map[string]string{"plain.php": phpPlainPage, "database.php": phpDatabasePage, "fpm.conf": fmt.Sprintf(fpmConfig, directory, address, poolSetting)} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		server := cluster.NewCommand(requireInstalledPath(t, "/usr/sbin/php-fpm8.2"),
			append(listPHPJITFlags(harness.BuildExtension(t), mode), "--allow-to-run-as-root", "--nodaemonize", "--fpm-config", filepath.Join(directory, "fpm.conf"))...)
		server.Cancel, server.WaitDelay = func() error { return server.Process.Signal(syscall.SIGTERM) }, harness.DefaultTimeout
		require.NoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context ends it.
		for _, name := range []string{"database.php", "plain.php"} {
			require.Contains(t, fetchFastCGIRecords(t, address, filepath.Join(directory, name)), "completed", name)
		}
	})
}

// The cursor blocks the commit.
const phpBlockedFetchScript = phpLoadStatement + `
$database = new PDO('sqlite:file:orders?vfs=picket', options: [PDO::ATTR_TIMEOUT => 0]);
$database->exec('CREATE TABLE item AS VALUES (1), (2)');
$cursor = (new PDO('sqlite:file:orders?vfs=picket'))->query('SELECT * FROM item');
try {
    $database->query('INSERT INTO item VALUES (3) RETURNING *')->fetchAll();
} catch (PDOException $error) {
    echo $error->errorInfo[1] ?? 'no code';
}`

func TestCurrentPHPWithJITReportsTheCodeOfAFailedFetch(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(requireInstalledPath(t, "bin/php8.5/bin/php"), append(listPHPJITFlags(harness.BuildExtension(t), "tracing"), "-r", phpBlockedFetchScript)...)
	require.Equal(t, "5", runCommand(t, command))
}

// Each row's object is a possible root of a cycle, so the collector runs within fetchAll. It frees $other, whose transaction PDO rolls back.
const phpCollectedConnectionScript = phpLoadStatement + `
[$database, $other] = [new PDO('sqlite:file:orders?vfs=picket'), new stdClass()];
[$other->self, $other->database] = [$other, new PDO('sqlite:file:orders?vfs=picket')];
$database->exec('CREATE TABLE item AS WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT i FROM n');
$other->database->beginTransaction();
$other = null;
try {
    echo count($database->query('SELECT i FROM item')->fetchAll(PDO::FETCH_FUNC, function ($value) {
        $row = new stdClass();
        return [$row];
    }));
} catch (PDOException $error) {
    echo $error->getMessage();
}`

func TestKnownBugPHPWithJITFailsAFetchBesideAnotherRollback(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(harness.RequireTool(t, "php"), append(listPHPJITFlags(harness.BuildExtension(t), "tracing"), "-r", phpCollectedConnectionScript)...)
	var violation error
	if output := runCommand(t, command); output != "30000" {
		require.Contains(t, output, "failed before its last row")
		violation = errors.New(output)
	}
	knownbug.ExpectFailure(t, "with a JIT buffer, the rollback of a collected connection fails fetchAll", violation)
}

const phpFailedRowScript = phpLoadStatement + `
$database = new PDO('sqlite:file:orders?vfs=picket');
$database->exec('CREATE TABLE item AS VALUES (1), (-9223372036854775807 - 1)');
try {
    echo count($database->query('SELECT abs(column1) FROM item')->fetchAll());
} catch (PDOException) {
    echo 'failed';
}`

func TestKnownBugPHPWithJITDropsAnErrorOutsideTheDatabase(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(harness.RequireTool(t, "php"), append(listPHPJITFlags(harness.BuildExtension(t), "tracing"), "-r", phpFailedRowScript)...)
	var violation error
	if output := runCommand(t, command); output != "failed" {
		require.Equal(t, "1", output)
		violation = errors.New("fetchAll has returned the rows before an overflow, expected an exception")
	}
	knownbug.ExpectFailure(t, "with a JIT buffer, fetchAll drops an error of SQL or of a temporary file", violation)
}
