package sqlitefile

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
)

func TestUnsupportedSchemaFormatIsCorruption(t *testing.T) {
	const schemaFormatOffset = 47
	_, path := createDatabase(t, "")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[schemaFormatOffset] ^= 0x10
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorIs(t, openSnapshot(t, path).CheckIntegrity(t.Context()), ErrCorrupt)
}

func TestFullTextTableWithApplicationFunctionsIsNoCorruption(t *testing.T) {
	writer, path := createDatabase(t, "")
	connection, err := writer.Conn(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	require.NoError(t, connection.Raw(func(raw any) error {
		return raw.(*sqlite3.SQLiteConn).RegisterFunc("copy_text", func(text string) string { return text }, true)
	}))
	_, err = connection.ExecContext(t.Context(), "CREATE VIRTUAL TABLE note USING fts4(text, compress=copy_text, uncompress=copy_text); INSERT INTO note VALUES ('text')")
	require.NoError(t, err)
	require.ErrorIs(t, openSnapshot(t, path).CheckIntegrity(t.Context()), ErrUnchecked)
}

func TestEmptyFileBesideWALIsRefused(t *testing.T) {
	_, path := createDatabase(t, "PRAGMA journal_mode=WAL; INSERT INTO item VALUES (1)")
	require.NoError(t, os.Truncate(path, 0))
	_, err := OpenSnapshot(t.Context(), path, t.TempDir())
	require.ErrorContains(t, err, "the file is truncated")
}

func TestCheckFollowsParentOfLinkedWorkingDirectory(t *testing.T) {
	_, path := createDatabase(t, "")
	target, link := filepath.Join(filepath.Dir(path), "release"), filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Mkdir(target, 0o700))
	require.NoError(t, os.Symlink(target, link))
	t.Chdir(link)
	require.NoError(t, openSnapshot(t, "../"+filepath.Base(path)).CheckIntegrity(t.Context()))
}

// A hard link stands for the path that a process in another mount namespace has used.
func TestFileIsFoundOpenUnderAnotherPath(t *testing.T) {
	_, path := createDatabase(t, "")
	require.NoError(t, os.Link(path, path+".link"))
	processID, err := FindOpeningProcess(path + ".link")
	require.NoError(t, err)
	require.Equal(t, strconv.Itoa(os.Getpid()), processID)
}
