# The first open hung without stdin, stdout or stderr

Found by a model that tested the connectors. After `program <&-`, or in a daemon that had closed a standard stream, `sqlite3_open_v2` never returned, and the process kept the lease.

## Cause

The eventfd of the hand-off got a descriptor below 3. Go's package `os` registers those with its poller as `os.Stdin`, `os.Stdout` and `os.Stderr`, so the second
registration failed. `ServeHandoffs` discarded that error and returned, and the next call waited forever.

## Fix

At the load, before the runtime starts, also in a forked child, and before each open, `descriptors.c` puts a read-only `/dev/null` on each closed standard descriptor, as SQLite's own VFS does.
Moving only the eventfd would have left the same descriptors to the poller, sockets and spill files, and the log would have been written into one of them.
If the poller refuses the eventfd for another reason, `ServeHandoffs` logs that and polls the queue every millisecond. No test reaches that path.

The cost is three `fcntl` calls for each open.

## Test

`TestHostProcess/close_standard_streams` closes each stream and all three before the load, and all three in a child after it.
