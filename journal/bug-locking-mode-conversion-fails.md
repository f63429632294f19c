# The conversion of `locking_mode=EXCLUSIVE` failed or changed other databases

A model that tested [the fix for exclusive mode](bug-exclusive-mode-hides-transactions.md) from Python found three faults on connections with attachments:

- After an authorizer denied PRAGMAs, a fenced owner read old rows, and every write in WAL mode failed.
- After `VACUUM`, a local file that was set to `EXCLUSIVE` was not locked, or one that was set to `NORMAL` stayed locked.
- An unqualified `NORMAL` did not release an attachment that was set to `EXCLUSIVE` by name.

## Cause

The VFS takes a database out of SQLite's exclusive mode with a nested PRAGMA at its next transaction. It took a denial of that PRAGMA to mean normal mode.
During a schema load SQLite accepts only the unqualified PRAGMA, which sets every database. And the file control of a PRAGMA does not say whether it names a schema.

## Fix

- In-memory and temporary attachments have no locking mode, so with only those SQLite never enters exclusive mode.
- If the VFS knows that SQLite may be in that mode, a denied or ignored PRAGMA fails the transaction with `SQLITE_AUTH`.
- The VFS loads the schemas before it lets SQLite enter that mode, and runs no unqualified PRAGMA after `NORMAL`.
- Before `NORMAL` on a Picket main database, the VFS returns the mode of each idle attachment that was set by name to SQLite. The next conversion shows whether the PRAGMA has ended it.

## What remains

| Case | Why | Test |
|---|---|---|
| With attached files, the refusing authorizer fails statements | Only a PRAGMA changes the pager's mode, and no call reaches the VFS between the host's PRAGMA and the authorizer. Treating `main.locking_mode` as unqualified would avoid it, but would lock files that the host shares | `TestAuthorizerHidesNoTransaction` |
| With a main database that is not on Picket, that authorizer still allows stale reads | The host's PRAGMA never reaches the VFS, so both modes look alike. A refusal would fail every such connection, also in normal mode | `TestAuthorizerWithLocalMain` |
| A schema load can apply the default mode to every database | `sqlite3TwoPartName` refuses a schema name then, so the modes can be neither read nor restored. Skipping the conversion would allow stale reads after a repeated `EXCLUSIVE` | `TestSchemaLoadKeepsNormalModeOfLocalMain` |
| With a main database that is not on Picket, an unqualified `NORMAL` misses an attachment that was set by name | That PRAGMA changes nothing that the VFS can read | `TestUnqualifiedNormalModeReleasesNamedAttachment` |

These alternatives were rejected from SQLite's source, and not built. The last case also applies to an attachment that is inside a transaction.

## Cost

`EXCLUSIVE` on a Picket main database with attached files loads the schemas at once, where the next statement would.

## Tests

`TestAuthorizerHidesNoTransaction`, `TestSchemaLoadKeepsExclusiveModeOfLocalFile` and `TestUnqualifiedNormalModeReleasesNamedAttachment` fail without the fix.
