# SQLITE_BUSY came before busy_timeout had ended

A model that followed up leads found it, in the rollback modes: with a timeout of 328 ms, a statement failed after about 260 ms.

A grant of the [lock queue](../lock-queue.md) ends a sleep of SQLite's busy handler early, but SQLite counts all of it. The queue adds the unused time to the next sleep. After the last sleep there is none, so the statement failed if it needed another lock that was held.

The rule is now that a granted statement is refused no lock before the counted time has passed:

- A write that is refused its shared lock queues for the write lock, so one grant gives it both. Before, all such writers were woken together, and all but one were refused again.
- After a sleep for the write lock, a refused exclusive lock waits once for the unused time, within the same call.

`TestWriterWaitsForSecondWriterUntilTimeout` and `TestWriterWaitsForReaderUntilTimeout` fail without the fix. They wrap the VFS's `xSleep`, and change the locks within the last sleep.

## What remains

The VFS cannot tell which of a connection's databases a statement writes. So the first rule applies only without an attached or temporary database. `TestKnownBugBusyErrorPrecedesTimeoutBesideTemporaryTable` shows the rest.

A grant also ends after 10 ms. If the thread has not run by then, another connection can take the lock, and after the last sleep the statement fails early (`TestKnownBugBusyErrorPrecedesTimeoutAfterExpiredGrant`).

## Failed attempts

The first rule applied to every write. A model that tested the fix found that `INSERT INTO temp.copy SELECT` then waited behind all writers, and failed 14 times of 15 instead of never. `TestCopyToTemporaryTableWaitsOnlyForTheSharedLock` shows that.

The first version had a second thread-local structure of 16 bytes. Each forked generation loads a copy of the library, and takes that much more of glibc's static TLS, so the 17th generation could not open a database. `TestHostAtItsLimits` showed it. The flag now shares the existing structure.

## Cost

`SQLITE_BUSY` can come 1 ms late, and a `COMMIT` that follows such a `BEGIN IMMEDIATE` within 100 ms can wait that unused time longer. A saturated pool was [no slower](../cost-of-the-0.3.1-fixes.md).
