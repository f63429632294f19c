# A commit that completes in a callback

## Problem

One process stopped at 125,000 commits/s on tmpfs with half of the cores idle, and a quiet one spent a third of its CPU time on the Go scheduler's wake-ups.
[An event loop](event-loop.md) had removed those, but wrote to the runtime's private state, and lost throughput in a busy process.

## Where the time went

Timestamps in `e93131ad` gave these means in µs, in one run of 2 s for each column. It had 133 databases in WAL mode on tmpfs, on a 32-core Xeon VM with little other work.

| Step | 53,200 commits/s | Closed loop, 168,000 |
|---|---|---|
| Go takes the request | 11 | 23 |
| A worker starts | 8 | 58 |
| Wait for a frame, and for its leader to run | 30 | 59 |
| From the first send to the third acknowledgement | 117 | 329 |
| Of that: the three sends; a node's batch; from a node's reply to its handler | 46; 27; 30 | 74; 56; 68 |
| The leader resumes | 17 | 58 |
| The writer resumes | 15 | 106 |
| Comparing pages and updating the cache | 19 | 17 |
| The host's thread resumes | 15 | 44 |

I had expected one saturated serial section. There is none: a node's poller was 40% busy, and a connection's sender 35%. Each of about nine steps takes two to seven times as long as at the lower rate.
The whole machine spent 109 µs on a commit, so 32 cores end at 290,000 commits/s, 1.7 times that rate, even if no thread ever waited for another.

## Options

| Option | Verdict |
|---|---|
| Split each layer into a start and a completion | Not built. A commit passes a dozen functions with deferred unlocks, and the driver and the agent need their blocking forms too |
| **Run the blocking code in a coroutine of `iter.Pull`** | Kept. A switch to it is a call on the same thread. Only the stream's signal changes, so there is still one protocol |
| Compare, send or update the cache on the host's thread | Not built. That thread [may not run Go](host-signals.md), so it would need a second encoder, cache and TLS in C |
| A timer that replaces a blocked dispatcher, as in the loop | Not built. Four dispatchers wait on futexes, and the last free one runs no commit. That needs no timer, and no eventfd |

A dispatcher runs one commit of each pass, and gives the others to goroutines. The poller starts a goroutine for every two finished commits. So a busy process uses the Go scheduler as before.
`docs/design/extension.md` says which part may block.

These single runs of 1.2 s chose the design. The machine's speed drifted by a third within a minute, so only large differences and the counts mean anything.

| | 6,650 commits/s: client CPU, µs; context switches | 53,200: p50, ms; CPU | Closed loop, commits/s |
|---|---|---|---|
| Before | 252; 6.8 | 0.29; 115 | 215,000 |
| Coroutines | 197; 4.3 | 0.32; 103 | 183,000 |
| With the poller in the Go scheduler | 209; 5.9 | 0.35; 106 | 190,000 |
| With one dispatcher that runs every commit | 185; 3.8 | **1.29**; 86 | **86,000** |

The last row is the pure callback design, and makes the serial section that the old path did not have.
In the Go driver a poller that waits in the kernel saved no context switch, so there it stays in the scheduler. The agent has no coroutines yet.

## Result

An idle 32-core EPYC VM ran three alternating rounds of 1.2 to 2 s, against the same nodes. Its host delayed the first and third rounds of the shapes with a disk.
*After* also has the change of the index search below. The large shape had 66 databases of 12,000 rows on tmpfs, and a budget of 16 MiB.

