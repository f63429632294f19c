# Opens and imports that reported success for data that went elsewhere

## Problem

In 0.1.0 several ordinary inputs succeeded while the data went to another place than the user meant. Each has a test in
`test/sqlite/destination_test.go`, `serialize_test.go` or `test/adoption/resume_test.go` that fails on that release. Only the kept options were built;
the others were rejected from SQLite's source.

## ATTACH and VACUUM INTO

Both inherit the connection's VFS, so `VACUUM INTO '/backups/a.db'` put the backup into the cluster that it should protect.

| Option | Verdict |
|---|---|
| Send a name without `vfs=picket` to the local VFS | A program that attaches a Picket database by its plain name would silently get a new local file |
| Refuse every name without `vfs=picket` | Breaks that program, and `sqlite3_open_v2(name, ..., "picket")` |
| Refuse such a name only if it is attached, and its database is missing or empty | Kept |

`xOpen` gets the same flags from `ATTACH` as from `sqlite3_open_v2`. The connection is known only at `SQLITE_FCNTL_PDB`, whose result SQLite ignores.
So such a file is pending until then, and reports a refusal at its first `xFileSize`, which `ATTACH` calls to read the schema.

## A URI that SQLite takes for a path

| Option | Verdict |
|---|---|
| An automatic extension fails the open | Has the best message, but misses `ATTACH`, and runs after the file has been created |
| Register a wrapper as the default VFS | The connection that loads the extension keeps the old one, and so does its `ATTACH` |
| Replace `xOpen` of the default VFS | `sqlite3.h` forbids changes to a registered VFS |
| Override `open` with `xSetSystemCall` | Kept. The cause is only in `picket_last_error()`, as for any failed open |

## Unknown parameters

Refusing only near misses of `config` would pass `cfg` and `picket_config`. So the check accepts a list: the keys that SQLite's source reads up to 3.55,
Python's arguments, and any key with a leading underscore, which the Go drivers use.

## The shell

After a failed `.open` the shell opens a temporary database and exits with 0. A README command with `ATTACH` would fail properly, but scripts that
use `.open` would still lose their rows. The extension therefore fails that second open, in a program called `sqlite3`.
The first version reacted only to a failed `xOpen`. The test with nodes of an older release showed that the open can also fail later, when SQLite reads the header.
The rule is now: an attempt to open a Picket database, outside a statement, has not reached the automatic extension.

## sqlite3_serialize

SQLite before 3.55 replaces a page that it cannot read with zeros, and no result code of the VFS changes that. Zero pages also occur in valid databases, so the
image proves nothing. The Go driver compares the file's count of failed reads before and after the call. The extension [reads the pages in advance](bugs/bug-serialize-returns-corrupt-image.md).

## Resuming an import

A mark in the commit log would also recognize a database that has changed since its import. It needs a new record and checkpoint format, misses the imports of 0.1.0,
and would skip a file that has gained commits since. Comparing the content has none of these problems, and costs a read of each database whose size equals its file's.

## The space of a killed import

The first version ran in the leading monitor. That needs a monitor's certificate to open every database, a right that monitors should not have and no longer do.
A node has that right, because it stores the data. The first node that is up now lists the names every 12 leases, and opens one that has no database, no owner and an
unfinished log in two passes with the same epoch. It does so as an ordinary owner, so its reads of the log are answered by voters only, unlike those of a merge.
It leaves existing databases alone, because an open would fence an application that is only paused. A killed overwrite therefore keeps its chunks until the database's next open.
