# Exports, clones and snapshots contained rows that `secure_delete` had deleted

A model that tested the extension found it with `auto_vacuum=FULL`, WAL mode and a second, idle connection. A model that tested the clients later showed the same after a kill during a shrinking commit in a rollback mode.

## Cause

SQLite does not overwrite the pages that it truncates. Beside another connection, a WAL commit left them in the volume for older snapshots, until a later commit or checkpoint.
In a rollback mode the truncation was a second commit. Exports, clones and snapshots copy the whole volume.

## Fix

Each commit includes its truncation; [bug-failed-commit-is-stored.md](bug-failed-commit-is-stored.md) has the rollback modes. In WAL mode the truncated pages become pre-images in the owner's process,
and the main file keeps its size for older snapshots. The checkpoint no longer commits anything.

Cutting the copy at the header's page count was rejected: an export must equal an imported file byte for byte, and a clone shares the source's blocks.
A tail that release 0.2.0 has left therefore stays until a `VACUUM`.

The first version in the rollback modes truncated only a database that had shrunk. A model that tested the VFS then exported 8.1 MiB of an 8 KiB database: a transaction had spilled new pages,
removed them with `ROLLBACK TO` or `auto_vacuum`, and been stored in its first phase. Such a commit now ends at the size to which SQLite's second phase will truncate the file.

## Cost

Beside another connection, a shrinking WAL commit reads the pages that it truncates, and spills them to `TMPDIR`, as it does the pages that it changes. This was not measured.

## Tests

`TestShrinkingWALCommitKeepsNoDeletedRows`, `TestShrinkingTransactionIsOneCommit` and `TestShrinkingToPreviousSizeKeepsNoSpilledPages` fail without the fix. `TestShrinkingWALCommitKeepsSizeOfSnapshot` commits between a reader's lock and its `xFileSize`.

## Bytes after the last page

A model that tested the last fix imported a file with zeros after its last page. With `auto_vacuum`, a commit in the first phase kept the 792 deleted rows that it had spilled into them, because the VFS assumed that SQLite never truncates such bytes.
Release 0.2.0 did not have it.

The first attempt always truncated to the header's size under `auto_vacuum`. A model that tested it kept a cursor open, so that SQLite still believed in the removed bytes, and did not extend the file for a later free page.
The database was then malformed, so the attempt was undone.

The VFS now reads no header. It applies SQLite's own condition to the `Pager`: the file is truncated to `dbSize` if `dbFileSize` exceeds that.
With an unknown layout of that structure, a commit that must be stored in its first phase is refused.
`TestAutoVacuumKeepsNoSpilledPagesAfterTheLastPage` fails without the fix, and `TestCommitKeepsBytesAfterTheLastPageAsSQLiteDoes` with the first attempt.
