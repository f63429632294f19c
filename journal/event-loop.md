# An event loop for the extension

The loop is not in the product. `fe8988c2` adds it, `3112ebda` adds a policy for busy processes, and `73d2e4f6` removes both.
`6b7dad45` is a prototype with a trace and further switches, which were not compared on an idle machine.

## Problem

The Go scheduler wakes an idle thread whenever a goroutine becomes runnable. [A wake-up](client-commit-path.md#a-third-pass-threads-and-wake-ups) costs more than most steps of a commit.
With 133 databases at 50 commits/s on five cores and tmpfs, one run gave 213 µs of client CPU with `GOMAXPROCS=32`, 202 with 2, and 137 with 1.
One processor is no solution: it ended at 39,000 commits/s, and its p99 at 20,000 was 12 ms against 5.

## Design

One goroutine, the *runner*, polls the request queue and the epoll instances of commits and reads. A wake-up becomes a task in its queue.
It makes one task's goroutine runnable and yields, so that runs on the same thread. Another runner starts when four tasks are queued for each, and ends after spinning for 30 µs.
A lone request stops the loop, and reads its own replies as before. A timer of 2 ms replaces a stalled runner.

No public function makes a goroutine runnable without waking a thread. Like gVisor, the loop incremented `runtime.sched.nmspinning` around that call, on one verified Go release only.
Coroutines (`iter.Pull`) avoid that write, but a task that blocks then blocks its runner. I did not build that variant.

## Results

An idle 32-core VM, three alternating runs of 0.7 to 2 s. Such short runs show only large differences. The large shape had 66 databases of 12,000 rows on tmpfs, and a budget of 16 MiB.

| | Without (`1171709b`) | The loop | One task per runner | Two, and a spin of 100 µs |
|---|---|---|---|---|
| `tmpfs-400`: p50, ms | 1.22, 1.13, 1.06 | 1.05, 1.06, 1.02 | 1.02, 1.09, 0.84 | 0.73, 0.70, 0.68 |
| p99, ms | 7.0, 3.9, 4.1 | 4.6, 4.6, 4.2 | 4.9, 4.0, 2.7 | 2.5, 2.1, 2.1 |
| Client CPU, µs | 159, 156, 154 | 159, 161, 161 | 168, 172, 159 | 196, 191, 188 |
| `tmpfs`, 1,000 commits/s | 100, 97, 107 | **82, 87, 88** | 85, 85, 90 | 102, 111, 119 |
| `server-400`: p99, ms | 19, 32, 40 | **200, 583, 164** | | |
| `slice-50`: p99, ms | 15, 37, 15 | 12, 9.6, 9.7 | | |
| `slice`, 1,000 commits/s | 156, 147, 117 | 125, 156, 160 | | |
| Large, 1,000 commits/s | 33, 33, 33 | 39, 38, 41 | | |
| Large at 50/s: client CPU, µs | 496, 519, 510 | 371, 389, 372 | | |
| `lone`, commits/s | 1,521, 1,517, 1,567 | 1,603, 1,694, 1,793 | | |

The ranges of `wide`, `cold`, `reopen` and a saturated `pool` overlapped. For the pool, a thread that got the lock also spun for its commit.

The busy policy uses the last column's values above 62,500 tasks/s. A second, faster 32-core VM, idle, one run of 1 to 2 s each:

| | Without | Busy policy | The same, without the write to `nmspinning` | Busy policy, polling between tasks, no `sched_yield` |
|---|---|---|---|---|
| `server` at 50/s: client CPU, µs | 232 | 152 | 248 | 152 |
| `tmpfs-400`: p50; p99, ms; client CPU | 0.49; 1.4; 132 | 0.38; 1.3; 184 | 0.44; 1.7; 199 | 0.34; 1.1; 207 |
| `tmpfs`: commits/s; client CPU | 177,000; 83 | 173,000; 109 | 147,000; 125 | 151,000; 115 |
| `server-400`: p99, ms; client CPU | 6.3; 106 | 7.6; 180 | 6.2; 181 | 6.2; 209 |
| `server`: commits/s | 99,000 | 71,000 | 95,000 | 82,000 |

## Decision

The loop saves a quarter to a third of a quiet process's CPU time, and the write to the runtime carries all of that in the one run that separates them.
A busy process either loses throughput, or spins for 50 to 75 µs in each commit. That is the customer's peak, so the loop was removed.

My wrong guess was that threads started on demand would match the Go scheduler under load. It already shares each wake-up among several commits there, and takes only a tenth of the CPU time.
I did not find the cause of the lost throughput. Starting runners sooner did not restore it. Runs on a loaded machine had not shown it at all.

[A commit that completes in a callback](commit-callbacks.md) has since removed those wake-ups without any private structure.
