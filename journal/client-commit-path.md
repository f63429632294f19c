# The client's work in a commit

## Problem

At `408b33b` a small commit took 173 µs of client CPU, against a target of 150. A 300-page commit took 0.69 of local SQLite's time, not half.
About 0.29 ms of each small commit at 400/s seemed to pass above `Session.Append`.

## Method

The C load generator with timestamps around BEGIN, the statements, COMMIT and `Append`. *Above* is the sum of the medians of all
phases but `Append`. The 32-core VM ran other work, and one build's times varied by half from minute to minute. So the variants ran
at the same time, as processes against one cluster, and each row gives the medians of 6 to 14 such rounds. Compare within a row.

## Where the time went

At 64 databases and 400/s, as medians in µs:

| The generator's `clock_nanosleep` returns late | BEGIN | Statements | COMMIT before `Append` | After it |
|---|---|---|---|---|
| 93 | 14 | 19 | 19 | 18 |

So only 70 µs of the 0.29 ms was SQLite's and ours. The p99 of BEGIN, 266 µs, was the wait for a Go processor; see
[commit-latency.md](commit-latency.md). No function of a small commit stands out, because its cost is cache misses after the sleep.

A wide commit moves 1.2 MB, more than a core's L2 cache, so each pass over the pages misses. There were four in our code: the
read, the copy into the transaction, the checksum with the comparison, and the update of the cache.

## Kept

| Change | Wide, above, µs | Small, above, µs |
|---|---|---|
| Compare a block when SQLite writes it, and build the overlay's map on demand (`f1d3af3`); two alternating rounds | 1,820 to 1,170 and 2,080 to 1,480 | |
| Check the lease once per millisecond within a transaction (`3be4c03`); three alternating rounds | 1,920-2,260 to 1,510-1,720 | |
| A chained hash table instead of a Go map in the block cache (`984fe59`); three alternating rounds | 1,140-1,470 to 890-1,220 | |
| These three together | | 90 to 80 |
| Huge pages for the cache (`1f71071`) | 1,620 to 1,540 | |
| The checksum after the comparison (`dca3d1a`) | 1,540 to 1,490 | |
| All five | 1,920 to 1,200 | 90 to 79 |

**Comparing at the write.** SQLite writes a commit's pages whole and in ascending order, so the transaction keeps only their deltas. Any other use
rebuilds the blocks from the cache and the deltas, and continues as before. That rebuild fetches a block if it has just been evicted.

**The lease.** `CLOCK_BOOTTIME` is a system call in Go, and each page read made one. The first lock of a transaction and `Append` still always check.

**Huge pages** had been rejected because a fault took milliseconds under a lock ([client-cache.md](client-cache.md)). A goroutine now faults them in
4 MiB ahead. The first 8 MiB have small pages; huge ones there saved only another 20 µs.

## Rejected

| Option | Result |
|---|---|
| Update the cached block during the comparison, with an undo log (`00b3f33`, removed in `2c099f9`) | Small 70 to 68 µs; wide from 1% worse to 4% better. Not worth uncommitted bytes in the cache |
| Answer locks, the size and the change counter in C, as an incorrect prototype with 5 callbacks instead of 12 | Small 80 to 77 µs, and 4 µs of CPU. BEGIN lost 8 µs and COMMIT gained 6: the first callback pays the cache misses, whichever it is |
| Buffer the writes in C | Not built. All 12 transitions are 4 µs of CPU, and the buffer would bring back the copy |
| Grow the journal's buffer eightfold instead of twofold | Wide 1,200 to 1,320 |
| Copy a block out of the cache in pieces of 256 bytes, or touch its lines first | Wide 1,430 to 1,520, and to 1,430 |

I had expected the callbacks to be the largest part. The checkpoint is 1% of the client's CPU, and was left alone.

## Result

Three alternating runs of 1.5 to 2 s, at load average 13. The later build also has the changes below `Append` of the same day.

| | `408b33b` | After | After, in WAL mode | Local SQLite |
|---|---|---|---|---|
| Small, 64 databases: above, µs | 46 (46-46) | 34 (33-36) | 32 (32-43) | |
| The same: client CPU, µs | 133 (133-134) | 105 (102-111) | 104 (104-130) | |
| Wide: p50, ms | 2.89 (2.52-3.46) | 1.84 (1.27-1.91) | 1.97 (1.93-1.98) | 3.86 (3.84-4.91) |

A wide commit takes 0.48 of local SQLite's time, and 0.51 in WAL mode, where SQLite's frame checksums are a tenth of the samples.
In one run each through the driver, the client CPU was 128 and 133 µs, and the wide p50 1.33 and 1.51 ms.

## A second pass

At `b2f6288` the client took 164 µs for a small commit in a closed loop, and a wide commit in WAL mode 0.56 of local SQLite's time.

