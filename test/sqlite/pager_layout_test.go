package sqlite_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
)

// compileWithPaddedPager returns commands.c with a SQLite whose Pager has declaration before the field useJournal.
func compileWithPaddedPager(t *testing.T, declaration string) string {
	t.Helper()
	const field = "  u8 useJournal;"
	source, err := os.ReadFile(findDriverSQLite(t))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), field))
	sqlitePath := filepath.Join(t.TempDir(), "sqlite3.c")
	require.NoError(t, os.WriteFile(sqlitePath, []byte(strings.Replace(string(source), field, declaration+field, 1)), 0o600))
	return compileCWithSQLite(t, getSourcePath("test/sqlite/testdata/commands.c"), sqlitePath)
}

// The flag fits into the structure's padding, and so moves no pointer.
func TestUnknownPagerLayoutIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	declarations := map[string]string{"flag": "u8 newFlag;", "array": "u8 newArray[16];"}
	runForEach(t, []string{"flag", "array"}, func(t *testing.T, name string) {
		c := startCConnection(t, cluster, compileWithPaddedPager(t, declarations[name]), name, "")
		require.Equal(t, "normal", c.runCommand("PRAGMA locking_mode=EXCLUSIVE"))
		require.Equal(t, "1", c.runCommand(createItems+";"+insertItem+";"+countItems))

		// The TEMP table makes the first phase store the commit, which needs the Pager's size.
		c.runCommand(fmt.Sprintf("ATTACH 'file:%s-other?vfs=picket' AS other; %s", name, createOtherItems))
		code := c.runCommand(fmt.Sprintf("try BEGIN; CREATE TEMP TABLE staging(value); %s; COMMIT", insertItems("entry", 1, 1)))
		require.Equal(t, strconv.Itoa(int(sqlite3.ErrIoErr)), code)
		require.Contains(t, c.runCommand("PRAGMA other.picket_last_error"), "unknown Pager structure")
		require.Equal(t, "0", c.runCommand("SELECT count(*) FROM entry"))

		c.runCommand("DETACH other;" + formatLocalAttach(filepath.Join(t.TempDir(), "other.db"), "other"))
		require.Equal(t, strconv.Itoa(int(sqlite3.ErrIoErr)), c.runCommand("try "+insertItem))
		require.Equal(t, "2", c.runCommand("DETACH other;"+insertItem+";"+countItems))
	})
}
