# A Go runtime for a forked child

## Problem

Under `gunicorn --preload`, Django's settings load the extension in the master. A worker has none of the Go runtime's threads, so each of its requests failed with `SQLITE_IOERR`.

## Options

| Option | Outcome |
|---|---|
| Tell users to load the extension in a hook after the fork | That was 0.1.0's rule, and its own Django example broke it |
| Start the runtime at the first open | Not enough: it fails again once the master runs a query at start-up. It is done [for another reason](bugs/bug-closed-descriptors-after-load.md) |
| Restart the runtime in the child | Not built. Its heap and scheduler are in an unknown state |
| Load a second copy of the library, and register its VFS | Not built. SQLite has already chosen the old VFS when the child's first open arrives |
| Load a second copy, and use only its request queue | Chosen. No host thread enters Go, so one pointer connects the old glue to the new runtime |

`dlopen` recognizes a file by its name and by its inode, so the copy is a memory file with a name that no ancestor has used. It omits the debug information, and takes 9 MB in each worker.
A child that only calls `exec` pays nothing. A commit pays one more load of a pointer, and no lock or system call.

A handle of the parent could name another file in the new runtime. Each file therefore refers to a copy of the VFS structure that has the process's number of forks, and an inherited one still fails.

The tests cover three generations of children, two of which close every descriptor first.