The 56% of samples below SQLite's callbacks had suggested too many callbacks. Most of it is `Append`. Shares of the client's CPU time with 64 databases:

| `Append`, mostly in the kernel | Pollers | Go scheduler | SQLite and libc | VFS and volume | Checkpoints | All transitions from C to Go |
|---|---|---|---|---|---|---|
| 42% | 11% | 11% | 18% | 13% | 1% | 2.3% |

A small commit makes 12.4 callbacks in rollback mode: 5 for locks, 4.3 writes, 1.1 reads, the size and the commit. In WAL mode it makes 12.0: 6 for locks, 3.3 frames, the confirmation,
and 1.7 for reads and SQLite's checkpoint. Each takes one process-wide lock, in the runtime's receive from `main_init_done`, and 1% of commits sleep on it. Moving the locks to C
would save about half of the 2.3%, so they stay in Go. [go-scheduler.md](go-scheduler.md) covers the scheduler.

Separate processes no longer gave usable comparisons on the busy host. So one process loaded all builds of the extension, each under its own VFS name, and one
thread alternated between them every eight commits. The figures are the change in that thread's median CPU time for a wide commit in WAL mode, in three runs:

| Change | Gain |
|---|---|
| A sole connection's frames go straight to the volume's transaction (`6c456bf`) | 4%, 5%, 7% |
| Neighbouring blocks have neighbouring buckets in the block cache (`a395066`) | 3%, 7%, 4% |
| A table instead of `cgo.Handle` (`d3f7a6d`) | 1%, 5%, 3% |
| All three, in four runs on idle cores: p50 1.43-1.68 to 1.32-1.54 ms | 7-12% |

A small commit gained 3-5% in rollback mode and 2-10% in WAL mode. A wide commit still takes 0.2 ms longer in WAL mode than in rollback mode, about the share of SQLite's frame checksums.

**The frames.** A frame's page is compared when it is written, as in rollback mode, and the commit folds it at once. If SQLite reads or rewrites such a frame,
or a second connection opens, the pages are rebuilt from the cache and the deltas.

**The buckets.** The lookup was 9% of the samples, and 58% of that was the load of the bucket. The buckets of a 22 MB database had 5,500 cache lines, and now have about a tenth of that.

| Rejected | Result |
|---|---|
| No comparison of the whole block before the search for ranges | From 1% better to 1% worse |
| Update the cache in reverse order, to start with the blocks still in L2 | 0-3% worse |
| `PREFETCHT1` of the cached block, while the checksum is computed | From 2% better to 2% worse |
| The same one frame ahead, predicted from the transaction's reads, while SQLite computes its checksum | 1-6% worse |

## A third pass: threads and wake-ups

A C program measured these medians on idle cores of the VM. A `FUTEX_WAKE` takes its caller 12 µs, and the thread runs after 42 µs, having spent 16 µs of CPU time on its sleep.
Eight wake-ups take 59 µs, or 45 in one call, which delays the median thread by 11 µs more. A timer without slack is 34 µs late.

Timestamps in the extension at `a78e9ff` gave this path, in WAL mode on tmpfs with 133 databases. Other work kept the machine over 80% busy, so the medians
show the proportions, and exceed an idle machine's times. An idle machine was not traced.

| Step | Thread, lock or system call | 10,000 commits/s on 5 cores, µs | 44,000 on 32 cores |
|---|---|---|---|
| Submit the request | The host's thread: a lock-free list, a write to the eventfd if it was empty, `FUTEX_WAIT` | 1 | 0 |
| Go takes it | The runtime's poller wakes a thread | 46 | 58 |
| A worker starts | The pool's mutex and a channel; often another thread | 15 | 85 |
| Wait for a frame | The stream's mutex | 75 | 142 |
| Three sends | The frame's leader: TLS and `sendto`, one after another | 104 | 121 |
| Until the third acknowledgement | The nodes; the runtime's poller, `epoll_pwait` and `recvfrom` | 255 | 748 |
| The leader resumes | A channel | 16 | 77 |
| The writer resumes | A channel, behind the frame's other writers | 27 | 425 |
| Comparing pages before all this, and updating the cache now | The volume's and the cache's mutexes | 25 | 16 |
| The host's thread resumes | `FUTEX_WAKE` | 40 | 43 |

The rows of 255 and 25 µs are differences of medians. The two serial sections are the leader's sends, and the writers of one frame, which each update the cache and wake a thread.

At 53,200 commits/s the client took 143 µs. Waking the host's threads was 14% of the samples and their waits 12%, the Go scheduler 9%, sends 8%, installing records 6%,
comparing pages 5%, pollers 3% and checkpoints 2%. On a saturated slice it took 86 µs, of which SQLite, libc and the generator were 39%. No function of Picket exceeded 2% by itself.

[An event loop](event-loop.md) removed the scheduler's wake-ups, and was not kept.
