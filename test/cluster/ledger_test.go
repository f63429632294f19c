// Package cluster_test checks the promises against real processes, sockets and disks.
package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// pageTable has one row on each page. Every period-th transaction rewrites all its rows.
type pageTable struct {
	name             string
	rowCount, period int
}

var (
	// wideTable makes a commit of 300 pages.
	wideTable = pageTable{"wide", 300, 2}
	// chunkedTable makes a commit that exceeds one message.
	chunkedTable = pageTable{"chunked", 1500, 10}
)

// ledger is a workload and the model of its database. Each transaction inserts
// one entry with a random token, and writes that token to the tables that are due.
type ledger struct {
	tables []pageTable
	// tokens has the token of each acknowledged transaction.
	tokens []int64
	// pendingToken is that of the transaction whose outcome is unknown, or 0.
	pendingToken int64
	// commitCount may be read while another goroutine commits.
	commitCount atomic.Int64
}

// formatFiller returns an SQL expression of 8*repeatCount bytes that depends on the row's id and on token.
func formatFiller(token string, repeatCount int) string {
	return fmt.Sprintf("replace(hex(zeroblob(%d)), '00', printf('%%08x', (id * 2654435761 + %s) %% 4294967296))", repeatCount, token)
}

// formatSeries returns an SQL table with a column id of count values from first.
func formatSeries(first, count int) string {
	return fmt.Sprintf("(WITH RECURSIVE series(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM series LIMIT %d) SELECT id FROM series)", first, count)
}

const (
	entryFillerCount = 25
	pageFillerCount  = 450
)

func createLedger(client *harness.Client, tables ...pageTable) *ledger {
	statements := []string{
		"BEGIN",
		"CREATE TABLE entry(id INTEGER PRIMARY KEY, token INTEGER, filler TEXT)",
		"CREATE INDEX entry_by_token ON entry(token)",
	}
	for _, table := range tables {
		statements = append(statements,
			fmt.Sprintf("CREATE TABLE %s(id INTEGER PRIMARY KEY, filler TEXT)", table.name),
			fmt.Sprintf("INSERT INTO %s SELECT id, %s FROM %s", table.name, formatFiller("0", pageFillerCount), formatSeries(1, table.rowCount)))
	}
	client.MustExecute(append(statements, "COMMIT")...)
	return &ledger{tables: tables}
}

// startTransaction returns the statements of the next transaction, without its COMMIT.
func (l *ledger) startTransaction() []string {
	id := len(l.tokens) + 1
	l.pendingToken = 1 + rand.Int64N(1<<30)
	token := strconv.FormatInt(l.pendingToken, 10)
	statements := []string{
		"BEGIN IMMEDIATE",
		fmt.Sprintf("INSERT INTO entry SELECT id, %s, %s FROM (SELECT %d AS id)", token, formatFiller(token, entryFillerCount), id),
	}
	for _, table := range l.tables {
		if id%table.period == 0 {
			statements = append(statements, fmt.Sprintf("UPDATE %s SET filler = %s", table.name, formatFiller(token, pageFillerCount)))
		}
	}
	return statements
}

func (l *ledger) acknowledgeTransaction() {
	l.tokens, l.pendingToken = append(l.tokens, l.pendingToken), 0
	l.commitCount.Add(1)
}

// finishTransaction executes statements and COMMIT.
func (l *ledger) finishTransaction(client *harness.Client, statements ...string) error {
	_, err := client.Execute(append(statements, "COMMIT")...)
	if err == nil {
		l.acknowledgeTransaction()
	}
	return err
}

func (l *ledger) commitTransaction(client *harness.Client) error {
	return l.finishTransaction(client, l.startTransaction()...)
}

func (l *ledger) mustCommit(t *testing.T, client *harness.Client, commitCount int) {
	t.Helper()
	for range commitCount {
		if err := l.commitTransaction(client); err != nil {
			t.Fatalf("commit %d: %v", len(l.tokens)+1, err)
		}
	}
}

// verifyDatabase checks that the database has exactly the acknowledged transactions, and
// the pending one wholly or not at all. The first call decides which, forever.
func (l *ledger) verifyDatabase(t *testing.T, client *harness.Client) (isPendingPresent bool) {
	t.Helper()
	isPendingPresent = l.pendingToken != 0 && client.MustExecute("SELECT count(*) FROM entry") == strconv.Itoa(len(l.tokens)+1)
	if isPendingPresent {
		l.acknowledgeTransaction()
	}
	l.pendingToken = 0
	var weightedSum int64
	for index, token := range l.tokens {
		weightedSum += int64(index+1) * token
	}
	client.ExpectOutput(
		fmt.Sprintf("SELECT count(*), coalesce(sum(id * token), 0), count(*) FILTER (WHERE filler != %s) FROM entry", formatFiller("token", entryFillerCount)),
		fmt.Sprintf("%d|%d|0", len(l.tokens), weightedSum))
	for _, table := range l.tables {
		token := "0"
		if lastID := len(l.tokens) / table.period * table.period; lastID > 0 {
			token = strconv.FormatInt(l.tokens[lastID-1], 10)
		}
		client.ExpectOutput(
			fmt.Sprintf("SELECT count(*), sum(filler = %s) FROM %s", formatFiller(token, pageFillerCount), table.name),
			fmt.Sprintf("%d|%[1]d", table.rowCount))
	}
	client.ExpectOutput("PRAGMA integrity_check", "ok")
	return isPendingPresent
}
