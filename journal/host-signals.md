# The host's signals and address space

## Problem

A Node.js program that only started child processes after an open aborted in the Go runtime. libuv installs its `SIGCHLD` handler late and without
`SA_ONSTACK`, so the handler ran on a goroutine's stack. `test/sqlite/signal_test.go` shows seven faults at `08c4c73`:

| Fault | Cause | Handling |
|---|---|---|
| A late or large handler crashes | The host's threads ran Go code | They hand each call off; see [handoff.md](handoff.md) |
| Actions, flags, masks and alternate stacks change | The runtime replaces five handlers and adds `SA_ONSTACK` to the others. A thread's first callback changes its mask and stack | The linker's `--wrap=sigaction` discards the runtime's changes |
| `signalfd` misses signals, and handlers run on Picket's threads | Each Go thread unblocks `SIGCHLD`, `SIGPROF`, `SIGURG` and `SIGRTMIN`, whatever mask it inherits | A pending signal blocks them again; see below |
| A host's `SIGSEGV` handler runs with every signal blocked | The runtime forwards from its own handler | A small handler with the host's mask and flags chooses by thread |
| A log line to a closed stderr ends a host that ignores `SIGPIPE` | Package `os` raises it for descriptors 1 and 2 | `signal.Ignore`, which now changes only the runtime's own table |
| `prlimit --as=2000000000` aborts | See below | It works, and a lower limit is an error |

## Keeping signals blocked on the runtime's threads

The runtime sets a new thread's mask with a direct system call, and calls no C code afterwards. So the thread first queues a signal for itself. The kernel delivers
that as the system call returns, ahead of any signal for the process, and the handler edits the mask that `sigreturn` installs.

The signal is 33, which glibc reserves for `setuid`, so no host can see or replace its handler. I considered two others and built neither. `SIGSTKFLT` is visible to the host, and
stops a debugger. A seccomp filter that ignores `rt_sigprocmask` would break a host that later synchronizes its own filter.

With `SIGURG` blocked, the runtime preempts only at function calls. A loop in the client that waits for another goroutine must therefore contain a call.

## Rejected

- **Direct callbacks with all signals blocked** (`3938ac8`, removed in `16538e6`). A single-threaded host would not see `SIGTERM` until a commit ended, which takes seconds in
  an outage. The first callback still installs an alternate stack, and the runtime still sends `SIGURG` to the host's threads.
- **No `SIGSEGV` handler.** Every action would be untouched, but a nil dereference in Picket would end the host.

## Address space

The runtime reserves about 1,200 MiB at its start, and aborts when a later mapping fails. Each of its threads took an 8 MiB stack and a 64 MiB `malloc` arena.
I first removed only the runtime's `malloc` and `free`, and the test still aborted with 67 MiB of heap. A process without the limit had 11 arenas, because `pthread_create` itself allocates.
Now one thread starts all others, with 1 MiB stacks. The runtime starts in `sqlite3_picket_init`, which can return an error, and the first open checks for the memory budget.

## Result

The C, Python and Node.js hosts passed `go test ./test/sqlite -run SignalsUnderLoad -signal-duration 3m`. At `08c4c73` each failed within 6 s. Only amd64 with glibc 2.36 was tested.

## Not solved

- A host that uses up its address space after the first open can still make the runtime abort.
- After a host installs a `SIGSEGV` handler that does not chain, a nil dereference in Picket reaches that handler.
