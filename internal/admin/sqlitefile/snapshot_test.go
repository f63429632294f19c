package sqlitefile

import (
	"context"
	"database/sql"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
)

// createDatabase returns one connection that never waits for a lock, after it has executed statements.
func createDatabase(t *testing.T, statements string) (writer *sql.DB, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "source")
	writer, err := sql.Open("sqlite3", path+"?_busy_timeout=0&_synchronous=OFF")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	writer.SetMaxOpenConns(1)
	_, err = writer.Exec("CREATE TABLE item(value); " + statements)
	require.NoError(t, err)
	return writer, path
}

func openSnapshot(t *testing.T, path string) *Snapshot {
	t.Helper()
	snapshot, err := OpenSnapshot(t.Context(), path, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
	return snapshot
}

func readContent(t *testing.T, snapshot *Snapshot) string {
	t.Helper()
	content, err := io.ReadAll(io.NewSectionReader(snapshot, 0, snapshot.Size()))
	require.NoError(t, err)
	return string(content)
}

func TestSnapshotBlocksACommitInRollbackMode(t *testing.T) {
	writer, path := createDatabase(t, "BEGIN; INSERT INTO item VALUES (1)")
	snapshot := openSnapshot(t, path)
	// SQLite closes its own descriptor of the file, which would drop a POSIX lock.
	require.NoError(t, snapshot.CheckIntegrity(t.Context()))
	_, err := writer.Exec("COMMIT")
	if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code != sqlite3.ErrBusy {
		t.Errorf("COMMIT returned error %v, expected SQLITE_BUSY", err)
	}
	require.NoError(t, snapshot.CheckUnmodified())
}

func TestSnapshotBlocksACheckpointInWALMode(t *testing.T) {
	writer, path := createDatabase(t, "PRAGMA journal_mode=WAL; INSERT INTO item VALUES (1); PRAGMA wal_checkpoint(TRUNCATE)")
	snapshot := openSnapshot(t, path)
	expected := readContent(t, snapshot)
	_, err := writer.Exec("INSERT INTO item VALUES (2); PRAGMA wal_checkpoint")
	require.NoError(t, err)
	if readContent(t, snapshot) != expected {
		t.Error("a checkpoint changed the content of the snapshot")
	}
}

func TestSnapshotWaitsForAWriterThatHasWrittenTheFile(t *testing.T) {
	_, path := createDatabase(t, "PRAGMA cache_size=2; BEGIN; INSERT INTO item VALUES (randomblob(1000000))")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := OpenSnapshot(ctx, path, t.TempDir()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("OpenSnapshot returned error %v, expected %q", err, context.DeadlineExceeded)
	}
}

func TestSnapshotDetectsWritesThatItCannotBlock(t *testing.T) {
	for _, suffix := range []string{"", walSuffix, indexSuffix, journalSuffix} {
		_, path := createDatabase(t, "")
		snapshot := openSnapshot(t, path)
		require.NoError(t, os.WriteFile(path+suffix, []byte("content"), 0o644))
		if err := snapshot.CheckUnmodified(); !errors.Is(err, ErrModified) {
			t.Errorf("after a write to the file with suffix %q the error is %v, expected %q", suffix, err, ErrModified)
		}
	}
}

// No check of SQLite covers the content of a row.
func TestSnapshotDetectsACorruptCopy(t *testing.T) {
	_, path := createDatabase(t, "PRAGMA journal_mode=WAL; INSERT INTO item VALUES (hex(randomblob(1000)))")
	directory := t.TempDir()
	snapshot, err := OpenSnapshot(t.Context(), path, directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Close()) }()
	require.NoError(t, snapshot.CheckIntegrity(t.Context()))

	descriptorPaths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, descriptorPath := range descriptorPaths {
		if target, _ := os.Readlink(descriptorPath); strings.HasPrefix(target, directory) {
			require.NoError(t, errors.Join(os.Truncate(descriptorPath, snapshot.Size()-100), os.Truncate(descriptorPath, snapshot.Size())))
		}
	}
	_, err = io.ReadAll(snapshot)
	require.ErrorContains(t, err, "checksum")
	require.ErrorContains(t, snapshot.CheckIntegrity(t.Context()), "checksum")
}
