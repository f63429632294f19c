# A commit's path through a node

## Problem

In the large shape, a commit cost the nodes 37 µs in pollers, 25 in the Go scheduler and its monitor thread, and 35 in the commit log. The aim was 30 for all three.
A record also waits for the running flush and then for its own, and one node had shown only 129,000 of the 400,000 records/s that the peak needs.

The node now takes that rate, and the scheduler's share has fallen by about a third. **The aim of 30 µs and the latency targets are not met.** Most of what remains is
the sleeps of each flush and each packet, and no other way to flush was cheaper or faster.

## Method

*Busy* figures are from five cores of a 32-core VM with a load average of 30 to 80, whose disk other work used. They are single runs of `perf record -g`, with the events
`cpu-clock` and `context-switches`. Only their shares and counts mean anything. *Idle* figures are three alternating runs on a 32-core VM that ran nothing else.
Its host was busy in the first two rounds. Both have one virtio disk with a write cache, without FUA, and ext4 without a journal.

## The budget

One thread, the commit poller, does every step. There is no queue and no handoff, unless another goroutine is flushing the log or a batch needs helpers.

| Step | System calls, locks and sleeps | 3,300 commits/s of the large shape | 80,000 records/s in frames of 24 |
|---|---|---|---|
| Wait | `epoll_pwait`; one sleep unless input is waiting | 7.4%, with the read poller's | 1% |
| Receive | One `recvfrom` for each connection; its read lock | 1.7%, with reads | 3.5% |
| Decrypt and decode | One allocation for each name | 4.6%, with reads | 9.3% |
| Check, copy and index | `clock_gettime` for each frame; the mutexes of the group, the database and the log for each record | 2.8% | 19%, or 1.4 µs for a record |
| Flush | One `pwrite`. It sleeps for the data, in about a fifth of the calls for the inode, and for the disk's cache | 23%, or 64 µs for a flush | 16% |
| Reply | `clock_gettime` for each frame, and one `sendto` for each connection, which on loopback wakes the client | 7.0% | 8.0% |
| Monitor thread; scheduler | `nanosleep`; futexes and `epoll_pwait` | 7.3%; 5.5% | 3.1%; 4.0% |
| All CPU time, with reads, checkpoints and folds | | 414 µs for a commit | 7.1 µs for a record |

Both columns are from the busy machine, the first before the changes and the second after. In the second, receiving and decrypting include the checkpoints' bytes.
Half of the flush's CPU time is in `finish_task_switch`, the kernel's return from a sleep.

So the cost follows flushes and frames, not records. On the idle machine, `fleet run server` cost 285 µs for a commit at 3,300 commits/s, with 1.75 flushes for each, and 42 µs at 40,000, with 0.18.

## Kept

| Change | Evidence | Gain by itself |
|---|---|---|
| A busy poller waits 8 ms at a time, yields around each wait, and keeps its processor for 48 ms without events | A runtime with a print statement showed why its monitor thread kept returning to 20 µs sleeps: 2,715 times after a moment without a busy processor, and 886 times after it had taken a poller's processor | The monitor fell from 15.5% to 2.8% of the context switches |
| Other traffic classes start no flush while the commit poller reads a batch | Each batch of reads flushed the records so far, on another goroutine. The batch's other records then waited for two flushes | Not measured alone. A test counts the flushes |
| A log that is not idle keeps unused files for 40 s instead of 5, and is idle only below an eighth of the earlier rate | A trace of every write: in 30 s of the slice's load, after the logs had grown, the nodes truncated files 207 times and zeroed 156 MB of new ones | Not measured alone |
| A small heap is collected at up to five times its live size, within 256 MiB | A node of the large shape collected after each 25 MB, for 4 to 9 ms on the busy machine | Not measured alone. By arithmetic, a quarter of the collections |
| The commit poller gets a helper for each 128 KiB of its previous batch | Helpers needed 16 connections, but a node of the fleet has about eight busy streams | See below |
| Read pollers follow the load: one more above 80% utilization, and fewer while the rest stay below 50% | There was one for 64 connections, whatever their load, and at most a quarter of the cores | Not measured: the disk ends first |

The same trace showed no other large source of I/O. Manifests were 0.7% of the writes, and flushes by the background goroutine 0.4%. Directories are synced only for new files,
and a checkpoint's lock object shares a flush of records. The largest writes beside the flushes are the checkpoints' own, of up to 390 KB.

## One node at the peak

`fleet node --shards 16 --shard-size-mib 64 --warmup 4s --duration 4s`, on the idle machine, with records of 500 bytes. Each record also causes two deltas in a checkpoint.

