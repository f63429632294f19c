# A node's read path

## The problem

With data far larger than the caches, a commit has about two misses, and each cost a node about 75 µs. A poller waited for the disk, through the page cache, and read up to three files in turn.
So five pollers could serve an estimated 70,000-150,000 reads/s, where the peak needs 270,000, and one slow read delayed every connection of its poller.
[docs/design/reads.md](../docs/design/reads.md#a-read-on-a-node) describes the result.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A library for io_uring | None; `disk/ring.go` has under 200 lines | By their issue trackers, `pawelgaczynski/giouring` (#18) and `ii64/gouring` (#16) stopped linking with Go 1.23, and `iceber/iouring-go` is no longer updated. I built none of them. One operation is needed |
| A new layout, with deltas beside their blocks | No | In a batch, one more read takes about 4 µs. Run pages and table pages serve 10 to 256 blocks each, so a cache of 4% can hold those of the shards that a node serves. Folds would pay for such a layout with scattered writes |
| A lock during the disk read | None | A stalled read would block the shard's writers. The read takes the shard's state after its pages have arrived, and fails if the files have changed |
| Invalidation | None | A page's key has the ID of its run, or the generation of its file. A block that matches its latest checksum is right, wherever its bytes came from |
| A file that an operator overwrites | Its header and link count are checked after each disk read of a table page | Only a stale table can vouch for a stale block. Before, every read of a block without a delta made both system calls |
| Shards that the page cache has | Buffered reads, through the same queue | Direct reads would send a freshly imported database to the disk. Eight probes decide when the files are opened, and every 32nd read checks again |
| The cache | 16-way sets with a mutex each, outside the Go heap | No global lock, and no pointers for the collector. A block that is read once enters at the lowest priority |
| Opening files | A fold opens the next ones before it publishes them, or keeps the descriptors | Otherwise the first read after each fold takes a goroutine and several opens: an estimated 2% of the reads in the large shape, and so the p99 |

## Measurements

An idle VM with 32 AMD EPYC cores, three alternating runs of `c0b79151` and `3855b42d`. Other changes to clients and folds lie between them, but this load has no writes:
`fleet run large --workload read --databases 66 --rows 46000 --memory-budget-mib 16 --write-buffer-mib 0`. The phases last only 2 to 3 s, and the machine's speed varied by a third.

| Storage CPU per read, µs (p99, ms) | Requests per packet | Before | Asynchronous (kept) | With a wait of 0.3 ms |
|---|---|---|---|---|
| Closed loop, 40,000-48,000 reads/s | 3 | 69, 67, 62 (4.2, 4.8, 3.3) | 62, 56, 59 (3.1, 3.0, 3.3) | 66, 59, 55 (3.9, 3.1, 3.0) |
| 39,600 reads/s | 2-3 | 76, 75, 76 (18, 44, 13) | 71, 67, 69 (10, 7.4, 15) | 70, 70, 68 (27, 35, 6.1) |
| 6,600 reads/s | 1.1 | 146, 163, 146 (1.5, 2.0, 1.6) | 138, 122, 127 (1.4, 1.3, 1.4) | 150, 149, 130 (1.7, 1.6, 1.3) |
| `fleet run cold`, reads/s | | 1,676, 1,706, 2,269 | Not run | 1,856, 1,974, 2,138 |

The roofline is a block server of one thread, with `crypto/tls`, io_uring for sockets and disk, and no lookup. It ran on the same machine, in the same runs.

| CPU per read, µs | Roofline | Picket |
|---|---|---|
| One connection, one request per packet | 115, 97, 79 | 138, 122, 127 |
| One connection, three per packet | 40, 34, 33 | 62, 56, 59 |
| 300 busy connections | 27, 29, 20, with one request per packet | 40, 42, 41 |
| 8 connections, eight per packet | 12, 10, 8.7 | Not run |

The third row is `fleet node --records 0 --reads 100000`, in the build with the wait. One node served 75,000-81,000 reads/s on 3.1-3.2 cores, and the rest queued.
The roofline also ended at 65,000-88,000 reads/s, so that is probably this disk's limit. At that cost, 270,000 reads/s would take 11 cores.

**The gain in CPU time is 8-13%, not the expected two thirds.** In profiles on a loaded machine, three quarters of a read are in the kernel: the send and its wake-up of the client,
the block layer with its notification of the virtual disk, and the poller's own two sleeps. Lookup, cache, deltas and checksums take 6-10%.
The limit of 23 µs holds only for a thread that never sleeps. Five nodes that share one client get three requests per packet, and then the roofline itself is 34 µs.

With commits, on the loaded machine, 33 databases of 20 MB and caches of 5% gave 0.92 reads of files per miss after 80 s. I have no such count for full-size databases in a steady state.

## What failed

- **Waiting for the whole batch**, for at most 0.3 ms, in the call that submits it (`3855b42d`, since removed). On a loaded machine it cut the socket reads by a third, and the CPU time by 0-17% in three runs.
  On the idle one it saved nothing, and was slower at a low rate.
- **Leaving the reads beyond a poller's limit to goroutines.** Those cost several times as much, just when the disk is overloaded. They now wait in the poller.
- **Deciding once whether a shard is cached.** A profile showed buffered reads of evicted files, long after the load.
- **Failing a read for any bad page.** A patched block then stayed on the slow path until the next merge. An existing test found that.
- **The first limit of the cache in `fleet run` had no effect**, because the node ignored a changed `read_cache_mib`. A hit rate of 44% revealed it. The run now fails if a node reports another size.

## Not tried

io_uring notifies the disk once per read for batches of one or two. Registered buffers would save the 1-1.5% of pinning pages. Sockets in the ring would save system calls, but not the wake-ups.
