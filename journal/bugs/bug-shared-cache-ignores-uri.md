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

## ATTACH beside an in-memory database

A shared in-memory database is listed under its bare name without any call of the VFS, so a lookup could still find one that had the same name and `vfs=picket`. `ATTACH` then attached it, and no write was stored.

The registration now makes two opens that fail in `xFullPathname`, one shared and one private, and so learns the return address of the lookup. That call gets a suffix too, and its result names nothing. `TestAttachWithNameOfSharedMemoryDatabase` fails without that.
If SQLite is built without optimization, or a VFS wraps Picket, that address is [further up the stack](bug-attach-finds-memory-database.md).

The lookup's only call to the VFS has the same arguments as the call that names a private cache. An earlier attempt gave both a constant suffix, which `xOpen` turned into a URI parameter in SQLite's copy of the name.
That fixed the case, but every VFS that wraps Picket then saw the suffix. A model that tested it appended a tenant's name in its wrapper, and two tenants silently shared one database. A wrapper that copied the name could not create one.
Cutting the suffix from the middle would not help a wrapper that hashes the name, so the attempt was undone.

A probe for the in-memory database was rejected: it would create that database, and so cause the fault for another thread.

## Cost

With `cache=shared`, connections have a cache each and lock each other with `SQLITE_BUSY`, and `sqlite3_db_filename` has the suffix.

## Tests

`TestHostProcess/request_shared_cache`, and `TestReaderConnections`, whose check of the refusal became a check of the snapshot's content.
