# The shell discarded writes after a blocked `.import`, and exited with 0

Found by models that tested the [check of the import's `COMMIT`](bug-connectors-still-hide-failed-commits.md). `.import` ignores the result of that `COMMIT`. If a lock or a deferred foreign key blocks it, the transaction stays open until the exit rolls it back.

| Case | Cause | Fix (`shell.c`) |
|---|---|---|
| The import is into a local file, and a Picket database is attached later | At the `COMMIT`, nothing showed that Picket would be written | After each statement, the extension notes whether the connection has an uncommitted Picket write. At the exit, such a write gives a message and status 1, unless a statement of the input began its transaction |
| The import follows `.trace` | `sqlite3_trace_v2` disables the profile callback, which sees the failed `COMMIT` | An authorizer and an update hook set the callback again |

The check is an exit handler, because the shell does not always close its connections, and a rollback hook runs only after the transaction's state is erased. A script that repairs the foreign key and commits, or rolls back, still exits with 0.

## Cost

A transaction that is older than the `.load` has an unknown origin, so uncommitted Picket writes in it also give status 1. The authorizer replaces an `.auth on` that precedes the `.load`.
A later `.auth` replaces the authorizer in turn, and a `WITHOUT ROWID` table calls no update hook. After both and `.trace`, a transaction can go unseen, and it gives status 1 if it is open at the close or the exit.

## Tests

`TestShellFailsIfWritesJoinABlockedImport`, and the traced cases of `TestShellExitsIfAnImportIsNotCommitted`. I also ran one case of each with the shell 3.53.4.
