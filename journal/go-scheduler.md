# The Go scheduler under SQLite's threads

## Problem

At `b2f6288`, with 64 databases at 400/s, the p99 of `Append` was 2.0-2.2 ms and that of the whole commit 2.7-3.0. Through the Go driver it was 3.9 ms,
and the client's CPU time was higher too.

## Method

The host took up to four cores from the VM, and at times ten, so single latencies say little. Counts do: `perf record -e sched:sched_switch -g` gives
the stack of every sleep. A commit at a fixed rate needs two, one until its start and one for the replies, and a share of the pollers'.

## Needless sleeps per commit

64 databases at 300/s on 20 cores, one run of 1.5 s for each row. *Helpers* are the threads that the runtime wakes only to pass on a processor. The CPU time includes `perf`'s.

| | No processor | Preempted | Helpers | The runtime's monitor | Client CPU, µs |
|---|---|---|---|---|---|
| Extension, 32 processors | 0.19 | 0.05 | 0.52 | 0.34 | 298 |
| Extension, 80 processors | under 0.02 | 0.12 | 0.57 | 0.34 | 285 |
| The same, restarting the time slice | under 0.01 | under 0.01 | 0.07 | 0.03 | 205 |
| Driver, 32 processors | under 0.01 | 0.02 | 0.26 | 0.18 | 276 |
| The same, restarting the time slice | under 0.01 | under 0.01 | 0.09 | 0.01 | 217 |

## Kept

**The benchmark releases its processor while it sleeps** (`1710cea`). `picket bench` slept in `nanosleep`, which keeps the processor until the monitor takes it. An application's
goroutines park instead, so this was a fault of the benchmark. The scheduler and the monitor were 17% of its samples. Five rounds of 32 databases at 120/s, with the builds running
at the same time: client CPU 487 (467-504) to 366 (342-390) µs, p50 2.57 to 2.38 ms. The later build also had the changes of the second pass in [client-commit-path.md](client-commit-path.md).

**No timer slack in the benchmark.** The kernel's default of 50 µs counted as latency. In the same rounds the p50 fell from 2.38 to 2.34 ms.
The C load generator still has the slack.

## Rejected

**A processor for each connection of the extension** (`a90b5ab` and `cbd265f`, since reverted), which [commit-latency.md](commit-latency.md) had capped at 32. It removes the waits for a processor, and adds preemptions.
A collection also runs a thread on each idle processor. On 4 cores, 144 processors raised the p99 of 133 databases at 100/s from 14 ms to 41 and 60 ms. On 32 idle cores, 80 gave the
extension no lower p99 than 32 had an hour earlier, and doubled the driver's; see below.

**Restarting the time slice** (`7850571`, removed in `94444b1`). The monitor preempts a processor whose `schedtick` has not changed for 10 ms. A thread that takes a processor after a
system call does not change it, so all writers look like one goroutine. A preempted callback is locked to its thread, and costs two handoffs. I incremented the field through
`runtime.getm`, with a build tag and a check of the layout. The table above made me expect a lower p99. On 32 idle cores, six shuffled rounds, median (range):

| | With | Without |
|---|---|---|
| Extension, 64 at 400/s: p99, ms | 2.98 (2.61-5.65) | 2.90 (2.52-3.43) |
| The same: client CPU, µs | 200 (190-218) | 224 (215-239) |
| Extension, closed loop: client CPU, µs | 152 (144-158) | 160 (152-167) |
| Driver, 64 at 400/s: p99, ms | 3.66 (2.74-4.62) | 3.52 (2.95-4.69) |
| The same: client CPU, µs | 206 | 209 |

5-12% of the CPU time does not justify a write to the runtime's private structures in a library that holds its users' data.

| Option | Result |
|---|---|
| The same for a lone writer, which keeps its processor | Ten alternating runs: p50 0.44 ms against 0.42 without |
| The pollers release their processor for each wait and then yield, to restart the time slices of all processors in turn | The monitor still woke 0.33 times per commit |
| `GOGC=400` in the extension | On the idle machine, with the restart: p99 2.88 (2.42-3.44) against 2.98 |

## The driver's tail

64 databases at 400/s through the driver, six shuffled rounds on 32 cores with little stolen time, median (range):

| Variant | p99, ms | Mean, ms |
|---|---|---|
| Unchanged | 4.4 (3.3-14.5) | 1.73 |
| SQLite's memory statistics off, as in the C load generator | 4.6 (4.6-5.4) | 1.74 |
| The same, and `GOGC=800` | 3.8 (3.1-5.4) | 1.69 |
| The same, and `GOMAXPROCS=80` instead | 8.9 (5.3-12) | 1.88 |

Two guesses were wrong: the mutex of the memory statistics costs nothing, and more processors do harm. Collections explain a part. One comes every 3.4 s, and
marks for 7-10 ms with 25-30 ms of CPU time, against 2-3 ms while the backlog is empty. In the steady state a commit allocates about 1 KB, two thirds of it in the benchmark, `database/sql` and the SQLite binding.

Not tried: a backlog without pointers, which would shorten the marking. By the `GOGC=800` row it would still miss 2.5 ms.
