package sqlite_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// transientFailurePatches add PRAGMA picket_fail_N. A request is a check of the lease, which each call that reaches Go makes.
var transientFailurePatches = []harness.Patch{
	{Path: "internal/client/engine/file.go", Function: "publishState", Statement: "defer func() { f.state.NeedsEngine = true }()"},
	{
		Path: "internal/client/engine/database.go", Function: "CheckLease",
		Statement:    "if remainingRequestCount--; remainingRequestCount == 0 { injectedCount = 1; return quorum.ErrUnavailable }",
		Declarations: "var remainingRequestCount, injectedCount int",
	},
	{
		Path: "internal/client/engine/file.go", Function: "runPragma",
		Statement: `if _, err := fmt.Sscanf(name, "picket_fail_%d", &remainingRequestCount); err == nil { defer func() { injectedCount = 0 }(); return fmt.Sprint(injectedCount), nil }`,
	},
}

// SQLite runs statements of its own within these, and ignores their errors.
func TestFailureInNestedStatementSplitsNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/nested_failure.c"))
	const insertRow = "INSERT INTO item(value) VALUES ('new');"
	const updateBox = "UPDATE box SET low = 450, high = 451 WHERE id = 50"
	const connectBox = "SELECT count(*) FROM box; SELECT count(*) FROM area;"
	cases := map[string]struct {
		prefix, statement string
		knownResult       string
	}{
		"statistics":             {"BEGIN", insertRow, ""},
		"schema-reload":          {"BEGIN;" + insertRow + "SAVEPOINT batch; CREATE TABLE entry(value); ROLLBACK TO batch", insertRow, ""},
		"table-list":             {connectBox + "BEGIN;" + insertRow, "PRAGMA table_list", ""},
		"table-list-autocommit":  {connectBox, "PRAGMA table_list", ""},
		"table-list-lock":        {connectBox + "BEGIN", "PRAGMA table_list", ""},
		"fts-query":              {"BEGIN;" + insertRow, "SELECT * FROM note('text')", ""},
		"fts-lock":               {countItems + "; BEGIN", "SELECT * FROM note('text')", ""},
		"fts-insert":             {"BEGIN;" + insertRow, "INSERT INTO note VALUES ('new text')", ""},
		"fts-totals":             {"SELECT * FROM term('text')", "INSERT INTO term VALUES ('new text')", ""},
		"fts-totals-transaction": {"SELECT * FROM term('text'); BEGIN;" + insertRow, "INSERT INTO term VALUES ('new text')", ""},
		"fts-reset-interrupted":  {"SELECT * FROM term('text'); BEGIN; CREATE TABLE entry(value)", "INSERT INTO term VALUES ('new text')", "reopen"},
		"fts-reset-ignored":      {"SELECT * FROM term('text')", "INSERT INTO term VALUES ('new text')", "reopen"},
		"rtree-first-explain":    {"BEGIN;" + insertRow, "EXPLAIN QUERY PLAN DELETE FROM box WHERE id = 70", "rollback"},
		"alter-beside-view":      {"CREATE TEMP VIEW IF NOT EXISTS summary AS SELECT * FROM note", "ALTER TABLE item RENAME COLUMN id TO number", "1"},
		"fts4-insert":            {"BEGIN;" + insertRow, "INSERT INTO page VALUES ('new text')", ""},
		"integrity-check":        {"SELECT * FROM page; BEGIN;" + insertRow, "PRAGMA integrity_check(page); SELECT * FROM page", ""},
		"writable-schema":        {"PRAGMA writable_schema=ON", insertRow, "7"},
		"alter":                  {"BEGIN;" + insertRow, "ALTER TABLE item ADD COLUMN extra", ""},
		"alter-autocommit":       {countItems, "ALTER TABLE item ADD COLUMN extra", ""},
		"rtree-query":            {connectBox + "BEGIN;" + insertRow, "SELECT count(*) FROM box WHERE low > 500", ""},
		"rtree-read-only":        {connectBox + "BEGIN", "SELECT count(*) FROM box WHERE low > 500", ""},
		"rtree-update":           {connectBox, updateBox, ""},
		"rtree-transaction":      {"BEGIN; DELETE FROM box WHERE id BETWEEN 400 AND 470", updateBox, ""},
		"rtree-plain-update":     {"SELECT count(*) FROM area", "UPDATE area SET low = 450, high = 451 WHERE id = 50", ""},
		"table-list-rtree":       {"BEGIN;" + insertRow, "PRAGMA table_list", "reopen"},
		"rtree-first-query":      {countItems, "SELECT * FROM box WHERE id = 70", "reopen"},
		"rtree-first-delete":     {"BEGIN;" + insertRow, "DELETE FROM box WHERE id = 70", "reopen"},
	}
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		runForEach(t, slices.Sorted(maps.Keys(cases)), func(t *testing.T, name string) {
			command := cluster.NewCommand(programPath, extensionPath, fmt.Sprintf("file:%s-%s?vfs=picket", name, mode), mode, cases[name].prefix, cases[name].statement)
			command.Env = append(command.Env, "PICKET_LOG=off")
			results, knownResult := strings.Fields(runCommand(t, command)), cases[name].knownResult
			if name == "integrity-check" && slices.Contains(results, "checks-fts4") {
				knownResult = "9"
			}
			if knownResult != "" {
				var violation error
				if slices.Contains(results, knownResult) {
					violation = fmt.Errorf("the results are %v, expected SQLITE_IOERR on a connection that recovers", results)
				}
				knownbug.ExpectFailure(t, "an outage within a nested statement has another code, or needs a reopen", violation)
			}
			allowedResults := []string{"0", "10", "checks-fts4", knownResult}
			if knownResult == "rollback" {
				allowedResults = append(allowedResults, "reopen")
			}
			require.Subset(t, allowedResults, results)
		})
	})
}

