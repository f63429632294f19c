# A refused transaction over several databases was stored by half

A model that reran the limits in the journal found it. With three databases and `BEGIN IMMEDIATE`, readers saw the row of a refused transaction, and a crash kept it.
A local file in WAL mode committed although the Picket half failed.

## Cause

With a super-journal SQLite ignores the errors of the second phase, so the first database committed at once, and a second commit undid it.
A local file in WAL mode shows no change before its commit frame, which can precede every call to the VFS.

## Fix

- Beside a Picket main database the super-journal is Picket's. Its deletion is SQLite's commit point and can report an error, so it now stores the commit.
- Beside a local main database the VFS gets no such call. The commit is refused if a later database could still be refused or write to a file. No commit is ever undone.
- The state of [SQLite's pager](bug-locking-mode-conversion-fails.md#fix) shows whether a database has changes, in every journal mode.
- The write lock of a Picket database puts a guard on each local file (`local_guard.c`). It refuses a WAL's commit frame, or the first write with `journal_mode=OFF`, while a Picket database of the writing connection has changes.

The first version took changes from journal headers, and so missed `journal_mode=OFF` and a local WAL before a Picket WAL. Counting the write lock as a change refused `BEGIN IMMEDIATE` transactions that only read the Picket database.
It also refused the writes of other connections that shared the local file's cache, as a model that tested the clients showed. `TestSharedLocalCacheCommitsBesideOtherConnection` covers an open transaction.
A guard that was found through its file's `pMethods` crashed a test program that copies those methods, so guards are found by the file's address.

A model that tested the VFS found three more faults of the guard:

| Fault | Fix | Test |
|---|---|---|
| After a failed commit, an open statement kept the Picket database's pager in its error state, and local writes were refused | That state counts as unchanged, because SQLite fails its commit before any first phase | `TestLocalWALCommitsAfterFailedCommit` |
| A read spilled another connection's pages from a shared cache, and the refusal failed both transactions | A WAL's other frames pass, because a rollback undoes them | `TestSpillOfSharedLocalCacheIsNotRefused` |
| After a rollback that exclusive mode had hidden, the exemption of an unjournaled file outlasted its transaction | It ends when the pager's data version changes | `TestUnjournaledWriteAfterHiddenRollbackIsRefused` |

Refusing in Picket's own first phase was rejected, because an earlier local file has committed by then, so each such transaction would keep one half.

## What remains

A local file with `journal_mode=OFF` is exempt once it has spilled pages before the Picket database's first change, or before that database could guard it because it was attached later.
The old content of those pages is gone, and a refusal makes SQLite or the program roll back, which corrupts the file. So both commits proceed. `TestWriteBesideSpilledUnjournaledFile` shows it.
The spill can precede every call to the VFS in that transaction. Refusing or delaying all spills was rejected: it would fail, or hold in memory, each large export from Picket to such a file.

The same holds for [the spill that a read causes in a shared cache](bug-shared-cache-spill-is-refused.md).

## Cost

A transaction that changes a Picket database and a local file in WAL mode or with `journal_mode=OFF` must be split. Each write to a guarded WAL inspects the connection's databases.

## Tests

`TestTwoDatabasesWithSuperJournal`, `TestLocalSuperJournalStoresNothingThatIsUndone`, `TestWriteBesideLocalWALIsRefused`, `TestWriteBesideUnjournaledFileIsRefused`, `TestUnchangedLaterWALDoesNotRefuseCommit` and `TestOpenStatementReadsNoRefusedCommit` fail without the fix.
