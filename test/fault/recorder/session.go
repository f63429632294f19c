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

// commitsPerStatus is the mean number of commits between two samples of a log's group.
const commitsPerStatus = 8

// session is one ownership of a database, from the open of a writer's first connection to its close.
type session struct {
	writer *writer
	id     int64
	isOpen bool
	isWAL  bool

	// writeMutex orders the transactions of the connections, and guards the fields below.
	writeMutex sync.Mutex
	// head is the transaction that the session last read or committed. It is unknown if hasFailed.
	head      int64
	hasFailed bool
}

// runWorkload opens the database and runs transactions. The first writer of a process also injects one random fault or none.
func (s *session) runWorkload(ctx context.Context) {
	w := s.writer
	timeScale := w.recorder.options.TimeScale
	injectsFaults := w == w.writers[0]
	var fault sync.WaitGroup
	defer fault.Wait()
	injectFault := func(delay time.Duration, inject func()) {
		fault.Go(func() {
			time.Sleep(delay)
			w.recorder.awaitProcessFaults()
			inject()
		})
	}
	if injectsFaults && rand.IntN(20) == 0 {
		injectFault(rand.N(timeScale), w.killProcess) // Often in the middle of the open.
	}
	if !s.openDatabase() || !s.readHead(history.Read, 0) {
		return
	}
	if rand.IntN(4) == 0 {
		defer s.startSecondConnection(ctx)()
	}
	duration := rand.N(2 * timeScale)
	switch draw := rand.IntN(8); {
	case !injectsFaults:
	case draw < 4:
		injectFault(duration, w.killProcess)
	case draw < 6:
		injectFault(duration, w.pauseProcess)
	case draw < 7:
		// The connection is paused between operations, and then starts a read with a warm cache.
		if s.runOperations(ctx, duration) {
			w.pauseProcess()
			_ = s.readDatabase(s.newEvent(history.Read, 0)) && s.runOperations(ctx, timeScale/4)
		}
		return
	}
	s.runOperations(ctx, duration+timeScale/4)
}

// startSecondConnection runs transactions between those of the first connection, and reads during them.
func (s *session) startSecondConnection(ctx context.Context) (closeConnection func()) {
	ctx, cancel := context.WithCancel(ctx)
	var operations sync.WaitGroup
	// If the first connection has failed, the second has taken a new lease and is not part of the session.
	if s.configureConnection(1, nil, generateSettings()...) && s.configureConnection(0, nil, "PRAGMA picket_check_connection") {
		operations.Go(func() {
			for ctx.Err() == nil && s.runOperation(1) {
				if rand.IntN(50) == 0 {
					s.readDatabase(s.newEvent(history.Read, 1))
				}
			}
		})
	}
	return func() {
		cancel()
		operations.Wait()
		s.configureConnection(1, nil)
	}
}

func (s *session) newEvent(kind history.Kind, connection int) *history.Event {
	return &history.Event{Kind: kind, Session: s.id, Connection: connection}
}

func (s *session) configureConnection(connection int, handleOutput func(string, *history.Event), statements ...string) bool {
	return s.writer.executeOperation(s.newEvent(history.Configure, connection), handleOutput, statements...)
}

func (s *session) recordStatus(connection int) bool {
	return s.configureConnection(connection, decodeOutput, "PRAGMA picket_status")
}

func (s *session) openDatabase() bool {
	event := s.newEvent(history.Open, 0)
	event.RequestsHandover = s.writer.requestsHandover
	if s.isOpen = s.writer.executeOperation(event, decodeOutput, "PRAGMA picket_status"); !s.isOpen {
		time.Sleep(openRetryDelay)
		return false
	}
	setJournalMode := func(output string, _ *history.Event) { s.isWAL = output == "wal" }
	return s.configureConnection(0, setJournalMode, append(generateSettings(), "PRAGMA journal_mode = "+chooseElement(journalModes))...) &&
		s.configureConnection(0, nil, s.writer.database.listSchemaStatements()...)
}

func (s *session) readDatabase(event *history.Event) bool {
	return s.writer.executeOperation(event, decodeReadOutput, s.writer.database.buildReadStatement())
}

// readHead reads the database while no other connection writes.
func (s *session) readHead(kind history.Kind, connection int) bool {
	event := s.newEvent(kind, connection)
	if !s.readDatabase(event) {
		return false
	}
	s.head = event.Transaction
	s.writer.recorder.readDatabases.Store(s.writer.database.name, nil)
	return true
}

// closeDatabase also runs after a failed open, which may have left a connection.
func (s *session) closeDatabase() {
	if s.isOpen {
		s.recordStatus(0)
	}
	s.writer.executeOperation(s.newEvent(history.Close, 0), nil)
}

// runOperations reports whether the first connection is still usable after duration.
func (s *session) runOperations(ctx context.Context, duration time.Duration) bool {
	for deadline := time.Now().Add(duration); ctx.Err() == nil && time.Now().Before(deadline); {
		if !s.runOperation(0) {
			return false
		}
	}
	return true
}

// runOperation reports whether the session is still usable.
func (s *session) runOperation(connection int) bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.hasFailed && !s.executeRandomOperation(connection) {
		s.hasFailed = !s.recoverFromError(connection)
	}
	return !s.hasFailed
}

// recoverFromError reports whether the connection still reads. It must then have the right state, and goes on.
func (s *session) recoverFromError(connection int) bool {
	setCause := func(output string, event *history.Event) { event.Cause = output }
	s.writer.executeOperation(s.newEvent(history.Diagnose, connection), setCause, "PRAGMA picket_last_error")
	// With the savepoint, ROLLBACK is valid whether or not SQLite has ended the transaction.
	return s.configureConnection(connection, nil, "SAVEPOINT cleanup", "ROLLBACK") && s.readHead(history.Read, connection)
}

func (s *session) newCommitEvent(connection int) *history.Event {
	event := s.newEvent(history.Commit, connection)
	event.Parent, event.IsWAL = s.head, s.isWAL
	return event
}

func (s *session) executeRandomOperation(connection int) bool {
	event := s.newCommitEvent(connection)
	switch draw := rand.IntN(2000); {
	case draw < 1:
		return s.configureConnection(connection, nil, "VACUUM")
	case draw < 5:
		return s.readHead(history.Read, connection)
	case draw < 15:
		event.Kind, event.IsMultiStripe = history.Rollback, draw < 10
	case draw < 55:
		event.IsMultiStripe = true
	case draw < 57:
		return s.configureConnection(connection, nil, "PRAGMA picket_drop_cache")
	}
	return s.executeTransaction(event)
}

func (s *session) executeTransaction(event *history.Event) bool {
	isSuccess := s.writer.executeOperation(event, nil, s.writer.database.generateTransaction(event)...)
	if isSuccess && event.Kind == history.Commit {
		s.head = event.Transaction
		s.writer.recorder.commitCount.Add(1)
		if s.writer.recorder.options.UsesStreams && rand.IntN(commitsPerStatus) == 0 {
			return s.recordStatus(event.Connection)
		}
	}
	return isSuccess
}