// The cache is full of changed pages, so each page of the statistics spills one. Those writes count as requests here.
func TestSpillInNestedStatementSplitsNoTransaction(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const checkLease = "if err := f.database.CheckLease(); err != nil { return err }"
	extensionPath := harness.BuildPatchedExtension(t, append(slices.Clone(transientFailurePatches),
		harness.Patch{Path: "internal/client/engine/queue.go", Function: "drainQueue", Statement: checkLease})...)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/nested_failure.c"))
	prefix := "BEGIN;" + insertItems("item", 100, 600) + "; PRAGMA cache_size=1; SAVEPOINT batch; CREATE TABLE entry(value); ROLLBACK TO batch"
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		command := cluster.NewCommand(programPath, extensionPath, fmt.Sprintf("file:%s?vfs=picket", mode), mode, prefix, insertItem)
		command.Env = append(command.Env, "PICKET_LOG=off")
		results := strings.Fields(runCommand(t, command))
		require.Subset(t, []string{"0", "7", "10", "checks-fts4"}, results)
		var violation error
		if slices.Contains(results, "7") {
			violation = fmt.Errorf("the results are %v, expected SQLITE_IOERR", results)
		}
		knownbug.ExpectFailure(t, "a failed spill in a schema load gives SQLITE_NOMEM", violation)
	})
}

// The outage ends with the failed request.
func TestStatementAfterFailedReadBesideCursor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/failed_read.c"))
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		runForEach(t, []string{"DEFERRED", "IMMEDIATE"}, func(t *testing.T, kind string) {
			command := cluster.NewCommand(programPath, extensionPath, fmt.Sprintf("file:%s-%s?vfs=picket", kind, mode), mode, "BEGIN "+kind)
			command.Env = append(command.Env, "PICKET_LOG=off")
			result := strings.TrimSpace(runCommand(t, command))
			require.Contains(t, []string{"0", "10"}, result)
			var violation error
			if result != "0" {
				violation = fmt.Errorf("a query after the outage has the result %s, expected SQLITE_OK", result)
			}
			knownbug.ExpectFailure(t, "after a failed read, statements fail until the connection's cursors have ended", violation)
		})
	})
}
