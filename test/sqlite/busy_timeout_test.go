package sqlite_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const (
	// maxBusyDelay is the longest sleep of SQLite's busy handler.
	maxBusyDelay = 100 * time.Millisecond
	// extendedBusyDelay replaces a sleep that a grant is expected to end, so that no scheduling delay resembles a full sleep.
	extendedBusyDelay = time.Minute

	createTemporaryCopy = "CREATE TEMP TABLE copy(id)"
	// downgradeToReservedLock admits readers, and keeps refusing the write lock.
	downgradeToReservedLock = "ROLLBACK; BEGIN IMMEDIATE"
)

// lockWait has the arguments of last_sleep.c.
type lockWait struct {
	lastSleepDuration                     time.Duration
	waiterSetup, readerSetup, writerSetup string
	statement, beforeSleep, afterSleep    string
}

// runStatement requires expectedCode, and returns an error if it precedes the end of the last sleep.
func (w lockWait) runStatement(t *testing.T, expectedCode int) (earlyResult error) {
	t.Helper()
	output := runCommand(t, startCluster(t).NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/last_sleep.c")), harness.BuildExtension(t),
		fmt.Sprint(w.lastSleepDuration.Milliseconds()), "PRAGMA journal_mode=DELETE;"+createItems+";"+w.waiterSetup, w.readerSetup, w.writerSetup,
		w.statement, w.beforeSleep, w.afterSleep))
	var code int
	var microseconds int64
	_, err := fmt.Sscan(output, &code, &microseconds)
	require.NoError(t, err, output)
	require.Equal(t, expectedCode, code)
	if duration := time.Duration(microseconds) * time.Microsecond; duration < w.lastSleepDuration {
		return fmt.Errorf("result code %d after %v of a last sleep of %v", code, duration, w.lastSleepDuration)
	}
	return nil
}

// The waiter is granted the write lock in its last sleep, and is then refused the exclusive lock.
func TestWriterWaitsForReaderUntilTimeout(t *testing.T) {
	t.Parallel()
	require.NoError(t, lockWait{
		lastSleepDuration: maxBusyDelay, readerSetup: "BEGIN;" + countItems, writerSetup: "BEGIN IMMEDIATE",
		statement: "INSERT INTO item DEFAULT VALUES", beforeSleep: "ROLLBACK",
	}.runStatement(t, sqlclient.CodeBusy))
}

// The shared lock becomes available in the last sleep, and the write lock does not.
func TestWriterWaitsForSecondWriterUntilTimeout(t *testing.T) {
	t.Parallel()
	require.NoError(t, lockWait{
		lastSleepDuration: maxBusyDelay, writerSetup: "BEGIN EXCLUSIVE", statement: "BEGIN IMMEDIATE", beforeSleep: downgradeToReservedLock,
	}.runStatement(t, sqlclient.CodeBusy))
}

func TestTwoWaitersOwnTheWriteLockOneAtATime(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/two_waiters.c"))
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), "file:"+mode+"?vfs=picket", "PRAGMA journal_mode="+mode+";"+createItems))
	})
}

func TestWriterIsGrantedTheWriteLockInItsLastSleep(t *testing.T) {
	t.Parallel()
	require.Error(t, lockWait{
		lastSleepDuration: extendedBusyDelay, writerSetup: "BEGIN EXCLUSIVE", statement: "BEGIN IMMEDIATE", beforeSleep: "ROLLBACK",
	}.runStatement(t, 0), "no grant has ended the sleep")
}

// The statement writes, but only reads the database. It must not wait for the write lock, which the writer keeps.
func TestCopyToTemporaryTableWaitsOnlyForTheSharedLock(t *testing.T) {
	t.Parallel()
	require.Error(t, lockWait{
		lastSleepDuration: extendedBusyDelay, waiterSetup: createTemporaryCopy, writerSetup: "BEGIN EXCLUSIVE",
		statement: "INSERT INTO copy SELECT rowid FROM item", beforeSleep: downgradeToReservedLock,
	}.runStatement(t, 0), "no grant has ended the sleep")
}

func TestKnownBugBusyErrorPrecedesTimeoutBesideTemporaryTable(t *testing.T) {
	t.Parallel()
	for name, waiterSetup := range map[string]string{"temporary": createTemporaryCopy, "attached": "ATTACH ':memory:' AS other"} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "SQLITE_BUSY comes before busy_timeout ends beside another database", lockWait{
				lastSleepDuration: extendedBusyDelay, waiterSetup: waiterSetup, writerSetup: "BEGIN EXCLUSIVE",
				statement: "BEGIN IMMEDIATE", beforeSleep: downgradeToReservedLock,
			}.runStatement(t, sqlclient.CodeBusy))
		})
	}
}

// The waiter's thread does not run until its grant has expired and the writer has taken the write lock again.
func TestKnownBugBusyErrorPrecedesTimeoutAfterExpiredGrant(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "SQLITE_BUSY comes before busy_timeout ends if the grant of the last sleep expires", lockWait{
		lastSleepDuration: extendedBusyDelay, writerSetup: "BEGIN IMMEDIATE", statement: "BEGIN IMMEDIATE", beforeSleep: "ROLLBACK", afterSleep: "BEGIN IMMEDIATE",
	}.runStatement(t, sqlclient.CodeBusy))
}
