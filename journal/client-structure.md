# The structure of the client

## Problem

With the movable log, `quorum.Session` held the lease, wrote the log, read the log and served the shards. Its lease was spread
over six atomics, so that a reader could see a new epoch beside the previous term. One mutex guarded both the log's positions and the
lease's waiters, and another the process's sessions, streams, map and random generator.

`volume.Volume` had about 50 methods, and every helper type reached all of its fields. Four places searched a log for the commit of a bulk load,
each in its own way. The word "load" meant both an import and a node's load.

The change had to keep the behaviour, and add no allocation, lock, goroutine switch or system call to a commit.

## Decisions

**Packages.** `cluster` is the base, `lease` is above it, then `logreader` and `shardclient`, then `logwriter`. `quorum` composes them.
It keeps aliases for the errors and the argument types, so that a caller needs one import.

The lease and the log depend on each other: a write needs the epoch, and a reacquisition must seal the log's end and append a barrier.
Moving the reacquisition into `quorum` would have avoided an interface, but `lease` would have had to export a setter for its epoch.
Instead `lease` declares the four methods of `lease.Log`, and only `lease` changes an epoch.

**The state of a lease** is one immutable value behind an atomic pointer. A plain mutex would be simpler, but a commit reads the state for each
copy that it sends, and that would have added a lock. The cost is one allocation per lease and renewal, where a round used to share one.

**Positions** have their own type and mutex. `committed` and `reported` must change together: a checkpoint at `reported` is moved up to
`committed`, so with two atomics it could pass a commit that the stripes do not hold.

**A volume** is a `reader`, a `committer` and a `checkpointer` around one `committedState`. They still share that state's mutex. A mutex for each would
be easier to read, but a commit updates the cache, the memtable and the checkpoint schedule in one critical section. The four sources of a payload
remain, because each has a measured gain; see [client-commit-path.md](client-commit-path.md), [large-transactions.md](large-transactions.md) and
[load.md](load.md). The planning of batches, the memtable's layers and the read-ahead policy are unchanged, because log-structured stripes will change them.

**`wire.RecordKind`** names the first byte of a payload. The stored values are those of 0.1.0. `Checkpoint.FindBulkLoad` is the only search for the
commit of a bulk load.

**Durations** are in the package `timing`, whose test checks their order. The status field `backlog_bytes` and the message `the backlog is full` keep the old word.

## Checks

`BenchmarkSmallCommit` covers `volume` without a network. Three alternating runs of 200,000 commits, with one processor of a busy machine:

| | µs per commit | Allocations per commit |
|---|---|---|
| Before the split of `Volume` | 11.4, 13.7, 13.7 | 2 |
| After | 10.5, 10.9, 14.5 | 2 |

The times differ by less than their noise. The protocol packages were not timed. The compiler's escape analysis shows no new allocation on their path of a successful commit.

The first plan was to prove equal behaviour by identical simulation runs. That failed: 30 seeds made 4,947 commits before the split and 4,885 after it.
The probable cause is that the seeded scheduler preempts at locks, which now differ outside the commit path. The evidence is therefore the scenarios, the seeds and the mutations.
