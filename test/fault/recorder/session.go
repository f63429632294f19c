package recorder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/test/fault/history"
)

// openRetryDelay keeps a writer whose opens fail at once from filling the history.
const openRetryDelay = 20 * time.Millisecond

// session is one connection of a writer.
type session struct {
	writer *writer
	id     int64
	isOpen bool
	isWAL  bool
	// head is the transaction that the session last read or committed.
	head int64
}

// runWorkload opens the database, runs transactions, and injects one random fault or none.
func (s *session) runWorkload(ctx context.Context) {
	lease := s.writer.recorder.options.Lease
	var fault sync.WaitGroup
	defer fault.Wait()
	killWriter := func() { s.writer.killProcess(s.id) }
	pauseWriter := func() { s.writer.pauseProcess(s.id, lease/2+rand.N(2*lease)) }
	injectFault := func(delay time.Duration, inject func()) {
		fault.Go(func() {
			time.Sleep(delay)
			inject()
		})
	}
	if rand.IntN(20) == 0 {
		injectFault(rand.N(lease), killWriter) // Often in the middle of the open.
	}
	if !s.openDatabase() || !s.readDatabase(history.Read) {
		return
	}
	duration := rand.N(2 * lease)
	switch rand.IntN(8) {
	case 0, 1, 2, 3:
		injectFault(duration, killWriter)
	case 4, 5:
		injectFault(duration, pauseWriter)
	case 6:
		// The writer is paused between operations, and then starts a read with a warm cache.
		if s.runOperations(ctx, duration) {
			pauseWriter()
			_ = s.readDatabase(history.Read) && s.runOperations(ctx, lease/4)
		}
		return
	}
	s.runOperations(ctx, duration+lease/4)
}

func (s *session) executeOperation(kind history.Kind, handleOutput func(string, *history.Event), statements ...string) bool {
	return s.writer.executeOperation(&history.Event{Kind: kind, Session: s.id}, handleOutput, statements...)
}

func (s *session) openDatabase() bool {
	if s.isOpen = s.executeOperation(history.Open, decodeOutput, "PRAGMA picket_status"); !s.isOpen {
		time.Sleep(openRetryDelay)
		return false
	}
	setJournalMode := func(output string, _ *history.Event) { s.isWAL = output == "wal" }
	return s.executeOperation(history.Configure, setJournalMode, generateSettings()...) &&
		s.executeOperation(history.Configure, nil, schemaStatements...)
}

func (s *session) readDatabase(kind history.Kind) bool {
	return s.executeOperation(kind, func(output string, event *history.Event) {
		decodeReadOutput(output, event)
		s.head = event.Transaction
	}, readStatement)
}

// closeDatabase also runs after a failed open, which may have left a connection.
func (s *session) closeDatabase() {
	if s.isOpen {
		s.executeOperation(history.Configure, decodeOutput, "PRAGMA picket_status")
	}
	s.executeOperation(history.Close, nil)
}

// runOperations reports whether the connection is still usable after duration.
func (s *session) runOperations(ctx context.Context, duration time.Duration) bool {
	for deadline := time.Now().Add(duration); ctx.Err() == nil && time.Now().Before(deadline); {
		if s.runOperation() {
			continue
		}
		// A connection that still reads after an error must have the right state, and goes on.
		// With the savepoint, ROLLBACK is valid whether or not SQLite has ended the transaction.
		if !s.executeOperation(history.Configure, nil, "SAVEPOINT cleanup", "ROLLBACK") || !s.readDatabase(history.Read) {
			return false
		}
	}
	return true
}

func (s *session) runOperation() bool {
	event := &history.Event{Kind: history.Commit, Session: s.id, Parent: s.head, IsWAL: s.isWAL}
	switch draw := rand.IntN(2000); {
	case draw < 1:
		return s.executeOperation(history.Configure, nil, "VACUUM")
	case draw < 5:
		return s.readDatabase(history.Read)
	case draw < 15:
		event.Kind, event.IsMultiStripe = history.Rollback, draw < 10
	case draw < 55:
		event.IsMultiStripe = true
	}
	isSuccess := s.writer.executeOperation(event, nil, generateTransaction(event)...)
	if isSuccess && event.Kind == history.Commit {
		s.head = event.Transaction
	}
	return isSuccess
}
