# A refused transaction over several databases was stored by half

A model that reran the limits in the journal found it. With three databases and `BEGIN IMMEDIATE`, readers saw the row of a refused transaction, and a crash kept it.
A local file in WAL mode committed although the Picket half failed.

## Cause

With a super-journal SQLite ignores the errors of the second phase, so the first database committed at once, and a second commit undid it.
A local file in WAL mode shows no change before its commit frame, which can precede every call to the VFS.

## Fix

- Beside a Picket main database the super-journal is Picket's. Its deletion is SQLite's commit point and can report an error, so it now stores the commit.
- Beside a local main database the VFS gets no such call. The commit is refused if a later database could still be refused or write to a file. No commit is ever undone.
- `local_wal.c` replaces `xWrite` of each local WAL, and refuses a frame while a Picket database of the connection is known to have changes.
  A WAL that SQLite has yet to open is refused its write lock instead. Opening it with a nested read was rejected: inside a backup, the end of that statement would commit the destination.

Refusing in Picket's own first phase was rejected, because an earlier local file has committed by then, so each such transaction would keep one half.

## What remains

A local file with `journal_mode=OFF` is not guarded. Any refusal makes SQLite roll back, and without a journal the pages that it has spilled stay, which corrupts the file.
Only the commit shows whether both databases change, so no refusal can precede that spill.

Nor is a local WAL file that precedes a Picket database whose changes are unknown when that file commits: one in WAL mode, or one with a journal in memory that `BEGIN EXCLUSIVE` has locked.
SQLite calls no method for a change in its page cache. The first version counted the write lock as a change. A model that tested the fix showed that this refused
`BEGIN IMMEDIATE` transactions that only read the Picket database, which the manual promises. `TestWriteBesideUnguardedLocalFile` shows all three cases.

## Cost

With a local main database, `BEGIN IMMEDIATE` counts as a change of a later database in WAL mode. With a Picket main database, two in WAL mode and two local files, which was refused, it now commits.

## Tests

`TestTwoDatabasesWithSuperJournal`, `TestLocalSuperJournalStoresNothingThatIsUndone`, `TestWriteBesideLocalWALIsRefused` and `TestOpenStatementReadsNoRefusedCommit` fail without the fix.
