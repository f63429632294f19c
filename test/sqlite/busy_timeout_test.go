package sqlite_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The last sleep of SQLite's busy handler lasts from 228 to 328 ms. The write lock becomes free during it, and a reader
// then blocks the commit. No event marks that sleep, so the test repeats a round in which the scheduler has missed it.
func TestKnownBugBusyErrorPrecedesTimeout(t *testing.T) {
	t.Parallel()
	const busyTimeout, lockDuration, maxRoundCount = 328 * time.Millisecond, 260 * time.Millisecond, 100
	configPath := startCluster(t).ClientConfigPath
	waiter, writer, reader := newDriverExecutor(t, configPath, "orders"), newDriverExecutor(t, configPath, "orders"), newDriverExecutor(t, configPath, "orders")
	waiter.expectOutput(t, "", "PRAGMA journal_mode=DELETE", fmt.Sprint("PRAGMA busy_timeout=", busyTimeout.Milliseconds()), createItems)
	reader.expectOutput(t, "0", "BEGIN", countItems)
	var violation error
	for round := 0; round < maxRoundCount && violation == nil; round++ {
		writer.expectOutput(t, "", "BEGIN IMMEDIATE")
		startTime := time.Now()
		insert := waiter.startCall("INSERT INTO item DEFAULT VALUES")
		time.Sleep(lockDuration)
		writer.expectOutput(t, "", "ROLLBACK")
		_, err := insert.waitForResult()
		require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
		if duration := time.Since(startTime); duration < busyTimeout {
			violation = fmt.Errorf("SQLITE_BUSY after %v, with a busy_timeout of %v", duration, busyTimeout)
		}
	}
	knownbug.ExpectFailure(t, "SQLITE_BUSY comes before busy_timeout ends", violation)
}
