package recorder

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const (
	// With payloadExpression, largeRowCount rows take about 2.5 MB, and smallRowCount rows 150 KB.
	largeRowCount = 1024
	smallRowCount = maxStride
	// payloadExpression is the payload of a row with the value %[1]s. Its size varies, so pages split, overflow and are freed.
	payloadExpression = "printf('%%d%%.*c', %[1]s, 100 + (%[1]s) * 7919 %% 4200, char(65 + (%[1]s) %% 26))"
	// A multi-stripe transaction changes every row whose ID is a multiple of a stride of at most maxStride per largeRowCount rows.
	maxStride = 64
)

var (
	rollbackJournalModes = []string{"DELETE", "TRUNCATE", "PERSIST", "MEMORY"}
	journalModes         = append([]string{"WAL", "WAL", "WAL"}, rollbackJournalModes...)
)

// database is a name, and the size of the table that all of its writers assume.
type database struct {
	name     string
	rowCount int64
}

// listSchemaStatements returns statements that change nothing in a database that has the schema. The initial digest is 0.
func (d database) listSchemaStatements() []string {
	return []string{
		"BEGIN IMMEDIATE",
		"CREATE TABLE IF NOT EXISTS head(transaction_id INTEGER NOT NULL)",
		"CREATE TABLE IF NOT EXISTS cell(id INTEGER PRIMARY KEY, value INTEGER NOT NULL, payload TEXT NOT NULL)",
		"CREATE INDEX IF NOT EXISTS cell_value ON cell(value)",
		fmt.Sprintf(`WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < %d)
		INSERT INTO cell SELECT id, 0, %s FROM series WHERE NOT EXISTS (SELECT * FROM head)`, d.rowCount, fmt.Sprintf(payloadExpression, "0")),
		"INSERT INTO head SELECT 0 WHERE NOT EXISTS (SELECT * FROM head)",
		"COMMIT",
	}
}

// buildReadStatement returns a query for the fields of a history.Event, from one snapshot of every page.
func (d database) buildReadStatement() string {
	return fmt.Sprintf(`SELECT json_object(
	'transaction', (SELECT transaction_id FROM head),
	'digest', sum(id * value),
	'damage', iif(count(*) = %[1]d AND sum(payload = %[2]s) = %[1]d, '', 'missing or invalid rows')
		|| (SELECT ifnull(group_concat(integrity_check), '') FROM pragma_integrity_check WHERE integrity_check != 'ok')) FROM cell`,
		d.rowCount, fmt.Sprintf(payloadExpression, "value"))
}

// readErrorPattern matches damage that has valid rows, and an integrity_check whose first finding is SQLITE_IOERR_READ.
// SQLite reports that error as a row, and its other findings then follow from the unread pages.
var readErrorPattern = regexp.MustCompile(`^\*\*\* in database main \*\*\*\n[^\n]*(unable to get the page\. error code=266|failed to get page)`)

// decodeOutput copies the fields of a JSON object from a read or PRAGMA picket_status to event.
func decodeOutput(output string, event *history.Event) {
	if err := json.Unmarshal([]byte(output), event); err != nil {
		event.Damage = fmt.Sprintf("output %q: %v", output, err)
	}
}

// decodeReadOutput is decodeOutput for a read. After a read error in integrity_check, the
// transaction and the digest are still results that must be right. Only an audit needs the whole check.
func decodeReadOutput(output string, event *history.Event) {
	decodeOutput(output, event)
	if !readErrorPattern.MatchString(event.Damage) {
		return
	}
	event.Message, event.Damage = event.Damage, ""
	if event.Kind == history.Audit {
		event.Code = sqlclient.CodeIOError
	}
}

// generateSettings returns a connection's PRAGMA statements.
func generateSettings() []string {
	return []string{
		"PRAGMA synchronous = " + chooseElement([]string{"OFF", "NORMAL", "FULL"}),
		fmt.Sprintf("PRAGMA cache_size = %d", chooseElement([]int{10, 2000})),
	}
}

// generateTransaction completes event, and returns the statements that add a random increment to the value of some rows.
func (d database) generateTransaction(event *history.Event) []string {
	increment, firstID := 1+rand.Int64N(1000), 1+rand.Int64N(d.rowCount)
	lastID, stride := min(d.rowCount, firstID+rand.Int64N(3)), int64(1)
	if event.IsMultiStripe {
		stride = (1 + rand.Int64N(1+rand.Int64N(maxStride))) * max(d.rowCount/largeRowCount, 1)
		firstID, lastID = stride, d.rowCount
		event.IsLarge = d.rowCount/stride >= largeRowCount/2
	}
	for id := firstID; id <= lastID; id += stride {
		event.Digest += id * increment
	}
	event.Transaction = generateID()
	value := fmt.Sprintf("value + %d", increment)
	return []string{
		"BEGIN IMMEDIATE",
		fmt.Sprintf("UPDATE cell SET value = %s, payload = %s WHERE id BETWEEN %d AND %d AND id %% %d = 0",
			value, fmt.Sprintf(payloadExpression, value), firstID, lastID, stride),
		fmt.Sprintf("UPDATE head SET transaction_id = %d", event.Transaction),
		string(event.Kind),
	}
}

// generateID returns a positive ID that is unique among all recorders.
func generateID() int64 { return 1 + rand.Int64N(1<<63-1) }

func chooseElement[T any](elements []T) T { return elements[rand.IntN(len(elements))] }