| | Before | After | No second dispatcher wakes during a pass | Twelve frames in each round trip |
|---|---|---|---|---|
| `server` at 25/s: client CPU, µs | 355, 370, 354 | **281, 280, 271** | 282, 277, 263 | 308, 304, 288 |
| p99, ms | 2.9, 2.7, 2.4 | 2.6, 2.3, 2.4 | 2.5, 2.5, 2.1 | 2.2, 2.3, 2.1 |
| Storage CPU | 303, 286, 293 | 293, 295, 285 | 301, 285, 278 | 326, 315, 302 |
| `server-400`: p99 | 189, 22, 30 | 23, 55, 22 | 30, 42, 17 | 35, 36, 13 |
| Client CPU | 129, 129, 132 | **139, 141, 135** | 144, 134, 135 | 149, 150, 152 |
| `server`: 1,000 commits/s | 59, 60, 58 | 57, 62, 62 | 60, 58, 66 | 59, 61, 65 |
| p99 | 4.4, 4.3, 4.5 | **4.1, 3.8, 3.7** | 3.9, 3.9, 3.5 | 3.8, 3.9, 3.4 |
| Client CPU | 126, 116, 123 | **135, 132, 131** | 133, 132, 126 | 142, 137, 138 |
| `slice-50`: p99 | 19, 8.3, 12 | 11, 8.5, 13 | 8.5, 13, 10 | |
| `slice`: 1,000 commits/s | 132, 161, 138 | 157, 147, 139 | 161, 156, 144 | |
| Client CPU | 147, 134, 140 | 140, 152, 151 | 138, 145, 146 | |
| `tmpfs-400`: p50 | 1.26, 1.23, 1.11 | 1.20, 1.17, 1.05 | 1.16, 1.19, 1.02 | |
| p99 | 6.2, 4.8, 4.2 | 4.8, 4.0, 3.7 | 6.0, 4.8, 3.2 | |
| `tmpfs`: 1,000 commits/s | 92, 94, 114 | 98, 105, 118 | 90, 90, 118 | |
| Large: 1,000 commits/s | 37, 36, 36 | 36, 42, 42 | 33, 32, 37 | |
| Client CPU | 249, 249, 258 | 274, 257, 258 | 265, 268, 257 | |
| Large at 50/s: client CPU | 487, 470, 476 | **458, 435, 449** | 466, 430, 416 | |
| Storage CPU | 342, 324, 330 | 357, 336, 354 | 366, 343, 326 | |

**No target is met.** A quiet process saves a fifth of its CPU time. A busy one has a p99 that is about a seventh lower, but spends 3 to 8% more CPU time, with up to 0.3 more context switches for each commit.
I kept it for the latency, and because it loses no throughput, unlike the loop. The third column loses the gains in throughput, and the fourth costs the nodes up to 8%.

My wrong guess was that the waits for the Go scheduler, two fifths of a busy commit, would go away. The work behind them needs several threads, and each of those must still be woken.
Other values of `coroutinesPerRunner` and `DISPATCHER_COUNT` have not been compared on an idle machine.

## What remains

At 6,650 commits/s the Go scheduler is now 4% of the client's samples. SQLite, the glue and the generator have 39%, the three sends 18%, and the poller 14%. Comparing and installing have 12%.

The large shape's profile was as flat. Its only large function parsed a whole index leaf for each missed row, in search of an index scan, and took 4.7%.
After four searches without a result, a search now waits for the fourth missed row. A scan that follows point reads is so detected three misses later.

A later profile, of `large --databases 10 --memory-budget-mib 15 --write-buffer-mib 1` on four cores and tmpfs, had 241 µs and 6.4 context switches for each commit, and led to no change.
The kernel had 30% of the samples, and no function of Picket more than 1.3%. With their callees, the sends had 13%, the poller 15%, encoding the changed pages 5.5%, the Go scheduler 4.7%, and the reports to the read-ahead 3.1%.

Two differences from 0.2.1 are counted, in two short runs on a busy machine, and not explained. A query of `cold` reads 3.10 to 3.17 times instead of 3.02, moves 28 KB instead of 25,
and has 0.7 to 1.0 context switches instead of 0.35; `e93131ad` has similar counts. [Its cause](read-ahead.md#lookups-that-looked-like-a-scan) was found later. A commit of `server` in WAL mode has 1.57 context switches instead of 1.40.
