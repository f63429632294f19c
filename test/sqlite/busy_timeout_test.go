package sqlite_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The last sleep of SQLite's busy handler lasts from 228 to 328 ms. No event marks it, so a scheduler that misses it
// makes a round pass without a check of the early grant.
const (
	lastSleepEnd      = 328 * time.Millisecond
	earlyGrantTime    = 260 * time.Millisecond
	timeoutRoundCount = 3
)

// startBusyCall returns a function that waits for statement, and fails the test after an early SQLITE_BUSY.
func startBusyCall(t *testing.T, waiter executor, statement string) (waitForResult func() error) {
	t.Helper()
	var duration time.Duration
	call := executor(func(statements ...string) (string, error) {
		defer func(startTime time.Time) { duration = time.Since(startTime) }(time.Now())
		return waiter(statements...)
	}).startCall(statement)
	return func() error {
		_, err := call.waitForResult()
		if err != nil {
			require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
			require.GreaterOrEqual(t, duration, lastSleepEnd)
		}
		return err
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
		require.Error(t, waitForResult())
	}
}

// Both waiters are first refused the shared lock, and only one can have the write lock.
func TestWriterWaitsForSecondWriterUntilTimeout(t *testing.T) {
	t.Parallel()
	connections := openBusyConnections(t)
	writer, waiters := connections[0], connections[1:]
	for range timeoutRoundCount {
		writer.expectOutput(t, "", "BEGIN EXCLUSIVE")
		results := []func() error{startBusyCall(t, waiters[0], "BEGIN IMMEDIATE"), startBusyCall(t, waiters[1], "BEGIN IMMEDIATE")}
		time.Sleep(earlyGrantTime)
		writer.expectOutput(t, "", "ROLLBACK")
		errs := []error{results[0](), results[1]()}
		require.NotEqual(t, []error{nil, nil}, errs)
		for index, err := range errs {
			if err == nil {
				waiters[index].expectOutput(t, "", "ROLLBACK")
			}
		}
	}
}
