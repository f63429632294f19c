# The conversion of `locking_mode=EXCLUSIVE` failed or changed other databases

A model that tested [the fix for exclusive mode](bug-exclusive-mode-hides-transactions.md) from Python found three faults on connections with attachments:

- After an authorizer denied PRAGMAs, a fenced owner read old rows, and every write in WAL mode failed.
- After `VACUUM`, a local file that was set to `EXCLUSIVE` was not locked, or one that was set to `NORMAL` stayed locked.
- An unqualified `NORMAL` did not release an attachment that was set to `EXCLUSIVE` by name.

The first fix left four cases: `SQLITE_AUTH` under that authorizer, stale reads under it with a main database that is not on Picket, the default mode on every database after a schema load,
and the missed `NORMAL` with such a main database.

## Cause

The VFS took a database out of SQLite's exclusive mode with nested PRAGMAs. An authorizer can refuse them, and during a schema load SQLite accepts only the unqualified one, which sets every database.
And an unqualified `NORMAL` changed nothing that the VFS could read. No public call reads or sets the mode without a statement, so three versions of that design each left cases.

## Fix

The VFS reads and writes the flag in SQLite's `Pager` (`pager.h`). It clears the flag at the start of each transaction and sets it again at the end. Between transactions SQLite runs the PRAGMA itself,
so its scope, the default for later attachments and the result column are SQLite's. The conversions, the delegation and the schema loads are gone.

The structure is private. The fields that are used have the same offsets in the sources of 3.39.2, 3.54.1 and 3.55.0, and `pager.c` verifies three pointers across them for each database.
With another layout a Picket main database works and declines exclusive mode. A Picket database that is attached to another kind, and a write beside a local file, get `SQLITE_IOERR` with the cause. `TestUnknownPagerLayoutIsRefused` shows that with a padded `Pager`.
The fuzzer also ran on 3.42, 3.45, 3.47, 3.50 and 3.52.

A differential fuzzer with lock probes found no difference from local files in 992 sequences. With PRAGMAs inside transactions, on `SQLITE_DEBUG` builds, results were equal in 1,240 sequences.
Locks differed in 51 of 691: 49 with the documented scope of `EXCLUSIVE` inside a transaction of a Picket main database, and 2 where a WAL was free after `EXCLUSIVE` inside a transaction that was rolled back.

## An unqualified NORMAL inside a transaction

An unqualified `NORMAL` inside a transaction of an attached database writes 0 over the cleared flag. If the mode came from the default, one query of the default shows that at the next transaction.
If it was set by name, the PRAGMA changes no byte of the connection, and with a Picket main database its file control equals that of `main.locking_mode=NORMAL`. The database then stayed locked
against the process's other connections. Leaving the flag set would hide the end of the transaction.
So a trace callback reads the text of each statement during the transactions of such a database. A program that sets its own callback within the transaction displaces that one, and must name the database.
`TestUnqualifiedNormalModeInsideTransaction` fails without it.

## Cost

The VFS depends on a private structure. Each transaction of an attached Picket database in exclusive mode runs `PRAGMA locking_mode`, and ignores its failure. If the mode was set by name, it also installs the trace callback.

## Tests

`TestAuthorizerHidesNoTransaction`, `TestAuthorizerWithLocalMain`, `TestSchemaLoadKeepsNormalModeOfLocalMain`, `TestUnqualifiedNormalModeReleasesNamedAttachment` and `TestExclusiveModeAppliesToLaterAttachment` fail without the fix.
