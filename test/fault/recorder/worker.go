package recorder

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pumice-fleetworks/picket/test/fault/history"
)

const selectParent = "SELECT json_object('parent', transaction_id) FROM head"

// workerConnection is a connection with share=host. Only SQLite's locks order its transactions with those of other workers,
// and it can outlast an ownership. So each transaction reads its parent and its epoch from the database.
type workerConnection struct {
	host   *host
	writer *writer
	index  int
	isWAL  bool
	// session identifies the host and the epoch of the last transaction.
	session int64
}

func (c *workerConnection) newEvent(kind history.Kind) *history.Event {
	return &history.Event{Kind: kind, Session: c.session, Connection: c.index, IsWAL: c.isWAL, UsesAgent: true}
}

func (c *workerConnection) executeStatements(statements ...string) bool {
	return c.writer.executeOperation(c.newEvent(history.Configure), nil, statements...)
}

// runTransactions returns when the process has ended. The connection stays open after most errors.
func (c *workerConnection) runTransactions() {
	for !c.writer.hasEnded.Load() {
		for isUsable := c.openDatabase(); isUsable && rand.IntN(50) > 0; {
			if !c.runTransaction() {
				// With the savepoint, ROLLBACK is valid whether or not SQLite has ended the transaction.
				isUsable = c.executeStatements("SAVEPOINT cleanup", "ROLLBACK") && rand.IntN(4) > 0
			}
		}
		c.executeStatements()
		time.Sleep(openRetryDelay)
	}
}

func (c *workerConnection) openDatabase() bool {
	journalMode := chooseElement(rollbackJournalModes)
	if c.isWAL {
		journalMode = "WAL"
	}
	statements := append(generateSettings(), "PRAGMA journal_mode = "+journalMode)
	if _, hasSchema := c.host.readDatabases.Load(c.writer.database.name); !hasSchema {
		statements = append(statements, c.writer.database.listSchemaStatements()...)
	}
	return c.executeStatements(statements...)
}

// readSession runs within a transaction. The first such operation of each session is its history.Open.
func (c *workerConnection) readSession(start time.Duration) bool {
	return c.writer.executeOperation(c.newEvent(history.Configure), func(output string, event *history.Event) {
		decodeOutput(output, event)
		c.session = int64(event.Epoch)*int64(len(c.host.options.Hosts)) + int64(c.host.index)
		event.Session, event.LogGroup = c.session, nil
		if _, isKnown := c.host.agentSessions.LoadOrStore(fmt.Sprintln(event.Database, c.session), nil); !isKnown {
			event.Kind, event.Process, event.Start = history.Open, c.host.agentID.Load(), start
			c.host.readDatabases.Store(event.Database, nil)
		}
	}, "PRAGMA picket_status")
}

func (c *workerConnection) runTransaction() bool {
	begin, previousSession, isRead := c.newEvent(history.Configure), c.session, rand.IntN(8) == 0
	beginStatement := "BEGIN IMMEDIATE"
	// What a write transaction reads counts once its COMMIT has succeeded, also if it has changed nothing.
	isProvisionalRead := !isRead && rand.IntN(16) == 0
	if isRead || rand.IntN(8) == 0 {
		beginStatement = "BEGIN"
	}
	if !c.writer.executeOperation(begin, decodeOutput, beginStatement, selectParent) || !c.readSession(begin.Start) {
		return false
	}
	if isRead || isProvisionalRead {
		event := c.newEvent(history.Read)
		if c.session != previousSession { // The snapshot may be older than the epoch.
			event.Kind, event.Source, event.Session = history.View, history.Worker, 0
		}
		query := c.writer.database.buildReadStatement()
		decodeRead := func(output string, event *history.Event) {
			decodeReadOutput(output, event)
			event.Start = begin.Start
		}
		if isRead {
			return c.writer.executeOperation(event, decodeRead, query) && c.executeStatements("ROLLBACK")
		}
		var result string
		return c.writer.executeOperation(c.newEvent(history.Configure), func(output string, _ *history.Event) { result = output }, query) &&
			c.writer.executeOperation(event, func(_ string, event *history.Event) { decodeRead(result, event) }, "COMMIT")
	}
	event := c.newEvent(history.Commit)
	event.Parent, event.IsMultiStripe = begin.Parent, rand.IntN(5) == 0
	if rand.IntN(20) == 0 {
		event.Kind = history.Rollback
	}
	isSuccess := c.writer.executeOperation(event, nil, c.writer.database.generateTransaction(event)[1:]...)
	if isSuccess && event.Kind == history.Commit {
		c.host.commitCount.Add(1)
	}
	return isSuccess
}
