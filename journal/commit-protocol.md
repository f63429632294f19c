# Commit protocol

## Problem

A writer at 400 commits/s has 2.5 ms per commit. That is one network round trip and one flush, whatever
the transaction touches, and it must stay so while one node is slow or dead. A commit must be atomic over
any number of stripes, and acknowledged only with three copies on disk.

## Options

| Option | Outcome |
|---|---|
| Write pages to their stripes, with SQLite's journal as a second striped file (libcephsqlite) | Ruled out by its figures: 38 ms and 89 flushes a commit by default, 4.2 ms in its best mode, 6.8 ms of storage CPU. One stopped OSD gives a p99 of 25 s, because every write waits for a fixed set of replicas |
| A Raft group per database or per placement group (dqlite, rqlite) | Ruled out: the leader adds a hop, a leader election stalls commits, and it acknowledges with two copies of three. The database already has one writer, which can be the leader itself |
| Ship pages asynchronously (LiteFS, Litestream) | Ruled out: loses acknowledged commits |
| Owner writes to a fixed ensemble, and changes it by compare-and-swap (BookKeeper) | Ruled out: the metadata change is on the commit path exactly when a node is slow, and it is where BookKeeper lost data |
| Owner writes one record to any three of five members | Chosen. Any three of five intersect, so replacing a slow replica needs no metadata and no monitor |

It is single-decree Paxos per LSN with the owner as proposer: the epoch is the ballot, and `Acquire` is the
prepare phase for all later LSNs.

## Decisions within it

**Names are the keys, and the layout is the cluster's.** The starting design gave each database an id and a
layout in its lock object. Since a name's epoch and LSN never reset, the name serves as the id, a delete is
a record with size 0, and a shard's tombstone is an ordinary version with no blocks, which repair spreads like
any other. A node can also check a certificate's name prefix on every request without a lookup. The cost is the
name in each message, and one stripe size for the whole cluster.

**One version per shard in the checkpoint.** With a single checkpoint LSN as the minimum version of reads,
every checkpoint must send 24 messages, also for a database that has one stripe. With a version per shard,
untouched shards get none.

**No holes.** A block beyond the previous size is always logged whole. So truncation never has to write zeros,
and a block without a valid checksum is always a lost one.

**The last record is always rewritten.** A wrong guess: recovery could skip the rewrite when all three members
of its majority hold the last record under one epoch. That is true in Paxos, but merges break it. Owner 1 leaves
record L on one member; owner 2 misses it and leaves its barrier at L on another; two restarts copy owner 1's
record to two more members; owner 3 sees three copies, skips the rewrite and appends L+1; owner 4 sees owner
2's barrier under the higher epoch, and the chain is broken. After a clean close the log is empty, so the rewrite
costs nothing in the common case.

**A commit that was sent is never withdrawn.** When every node refuses a record, as on full disks, it is tempting
to report "not committed" and reuse the LSN. A delayed duplicate would then put two different records under one
epoch at one LSN. Replacing it with a barrier under a higher epoch is unsafe too, if a contender has already chained
its own barrier to the record. So the session fails, and the next open settles the outcome.

**Chunks are named by LSN and content.** A retry of a large commit at the same LSN cannot collide with the
earlier attempt, and a checkpoint at that LSN frees both.

**The hedge delay comes from the commit itself.** A copy is late when it has taken twice as long as the same
record's latest acknowledgement, plus 0.5 ms. That scales with load and record size with no shared estimator, and a
stall of the client, which delays all three, causes no hedge. An overtaken node is avoided. It gets an extra copy of a
real record every 20 ms as a probe, which exercises its disk as a ping would not.
