# Pins, snapshots and clones

## The problem

A replica had one version, which each write-back overwrote. Nothing could read a database beside its owner, a bad `DELETE` had no undo, and a copy of 1 GB took an export and an import.
There are two needs with different costs. A reader wants a version many times a second, for seconds, and may lose it. A snapshot is rare, lasts for months, and must survive all that a database survives.
I built one mechanism for each. Only the chosen options were built and measured; the others were rejected by reasoning.

## Pins

| Option | Outcome |
|---|---|
| Keep the manifest and the runs, and postpone write-backs | Overlapping pins would postpone them forever, and a pin would hold the write buffer's memory |
| A temporary fork | A fork costs about 11 ms of flushes, and then 1 MiB for each window that is written back |
| Save a block's old content when a part changes it | Chosen. A pin costs no I/O, and knows nothing of folds or files |

The price is one block read for each block that a checkpoint first changes under a pin, off the commit path. The saved blocks go to a file without a name, which is never flushed.
A store allows 131,072 pins, 256 pinned versions of a shard, and 4 GiB of saved blocks, above which the version with the most loses its pins. A full disk, or a shrink of more than 256 MiB in one shard,
also ends pins, because a reader must never fail a write. The write buffer was rewritten while I worked, and the pins needed no change.

## Durable versions

| Option | Outcome |
|---|---|
| An immutable file for each stripe | 6 million files on a node, a migration of all data, and a cost for databases that have no snapshot |
| The source copies old blocks to its snapshots | Each snapshot slows the source, and a deleted source must live on in hiding |
| A chain of sparse layers | A read may try each layer. A zeroed table page would expose an older block with a valid checksum |
| Reflinks | ext4 has none, and they do not survive a repair |
| Freeze the shard file, and record which file has each window | Chosen |

A fork freezes the source's shard file, and gives both shards an empty one and an *image*: a bitmap of windows for each frozen file. Run files were already immutable. Small changes go to run files,
so a window is copied only by a write-back, which reads and writes most of it anyway. A read still uses one block file and two run files. A shard that has never been forked is byte for byte what
it was, so 0.1.0 needs no migration. Reference counts are rebuilt from the headers at each start, so none can be wrong after a power loss. The space of an unused window returns by a hole punch.

A clone has its own LSNs, so a fork replaces every inherited stamp by its first version. Otherwise a replica with an earlier database of the clone's name would miss blocks in its next repair.

## A snapshot is a database

A snapshot is a clone under a name with a control character, and a clone is a bulk load whose batches begin with a fork. The audit, repair, drain, `db check`, the purge and the reclaimer of
interrupted imports then needed only the mapping from a lock's name to its shards' name. The three replicas may fork different versions: the source's records above its checkpoint follow as an
ordinary batch, which is right on any version in between. The shard's name carries the *origin*, from which a node derives the group and the checksum seed without a look-up.
An `origin` in the checkpoint alone was my first plan. A checkpoint on a minority could then outlive an owner that had not seen it, so a record decides it.

A fork is acknowledged by two replicas if the third is down. A hint cannot stand in for it, since a standby lacks the shared files. Requiring three would stop all snapshots of a database until a node's repair ends.

A restore is an ordinary transaction of the blocks that differ. Forking in the other direction would take constant time, but would have to replace the shards of a database that still needs them until its commit.

## Repair and scrub

An empty replica asks its peer which shards share files with the one that it needs, and forks such a shard if it has one. It then sends its checksums, 0.2% of the data, and gets the blocks that differ.
It stores those as differences, because whole blocks would be dense enough to make a fold copy the window. With one source and two clones of 3 MiB, one with every second block changed,
the transfers were 3, 0 and 1.5 MiB, and the receiver used 3 MiB.

The scrubber at first read a shared window once for each user. Now one user verifies the frozen blocks without its own deltas, and the others read only their tables and run files unless it finds damage.

## Measurements

[docs/snapshots.md](../docs/snapshots.md#speed) has the commands' times. `BenchmarkFork` takes 9-13 ms for a shard of 1 MB, 1 GB or 50 GB, on ext4 with real flushes. Those shards are sparse and have no
buffered changes. No real database above 1 GB was timed. A fork waits for a running fold of its source, and the merge of a large run file can take seconds.

## What the tests found

- A repair forked a relative whose frozen file had a damaged header, and the next fold emptied the replica again. A fork now identifies all of its source's files first.
- 2 of 500 seeds with clones, and then 3 of 1,000, never finished a drain or a catch-up. Peers held the emptied shards of a reused name for obsolete and did not copy them, while their holder,
  with a higher epoch or a begun version, could not drop them. My first guess was that a former holder checks too seldom. That change made one seed pass only by altering its schedule,
  and its test passed without it, so I removed it. The nodes now judge the same state.

## Not built

- Sharing the write buffer. A fork copies up to 16 MiB of a shard's deltas, and folds first if there are more.
- Returning a frozen file to its last user. That shard keeps copying a window on its first write-back, and refuses changes on a full disk.
- Isolation within a family against a client that forges batches. After a repair, a relative's bytes can lie below a clone's differences or beyond its size.
- Real power loss on VMs. Only the simulated disk has cut the power during forks.
