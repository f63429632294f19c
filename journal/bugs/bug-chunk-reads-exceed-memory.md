# Reads after a large commit exceeded the memory budget

**Found by** a model that tested databases of several gigabytes.

**Symptom.** Between a commit of 1.2 GB and the end of its checkpoint, point updates took 406 MiB with a budget of 64, and commits took seconds. Under an address space limit of 2 GiB the host aborted.

**Cause.** Until the checkpoint, a read of a block downloads its chunk of 1 MiB. The prefetch of interior pages and the warm-up request 64 scattered blocks at a time, and a request kept every chunk until it ended.
A request that had waited 2 s for a slot proceeded without one, so 64 requests could hold 64 MiB each.

**Fix.**

- A request passes the layers of the memtable one after another, and delivers each block at once. It holds one chunk at a time, however many commits are pending.
- A scattered prefetch skips the blocks whose chunks are not in memory.
- Any other prefetch skips them if it gets no slot. Only a read that SQLite waits for proceeds without one.

One run each, with the reporter's workload:

| Transaction | Budget, MiB | Process | Allowed, MiB | Before | After |
|---|---|---|---|---|---|
| 1.2 GB | 64 | Successor | 161 | 406 | 102 |
| 1.2 GB | 64 | The same owner | 161 | 205 | 128 |
| 2.1 GB | 256 | Successor, with a limit of 2 GiB | 353 | Abort | 140 |

**Other places.** A checkpoint holds one chunk for each pending chunked commit of a shard, which `ChunkedBlockCount` and the batch slots bound.

**Cost.** Until the checkpoint, interior pages and hot blocks that are in chunks are read on demand.

**Tests.** `TestScatteredPrefetchDownloadsNoChunk`, `TestOnlyReadOnDemandDownloadsChunkWithoutSlot` and `TestFetchHoldsOneChunkAtATime` in `internal/client/volume`.
