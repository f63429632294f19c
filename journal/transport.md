# Transport: threads and system calls on the commit path

## Problem

A commit is one 1.6 KB request to three of five nodes. The senders are up to 133 callbacks from C, each
locked to its thread. The budget is 30-65 us of CPU on the three nodes together and well under 100 us in
the client. On the test VM (32 vCPUs) the cost is in sleeping and waking, not in bytes: in the client's
profiles TLS encryption is 3-4%, and `try_to_wake_up` with `finish_task_switch` is 35-55%.

## Method

`go run ./bench/transport` starts five server processes that answer after an `O_DIRECT|O_DSYNC` write,
and client processes with locked threads. Variants were prototypes selected by an environment variable and
run alternately for 1 s each. Figures are the median of three runs with the range in brackets, or single
runs where there is no range. CPU is in microseconds per commit; a server's includes its disk write, and a
client's at a fixed rate includes the `nanosleep` between commits. The machine was shared (load average
2-13 unless stated), so compare only within one table. Small differences are noise.

## Design

- `crypto/tls` runs over memory buffers. After the handshake the descriptor leaves the Go runtime's poller
  and the transport makes non-blocking `recvfrom` and `sendto` calls itself. A sender therefore never blocks.
- A sender writes on its own thread. Senders that arrive during that write append to the queue and leave.
  After three writes, above 64 KiB, or on a full socket buffer, the poller takes over.
- A poller is one goroutine with a level-triggered epoll instance. It reads each ready socket once, so no
  read ends in `EAGAIN`. `strace -c` of SQLite with one database: 3.1 `sendto` and 3.2 `recvfrom` per commit,
  and 11 of 2,329 reads failed.
- No goroutine, timer or send buffer belongs to an idle connection. A process with both ends of 900 idle
  connections held 15 KB of heap for each, ran 11 goroutines and used 1.4 ms of CPU in 2 s.

## Server: one poller for all commit connections (kept)

16 client processes with 4 writers each, closed loop:

| Server | Commits/s | Server CPU |
|---|---|---|
| One poller per connection | 8,864 (8,504-9,697) | 452 (412-470) |
| One poller, parked in the Go scheduler | 42,591 (36,431-43,710) | 103 (100-103) |
| One poller, blocked in `epoll_wait` | 42,253 (39,759-46,279) | 89 (76-89) |

The first row is a worst case: the benchmark's handler holds a mutex during its write, so other readers
cannot add to the next batch as they can with the real log. With one writer, blocking in the kernel took the
servers from 709 (640-714) to 461 (459-467) us.

A goroutine in a system call keeps its processor for up to 10 ms, so blocking pollers are limited to a
quarter of GOMAXPROCS, and there are none below four processors.

### Above 64 connections

A second poller used to start at 64 connections. That was a guess, and every benchmark stayed below it, although a node of the target fleet has 300.
It was wrong. A poller that finds another's flush running does not wait, so it wakes for every record, and all flushes move to a background goroutine.

Now a node has one poller, which also waits behind a background flush. For each 16 connections in a batch, another goroutine helps to read, and one sends their
replies while the poller begins the next batch. `picket bench --rows 500` with one database per process, on 20 cores of a busy machine, two runs each:

| Node | 192 processes at 100/s: storage CPU | p50, ms | 128 in a closed loop: commits/s | Storage CPU |
|---|---|---|---|---|
| A poller for each 64 connections | 257, 259 | 4.2, 4.0 | 23,700, 28,700 | 176, 176 |
| One poller | 151, 135 | 7.6, 7.8 | 25,700, 29,000 | 134, 118 |
| One poller, and a helper for each 16 (kept) | 170, 157 | 5.4, 2.6 | 30,500, 30,200 | 144, 135 |
| The same for each 8 replies | 195, 171 | 4.0, 2.9 | | |

A reply on loopback costs 25 µs, mostly the interrupt that wakes the client, so one thread alone falls behind. At 80/s the storage CPU was 270-284 before and 163-172 after.

## Yielding every 5 ms (kept)

A poller that only makes system calls never passes through the scheduler. The runtime preempts it after
10 ms, takes its processor, and `sysmon` restarts its 20 us polling. With a yield every 5 ms,
`sysmon` fell from 5.5% and 10.4% to 1.0% and 1.5% of all samples (64 writers, load average 67).

That yield was `runtime.Gosched`, which wakes a second thread that finds nothing to do: 6.8% of a node's samples at 4,200 commits/s. The runtime's
`goyield` queues the goroutine on its own processor and wakes nobody.

Yielding does not help when one wait exceeds 10 ms. After a wait above 8 ms the poller therefore releases
its processor before the next. One writer at 50/s on tmpfs (load average 59, process start-up included):
the servers went from 9,241 (8,687-9,435) to 4,403 (4,146-4,426) us. At 200/s the ranges overlap. A
threshold of 2 ms was worse at 200/s and at 1,600/s.

