package sqlite_test

import (
	"fmt"
	"math/rand/v2"

	"github.com/mattn/go-sqlite3"
)

const (
	connectionCount = 3
	// closeCommand closes a connection. The next statement opens it again.
	closeCommand = ".close"
)

var (
	generatedSchema = []string{
		"CREATE TABLE plain(id INTEGER PRIMARY KEY, value TEXT)",
		"CREATE TABLE indexed(id INTEGER PRIMARY KEY, value TEXT)",
		"CREATE INDEX by_value ON indexed(value)",
	}
	dumpStatement = "SELECT * FROM plain UNION ALL SELECT * FROM indexed UNION ALL SELECT 0, name FROM sqlite_schema"
)

// generator produces random statements from a seed.
type generator struct{ *rand.Rand }

func (g generator) chooseOption(options ...string) string { return options[g.IntN(len(options))] }

// generateSize returns a value in [1, 2^maxExponent] whose logarithm is roughly uniform.
func (g generator) generateSize(maxExponent int) int { return 1 + g.IntN(1<<g.IntN(maxExponent+1)) }

func (g generator) generateWrite() string {
	table := g.chooseOption("plain", "indexed")
	modulus := g.generateSize(7)
	filter := fmt.Sprintf("WHERE id %% %d = %d", modulus, g.IntN(modulus))
	switch g.IntN(12) {
	case 0, 1, 2, 3:
		return insertItems(table, g.generateSize(8), g.generateSize(13))
	case 4, 5:
		return fmt.Sprintf("UPDATE %s SET value = '%d' || substr(value, %d) %s", table, g.Uint32(), g.generateSize(6), filter)
	case 6, 7:
		return fmt.Sprintf("DELETE FROM %s %s", table, filter)
	case 8:
		return fmt.Sprintf("DELETE FROM %[1]s WHERE id NOT IN (SELECT id FROM %[1]s ORDER BY id DESC LIMIT %d)", table, g.generateSize(9))
	case 9: // Violates the primary key after changing some rows.
		return fmt.Sprintf("UPDATE OR %s %s SET id = -1 - id %% %d, value = upper(value)", g.chooseOption("ABORT", "FAIL", "ROLLBACK"), table, g.generateSize(7))
	case 10:
		return g.chooseOption("CREATE INDEX IF NOT EXISTS by_size ON plain(length(value))", "DROP INDEX IF EXISTS by_size")
	default:
		return g.chooseOption("VACUUM", "PRAGMA incremental_vacuum", "ANALYZE", "REINDEX")
	}
}

// In Debian's SQLite 3.40, a connection that fails to enter exclusive mode on a
// local file keeps blocking all others. Picket behaves as newer releases do.
func (g generator) generateLockingMode() string {
	if _, version, _ := sqlite3.Version(); g.IntN(5) == 0 && version >= 3050000 {
		return "EXCLUSIVE"
	}
	return "NORMAL"
}

func (g generator) generatePragma() string {
	return "PRAGMA " + g.chooseOption(
		"journal_mode="+g.chooseOption("WAL", "WAL", "WAL", "DELETE", "TRUNCATE", "PERSIST", "MEMORY"),
		"journal_mode="+g.chooseOption("WAL", "DELETE"),
		"synchronous="+g.chooseOption("OFF", "NORMAL", "FULL", "EXTRA"),
		"locking_mode="+g.generateLockingMode(),
		"auto_vacuum="+g.chooseOption("NONE", "FULL", "INCREMENTAL"),
		"secure_delete="+g.chooseOption("ON", "OFF", "FAST"),
		fmt.Sprint("page_size=", 512<<g.IntN(8)),
		fmt.Sprint("cache_size=", g.generateSize(7)),
		fmt.Sprint("cache_size=", g.generateSize(3)),
		fmt.Sprint("wal_autocheckpoint=", g.generateSize(10)),
		fmt.Sprint("journal_size_limit=", g.generateSize(20)),
		"wal_checkpoint("+g.chooseOption("PASSIVE", "FULL", "RESTART", "TRUNCATE")+")",
		"wal_checkpoint",
		"shrink_memory",
	)
}

func (g generator) generateStatement() string {
	switch percent := g.IntN(100); {
	case percent < 32:
		return g.generateWrite()
	case percent < 50:
		return g.chooseOption(dumpStatement, "SELECT count(*), max(value) FROM indexed", "PRAGMA quick_check", "PRAGMA page_count", "PRAGMA freelist_count")
	case percent < 57:
		return g.chooseOption("BEGIN", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE")
	case percent < 65:
		return g.chooseOption("SAVEPOINT ", "ROLLBACK TO ", "RELEASE ") + g.chooseOption("first", "second")
	case percent < 80:
		return g.chooseOption("COMMIT", "COMMIT", "ROLLBACK")
	case percent < 97:
		return g.generatePragma()
	default:
		return closeCommand
	}
}
