package sqlite_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The last sleep of SQLite's busy handler lasts from 228 to 328 ms. No event marks it, so a scheduler that misses it
// makes a round pass without a check of the early grant.
const (
	lastSleepEnd      = 328 * time.Millisecond
	earlyGrantTime    = 260 * time.Millisecond
	timeoutRoundCount = 3
)

// startBusyCall returns a function that waits for statement, and whose error reports an early SQLITE_BUSY.
func startBusyCall(t *testing.T, waiter executor, statement string) (waitForResult func() (isBusy bool, violation error)) {
	t.Helper()
	var duration time.Duration
	call := executor(func(statements ...string) (string, error) {
		defer func(startTime time.Time) { duration = time.Since(startTime) }(time.Now())
		return waiter(statements...)
	}).startCall(statement)
	return func() (bool, error) {
		_, err := call.waitForResult()
		if err == nil {
			return false, nil
		}
		require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
		if duration < lastSleepEnd {
			return true, fmt.Errorf("SQLITE_BUSY after %v, with a busy_timeout of %v", duration, lastSleepEnd)
		}
		return true, nil
	}
}

func openBusyConnections(t *testing.T) (connections [3]executor) {
	t.Helper()
	configPath := startCluster(t).ClientConfigPath
	for index := range connections {
		connections[index] = newDriverExecutor(t, configPath, "orders")
	}
	connections[0].expectOutput(t, "", "PRAGMA journal_mode=DELETE", createItems)
	for _, connection := range connections {
		connection.expectOutput(t, "0", fmt.Sprint("PRAGMA busy_timeout=", lastSleepEnd.Milliseconds()), countItems)
	}
	return connections
}

func TestWriterWaitsForReaderUntilTimeout(t *testing.T) {
	t.Parallel()
	connections := openBusyConnections(t)
	waiter, writer, reader := connections[0], connections[1], connections[2]
	reader.expectOutput(t, "0", "BEGIN", countItems)
	for range timeoutRoundCount {
		writer.expectOutput(t, "", "BEGIN IMMEDIATE")
		waitForResult := startBusyCall(t, waiter, "INSERT INTO item DEFAULT VALUES")
		time.Sleep(earlyGrantTime)
		writer.expectOutput(t, "", "ROLLBACK")
		isBusy, violation := waitForResult()
		require.True(t, isBusy)
		require.NoError(t, violation)
	}
}

// The statement writes, but only reads the database. It must not wait for the write lock, which a second writer keeps.
// A grant lasts 10 ms, so a late thread can miss it in a round.
func TestCopyToTemporaryTableWaitsOnlyForTheSharedLock(t *testing.T) {
	t.Parallel()
	const maxRoundCount = 10
	connections := openBusyConnections(t)
	firstWriter, secondWriter, reader := connections[0], connections[1], connections[2]
	reader.expectOutput(t, "", "PRAGMA busy_timeout=1000", "CREATE TEMP TABLE copy(id)")
	secondWriter.expectOutput(t, "60000", "PRAGMA busy_timeout=60000")
	for range maxRoundCount {
		firstWriter.expectOutput(t, "", "BEGIN EXCLUSIVE")
		begin := secondWriter.startCall("BEGIN EXCLUSIVE")
		time.Sleep(earlyGrantTime) // The queue reports no arrival.
		insert := reader.startCall("INSERT INTO copy SELECT rowid FROM item")
		time.Sleep(earlyGrantTime)
		firstWriter.expectOutput(t, "", "ROLLBACK")
		_, err := insert.waitForResult()
		executor(begin.waitForResult).expectOutput(t, "")
		secondWriter.expectOutput(t, "", "ROLLBACK")
		if err == nil {
			return
		}
	}
	t.Fatalf("the statement has failed in all %d rounds", maxRoundCount)
}

// competeForWriteLock refuses two waiters the shared lock until their last sleep. Only one can then have the write lock.
func competeForWriteLock(t *testing.T, connections [3]executor) (violation error) {
	t.Helper()
	writer, waiters := connections[0], connections[1:]
	writer.expectOutput(t, "", "BEGIN EXCLUSIVE")
	results := []func() (bool, error){startBusyCall(t, waiters[0], "BEGIN IMMEDIATE"), startBusyCall(t, waiters[1], "BEGIN IMMEDIATE")}
	time.Sleep(earlyGrantTime)
	writer.expectOutput(t, "", "ROLLBACK")
	var owners []executor
	for index, waitForResult := range results {
		isBusy, err := waitForResult()
		if violation = errors.Join(violation, err); !isBusy {
			owners = append(owners, waiters[index])
		}
	}
	require.LessOrEqual(t, len(owners), 1)
	for _, owner := range owners {
		owner.expectOutput(t, "", "ROLLBACK")
	}
	return violation
}

func TestWriterWaitsForSecondWriterUntilTimeout(t *testing.T) {
	t.Parallel()
	connections := openBusyConnections(t)
	for range timeoutRoundCount {
		require.NoError(t, competeForWriteLock(t, connections))
	}
}

func TestKnownBugBusyErrorPrecedesTimeoutBesideTemporaryTable(t *testing.T) {
	t.Parallel()
	connections := openBusyConnections(t)
	for _, connection := range connections {
		connection.expectOutput(t, "", "CREATE TEMP TABLE copy(id)")
	}
	var violation error
	for round := 0; round < 100 && violation == nil; round++ {
		violation = competeForWriteLock(t, connections)
	}
	knownbug.ExpectFailure(t, "SQLITE_BUSY comes before busy_timeout ends beside another database", violation)
}
