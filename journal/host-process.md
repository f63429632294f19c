# The Go runtime inside another program

## Problem

`libpicket.so` brings a Go runtime into Python, Node.js or C. A C library plus a local daemon would avoid everything
below, but adds two process switches to each commit and a second thing to run. It was not built.

| Hazard | Evidence | Handling |
|---|---|---|
| Workers forked before loading share `math/rand`'s seed, which Go takes from `AT_RANDOM` | A parent could not open a database after its child: the nodes saw one owner token. Two live workers would have taken each other's lease | Tokens are seeded from `crypto/rand` |
| A child forked after loading has no runtime threads | A prototype hung | `pthread_atfork` sets a flag, and the C glue returns `SQLITE_IOERR` |
| A handler without `SA_ONSTACK` runs on a goroutine's small stack | Without the handling, `testdata/host.c` dies | Each open adds the flag to existing handlers. Blocking signals around callbacks would cost two system calls each |
| Go's threads take a signal that the host blocks for `sigwait` | Without the handling, SIGTERM ends the process | Two constructors block all signals while the runtime starts |
| `atexit` handlers of the host may still use a database | `testdata/host.c` commits from one | Leases are released in a destructor, which runs later |
| A panic on a background goroutine ends the process | A panicking completion or `Network` in the tests of `transport` and `quorum` | Package `panics`. A poller closes the one connection, a renewal or reacquisition fails its sessions, and a checkpoint is retried |

## Not solved

- A Go program has no exit hook, so it releases a lease only on `Close`.
- A fatal error of the Go runtime, such as running out of memory, is not a panic and ends the host.
- A handler without `SA_ONSTACK` that is installed after the last open is unprotected.