| Offered | Records/s | Their p50; p99, ms | Reads/s | Cores |
|---|---|---|---|---|
| 400,000 records/s | 397,500, 400,100, 400,100 | 5.4, 5.6, 5.1; 24, 33, 22 | | 2.3, 2.1, 2.1 |
| Those and 270,000 reads/s | 298,000, 356,000, 350,000 | Falls behind | 62,000, 72,000, 72,000 | 6.1, 6.2, 6.5 |

The runs are short, so the log was still growing. It wrote 450 MB/s, half of it zeros for new files, which probably explains the latency.
This disk gives [75,000 to 88,000 reads/s](node-read-path.md) without any writes, so 270,000 are not shown. The generator's own limit is unknown. I suspected that its 300 pollers lacked processors, but one for each halved its rate on the busy machine.
A flush then took about 7 ms, behind the queued reads. **Nothing gives the log priority on a saturated disk.**

## Rejected

**Overlapping flushes.** A C program appended 4 KiB for each Poisson arrival with `O_DIRECT | O_DSYNC`, and acknowledged in order. Three copies ran on the busy machine, and changed the method together every 100 ms.

| Method | 2,000 arrivals/s: p50; p90, µs | Flushes; thread's µs for each arrival | 6,000/s: p50; p90 | Flushes; µs |
|---|---|---|---|---|
| `pwrite` | 534; 1,824 | 0.68; 39 | 645; 1,828 | 0.34; 17 |
| `io_submit`, one in flight | 582; 1,951 | 0.66; 29 | 667; 1,668 | 0.34; 14 |
| Two | 517; 1,688 | 0.77; 36 | 633; 1,778 | 0.48; 19 |
| Four | 539; 1,843 | 0.81; 39 | 646; 2,346 | 0.57; 25 |

I had expected a third less latency. It is 2-3%, probably because the block layer runs one cache flush at a time, so the wait only moves there. That does not pay for a log format that allows holes.
A drive that needs no cache flush could give another result, and none was available.

`43d958b7` has three more alternatives, which `PICKET_EXPERIMENT` selects. They ran on the idle machine for 2 to 4 s each. CPU time is in µs for a commit, and latency in ms.

| | Unchanged | Asynchronous write | Time slice of 100 µs | No zeroing |
|---|---|---|---|---|
| `server --rate 25`: p50 | 1.12, 1.14, 1.10 | 1.66, 1.48, 1.11 | 1.18, 1.36, 1.11 | 1.43, 1.23, 1.35 |
| The nodes' CPU time | 285, 285, 290 | 219, 227, 224 | 312, 289, 290 | 284, 284, 292 |
| The machine's | 562, 597, 613 | 625, 617, 618 | 626, 620, 582 | 594, 540, 629 |
| `server --rate 300`: p99 | 7.7, 8.5, 6.2 | 132, 15, 6.9 | 17, 625, 6.5 | 77, 12, 26 |
| `slice --rate 50`: p99 | 7.1, 15, 6.8 | 36, 31, 8.0 | 9.6, 7.9, 7.2 | 7.7, 8.5, 7.8 |
| `slice`: 1,000 commits/s | 166, 162, 169 | 121, 175, 170 | 176, 149, 180 | 180, 163, 174 |
| The nodes' CPU time | 29, 24, 24 | 25, 21, 22 | 24, 27, 23 | 22, 23, 22 |

- **An asynchronous write** sleeps once instead of two or three times, and takes a fifth off the node's CPU time. A kernel worker then does that work, and the machine saves nothing. It would only improve the reported figure.
- **A short time slice**, from `sched_setattr`, lets the waking poller preempt another thread. It seemed to lower the median on the busy machine, and did nothing on the idle one.
- **New segments without zeros** halve the bytes while a log grows, but each flush must then convert an extent.
- **Prefetching the log's buffer** for the next record gave 1,598, 1,634 and 1,769 ns in `BenchmarkAppend`, against 1,675, 1,392 and 1,609.

Two ways to zero new files ran only on the busy machine, in alternating pairs of `fleet node --reads 0 --records 50000` on a growing log.

- **One sync for a file**, instead of one for each 256 KiB, saved 6% of the CPU time at 150,000 records/s. I expected a shorter tail too, but the p99 was higher in all six pairs, with a median of 25 against 13 ms.
- **A pause after each write**, of three times its duration, lowered the p99 in six of eight pairs, with a median of 10 against 16 ms, and raised the p50 in six. That is within this disk's noise. It is the next thing to measure on an idle machine.

## Not built

- One poller for commits and reads at a low load would share some wake-ups. It needs the asynchronous write, and reads would wait for batches of records.
- The inode is written because a write changes the file's time, and this file system has no journal. Flushing the disk's cache through another file would avoid that, but no file system promises durability that way.
