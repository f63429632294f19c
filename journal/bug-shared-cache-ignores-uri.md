# With a shared cache, a snapshot URI opened the live database

Found by a model that read this journal for admitted faults, and then shown on the programs. With the live database open under `cache=shared`,
`snapshot=LABEL&cache=shared` read the live rows, and a `DELETE` through it deleted them. `mode=ro` and `config=` were ignored too.

## Cause

`sqlite3BtreeOpen` looks a shared cache up by the VFS and the result of `xFullPathname`, which was the bare name. On a match it calls no `xOpen`, so no check ran.

## Fix

A shared open calls `xFullPathname` twice: for the lookup, and for the name of the new cache. A private open calls it once. `pathname.c` gives a unique suffix to
each call after a thread's first, until `xOpen`. No cache therefore has a name that a lookup can produce. The suffix starts with a tab, which `xFullPathname` refuses in its input.
This also covers `SQLITE_OPEN_SHAREDCACHE`, `sqlite3_enable_shared_cache` and `ATTACH`. The refusal of `snapshot` with `cache=shared` is gone.

Rejected from SQLite's source, and not built:

| Option | Fault |
|---|---|
| Put the parameters into the path | `xFullPathname` may get a plain string, and a new connection would still join a failed one |
| A suffix on every call | It changes `sqlite3_db_filename` for all programs |
| Refuse in `xOpen` | SQLite removes the shared flag before that call |

## A shared in-memory database of the same name

A shared in-memory database is listed under its bare name without any call of the VFS, so a lookup still found one that had the same name and `vfs=picket`, and writes were not stored.
The automatic extension refused such an open, but does not run for `ATTACH`.

The lookup's call to the VFS has the same arguments as the call that names a private cache, so both now get a constant suffix. `xOpen` removes it from SQLite's copy of the name.
The parameters and the journal's name follow in the same block and cannot move, so the suffix becomes the URI parameter `_=1`, which the VFS drops. The refusal is gone, because such an open now gets the Picket database.

A probe for the in-memory database was rejected: it would create that database, and so cause the fault for another thread.

## Cost

With `cache=shared`, connections have a cache each and lock each other with `SQLITE_BUSY`, and `sqlite3_db_filename` has the suffix.
Without it, `sqlite3_uri_key` lists the parameter `_`, and `sqlite3_filename_journal` and `sqlite3_filename_wal` have the constant suffix.

## Tests

`TestHostProcess/request_shared_cache`, `TestAttachWithNameOfSharedMemoryDatabase`, and `TestReaderConnections`, whose check of the refusal became a check of the snapshot's content.
