package bench

import (
	"fmt"
	"strings"
)

const (
	payloadSize = 200
	// counterBase keeps the counter at 4 bytes, so an update never changes a record's size.
	counterBase = 1_000_000_000
	// preloadRowCount bounds one transaction of the preload, and with it the spill file.
	preloadRowCount     = 1 << 18
	randomKeyExpression = "hex(randomblob(18))"
	// scanCacheScript saves a node read for each index entry while a database is filled or checked.
	scanCacheScript = "PRAGMA cache_size = -131072"
	warmCacheScript = "PRAGMA picket_warm_cache"
)

// formatConnectionScript returns the statements that configure a new connection, or "".
func (o *Options) formatConnectionScript() (script string) {
	if o.hasPools() || o.JobInterval > 0 {
		script = fmt.Sprintf("PRAGMA busy_timeout = %d;", poolBusyTimeout.Milliseconds())
	}
	if o.CacheKiB != 0 {
		script += fmt.Sprintf("PRAGMA cache_size = -%d", o.CacheKiB)
	}
	return script
}

// formatLetterPayload returns an expression for a payload that sorts among those of the transactions, which consist of lowercase letters.
func formatLetterPayload() string {
	const letterCount = 6
	return fmt.Sprintf("%shex(randomblob(%d))", strings.Repeat("char(97 + abs(random() % 26)) || ", letterCount), (payloadSize-letterCount)/2)
}

// listPreloadScripts returns one transaction for each preloadRowCount rows. They may be repeated after an error.
// With WorkloadIndex the payloads are in one event for each account, so that the indexes start at their full size.
// WorkloadCustomer has as many events in addition, which belong to random accounts.
func (o *Options) listPreloadScripts() (scripts []string) {
	payload := fmt.Sprintf("hex(randomblob(%d))", payloadSize/2)
	keyType, accountPayload := "INTEGER", payload
	if o.Workload == WorkloadIndex {
		keyType, accountPayload = "TEXT", "''"
	}
	for firstID := 0; firstID < o.RowCount; firstID += preloadRowCount {
		series := fmt.Sprintf("WITH RECURSIVE series(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM series LIMIT %d)", firstID, min(preloadRowCount, o.RowCount-firstID))
		script := fmt.Sprintf(`BEGIN IMMEDIATE;
			CREATE TABLE IF NOT EXISTS account(id INTEGER PRIMARY KEY, counter INTEGER, payload TEXT);
			CREATE TABLE IF NOT EXISTS event(id %s PRIMARY KEY, account_id INTEGER, payload TEXT);
			CREATE INDEX IF NOT EXISTS event_by_account ON event(account_id);
			%s INSERT OR IGNORE INTO account SELECT id, %d, %s FROM series;`, keyType, series, counterBase, accountPayload)
		addEvents := func(key, accountID, payload string) string {
			return scanCacheScript + ";" + script + fmt.Sprintf(`CREATE INDEX IF NOT EXISTS event_by_prefix ON event(substr(payload, 1, 16));
				%s INSERT OR IGNORE INTO event SELECT %s, %s, %s FROM series;`, series, key, accountID, payload)
		}
		switch o.Workload {
		case WorkloadIndex:
			script = addEvents(randomKeyExpression, "id", payload)
		case WorkloadCustomer:
			script = addEvents("id + 1", fmt.Sprintf("abs(random() %% %d)", o.RowCount), formatLetterPayload()) + expiredTableScript
		default:
		}
		scripts = append(scripts, script+"COMMIT")
	}
	return scripts
}