## Client: a futex instead of a channel (kept)

To resume a locked goroutine, Go wakes one thread, which hands its processor to the locked thread and
sleeps again. That was 37% of all samples. `Signal` waits on a futex instead. 64 writers, closed loop:

| Wait | Commits/s | Client CPU |
|---|---|---|
| Channel and timer | 47,065 (30,108-48,899) | 120 (120-124) |
| Futex | 51,194 (34,051-56,729) | 93 (90-101) |

- The wait must release its processor with `runtime.entersyscallblock`. With a plain `syscall.Syscall` the
  client used 135 (112-139) us against 88 (84-89).
- Wrong guess: that the futex alone would also raise throughput. With 133 writers at 400/s it fell behind at
  43,733 commits/s, because one wake-up costs the poller up to 20 us, and the Go scheduler had been spreading
  that cost over threads. Now every woken thread wakes two more, and the same run sustains 53,204
  (50,332-53,273).
- The futex saves no CPU in that run: 138 (136-141) against 127 (125-131) for the channel. Threads in
  `nanosleep` keep their processors, so woken threads find none and go through the scheduler after all.
  Threads that run C code between callbacks also keep theirs. GOMAXPROCS=256 in the client lowered the
  median latency from 2.2 to 1.5 ms and left CPU unchanged; it is the application's setting, so it stays.
- The futex's timeout costs nothing measurable: 88 us with it, 87 without.
- Waking only three threads from the poller and leaving the rest to them: no gain visible at load average 60.

## Client: one poller per commit connection, up to eight (kept)

| Pollers for five connections | Commits/s, 64 writers, tmpfs | Client CPU there | Client CPU, 64 at 400/s | Client CPU, 1 writer |
|---|---|---|---|---|
| One | 69,568 (67,123-74,850) | 75 | 166 (158-169) | 243 |
| Five | 145,037 (136,559-151,647) | 78 | 178 (170-180) | 310 |

Wrong guess: that one reader would win here as it does on the server. It is cheaper at low load, but its
ceiling is too close to the 53,200 commits/s that one process must sustain. Blocking that one reader in the
kernel lowered a single writer's median from 451 (448-456) to 410 (408-424) us, so these pollers block too.

The price is CPU at low rates. The first version (one parked poller, channels) against this one, at load
average 60-74: 335 against 493 us with 4 writers at 400/s, and 248 against 503 us with 16 processes of 4
writers. Starting with one poller and splitting it only when it saturates should get both; it is not built.

With 24 nodes on tmpfs and 133 writers at 250/s, the client took 221 and 226 µs with eight pollers, 216 and 228 with three, and 214 and 206 with one, whose median
was 0.71-0.79 ms against 0.47-0.67. That is too little to give up the ceiling for.

## Against the reference

On a quiet machine an earlier version (one parked client poller, futex) had a single-writer median of
467-481 us, and 49,400-52,900 commits/s at 38-43 us of server CPU with 64 writers. The reference, which has
three servers on the disk and no TLS, had 447 us, and 93,000-99,000 commits/s at 12-13 us. The final
combination was only run on a saturated machine, where latency and throughput say nothing.

## Deferring writes until the previous reply (rejected)

With more than four calls pending, a request waited for the connection's next reply and was written with
the others. 64 writers at 400/s: client CPU fell from 161 (160-165) to 127 (125-131) us, and the median
latency rose from 1,026 (985-1,172) to 1,456 (1,344-1,578) us. It adds a round trip, and with 120 nodes a
connection carries too few requests to combine. Commit 71ba136 has it; ac00c01 removes it.

Letting a sender make 23 writes instead of 3 before it delegates showed no clear gain.

## Failure handling

- One timer per connection checks the pending calls every 500 ms while there are any. A call that times out
  closes its connection only if no byte has moved for 5 s, so a slow stream survives.
- The same timer reads `TCP_INFO`, and replaces a connection on which data or a window probe has had no acknowledgement
  for 5 s, before TCP's back-off grows long. Its test drops the packets with a socket filter.
- Up to 0.2.1, `TCP_USER_TIMEOUT` of 5 s did that. The wrong guess was that it counts only lost packets. `tcp_probe_timer` in
  Linux's `net/ipv4/tcp_timer.c` also aborts when the peer's window has been closed for that long, although the peer answers
  every probe. A server closes its window on purpose at 32 MiB of unanswered requests, so all bulk calls failed after 5.6 s,
  with `connection timed out` or `connection closed by the server`. The option is now 30 s on both sides. Raising it alone would have
  left a dead host to the call timeout of 10 s.
- TLS 1.3 rejects a client's certificate after the client has finished its handshake. The server therefore
  echoes the lane byte, which costs one round trip per connection and makes the rejection a dial error.
- Certificates are valid from 1970. A start date protects nothing and fails on a machine with a slow clock.
