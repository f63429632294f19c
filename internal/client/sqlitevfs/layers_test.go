package sqlitevfs

import (
	"debug/elf"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers lists the C files. Each uses only the symbols of the files before it.
var layers = [][]string{
	// The process and the transport.
	{"default_methods", "descriptors", "handoff", "thread_error", "fork", "sharing", "database_record", "agent_start", "agent_session", "agent_call", "call"},
	// What SQLite does not tell a VFS.
	{"file_index", "pager", "attached", "statement_kind", "trace_hook", "failed_transaction", "nested_failure", "retained_lock", "locking_mode", "serialize"},
	// Transactions, and the cases that need no call to the engine.
	{"queue", "run_ahead", "cache", "wal_index", "attachment", "lock_table", "commit", "local_guard", "late_attachment", "counters", "locks", "wal_locks"},
	// SQLite's files and the VFS.
	{"pragma", "superjournal", "journal", "database", "wal", "pathname", "open", "literal_uri", "vfs"},
}

// extensionLayers does the same for cmd/libpicket, which is above all of those.
var extensionLayers = [][]string{
	// The process.
	{"caller", "signals", "reservations", "runtime", "fork"},
	// The connectors.
	{"connector", "shell", "ruby", "php", "java", "java_step", "node_iterator", "node"},
	{"python_object", "python_lock", "python_connection", "python_rows", "python_commit", "python_execute", "python_script", "python"},
	// The entry points.
	{"host_detection", "connection", "extension"},
}

func TestCFilesCallOnlyLowerLayers(t *testing.T) {
	checkLayers(t, ".", slices.Concat(layers...))
	checkLayers(t, "../../../cmd/libpicket", slices.Concat(extensionLayers...))
}

func checkLayers(t *testing.T, directory string, names []string) {
	t.Helper()
	sourcePaths, err := filepath.Glob(filepath.Join(directory, "*.c"))
	require.NoError(t, err)
	definingFiles, usedSymbols := map[string]string{}, map[string][]string{}
	for _, sourcePath := range sourcePaths {
		name, objectPath := strings.TrimSuffix(filepath.Base(sourcePath), ".c"), filepath.Join(t.TempDir(), "object.o")
		require.Contains(t, names, name)
		output, err := exec.Command("cc", "-c", "-I.", "-o", objectPath, sourcePath).CombinedOutput()
		require.NoError(t, err, "%s", output)
		object, err := elf.Open(objectPath)
		require.NoError(t, err)
		symbols, err := object.Symbols()
		require.NoError(t, err)
		require.NoError(t, object.Close())
		for _, symbol := range symbols {
			if symbol.Section == elf.SHN_UNDEF {
				usedSymbols[name] = append(usedSymbols[name], symbol.Name)
			} else if elf.ST_BIND(symbol.Info) == elf.STB_GLOBAL {
				definingFiles[symbol.Name] = name
			}
		}
	}
	for index, name := range names {
		for _, symbol := range usedSymbols[name] {
			assert.Less(t, slices.Index(names, definingFiles[symbol]), index, "%s.c uses %s of %s.c", name, symbol, definingFiles[symbol])
		}
	}
}
