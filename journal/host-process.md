# The Go runtime inside another program

## Problem

`libpicket.so` brings a Go runtime into Python, Node.js or C. A C library plus a local daemon would avoid everything
below, but adds two process switches to each commit and a second thing to run. It was not built.

| Hazard | Evidence | Handling |
|---|---|---|
| Workers forked before loading share `math/rand`'s seed, which Go takes from `AT_RANDOM` | A parent could not open a database after its child: the nodes saw one owner token. Two live workers would have taken each other's lease | Tokens are seeded from `crypto/rand` |
| A child forked after loading has no runtime threads | A prototype hung | `pthread_atfork` sets a flag, and the C glue returns `SQLITE_IOERR`. Its own opens now get [a new runtime](fork.md) |
| A handler without `SA_ONSTACK` runs on a goroutine's small stack | Without the handling, `testdata/host.c` dies | In 0.1.0 each open added the flag to existing handlers. [host-signals.md](host-signals.md) replaces that |
| Go's threads take a signal that the host blocks for `sigwait` | Without the handling, SIGTERM ends the process | They start with all signals blocked |
| `atexit` handlers of the host may still use a database | `testdata/host.c` commits from one | Leases are released in a destructor, which runs later |
| A panic on a background goroutine ends the process | A panicking completion or `Network` in the tests of `transport` and `quorum` | Package `panics`. A poller closes the one connection, a renewal or reacquisition fails its sessions, and a checkpoint is retried |

## Not solved

- A Go program has no exit hook, so it releases a lease only on `Close`.
- A fatal error of the Go runtime, such as running out of memory, is not a panic and ends the host.

## Two ways to commit to the wrong place

Both came from walk-throughs by models that were new to the project, after all fault tests had passed.

**The environment.** Go's `os.Getenv` reads a copy that it takes from the process's initial array. A Python program that set `PICKET_CONFIG` itself was ignored, unless it
only replaced an inherited value before the load. Every test had passed the variable to a child process. The extension now calls the C library's `getenv`, which Go's `os.Setenv` also updates.

**An empty name.** For `file:?vfs=picket` SQLite creates a temporary database without calling the VFS. The only hook is an automatic extension, which runs for each new connection.
A temporary and an in-memory database both have an empty file name, so it tells them apart by `PRAGMA journal_mode`. My first version rejected every error of that statement, which
includes a shared in-memory database with a locked schema. The check ends with `sqlite3_shutdown`, and `ATTACH ''` cannot have one, because `VACUUM` uses it.
