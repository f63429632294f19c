# The time of a restart, and a missing mount

## The problem

Release 0.3.1 read every block after a start, because it knew damage only in memory and trusted no earlier file. A node of 1.2 GB read 1.08 times its data before the status was `healthy`.
At the measured 83 to 143 MB/s beside commits, 25 TB would take 2 to 3.5 days. The start also read 2 to 19 GB of run indexes, and replayed up to 125 GB of log (both estimates).

## What a start verifies

| Option | Result |
|---|---|
| Only headers, sizes and a stored damage list | It misses a file that another program has written while the node was stopped, as in a partial restore. Two such restarts and a disk replacement [lose a block](bugs/bug-healthy-with-unverified-blocks.md) |
| A larger fixed amount | It only moves that limit |
| Each file's change time in its shard's header | It needs a new entry format, and the next own write hides a foreign one all the same |
| One time for the whole store, saved at each write | After a crash, every shard of the last interval would be read: tens of shards of 3 GB |
| One time that is saved 10 s ahead, and exactly at a stop | Chosen. Own writes never pass it, and no program can set a change time. It costs one small file every 5 s while shard files are written, and one `stat` for each file at a start |

The damage list has keys and no ranges. A listed shard is read whole, which also finds damage beside the known one, and the list doubles as the progress of an interrupted verification.
A record that cannot be replaced is removed, so a full disk can only cause more reading.

A deferred shard is verified before a peer deletes its copy. Hints are exempt: under load nearly every shard has one after a restart, so waiting would read the whole node again.
Only the replica requests that verification, from the lists that it fetches anyway, so no request has changed.

## The replay

The default write buffer is now at most 12 GiB instead of 31 GB at 25 TB, and a log's dead bytes at most 16 GiB instead of three times the live ones.
That is about 30 GB: 41 s at the 733 MB/s of [an earlier measurement](absent-nodes.md), and 150 s at 200 MB/s. Neither was measured at that size.
By a model's replay of traces, scattered updates write 7.4 bytes per delta byte with a buffer of 0.13%, and 11.4 with 0.03%. So this costs a node of 25 TB about a third more of those writes.

Giving most of the buffer to the shards that serve reads would recover some of that, and was not built. Those shards would fold as rarely as before, so the log would span the same time, and the limit on dead bytes would undo it.
It needs a replay that skips dead entries unread.

## Measurements

Three local nodes on tmpfs, on a machine with a load average above 100, so the times say little. The counters are those of the restarted process when the status became `healthy`.
The 8,000 shards are 1,000 clones of one database. They share their frozen files, and have no deltas to replay.

| Shards | Their size | Stop | Read, MB | Read calls | Seconds |
|---|---|---|---|---|---|
| 8 | 1.2 GB | Orderly | 367 | | 1.3 |
| 8,000 | 49 GB | Orderly, twice | 303 and 336 | 27,200 | 3.6 |
| | | Kill | 319 | 27,200 | 4.2 |
| 8,000 | 493 GB | Orderly, twice | 766 and 821 | 31,500 | 4.8 and 5.8 |
| | | Kill | 826 | 31,500 | 5.4 |

A start verifies at most 384 MiB of blocks: 256 for its inspection, and 128 for the last writes. A shared window is read twice by one of its users and not at all by the others, which probably explains the difference between the two sizes.
`TestRestartReadsOneHeaderPerShard` counts the remaining reads: one for each shard, at one and at ten times the size.

## A missing mount

The map has the size of each node's file system at its registration. The weight alone would not do, because it can be configured. A node refuses less than a quarter of that only while it has never caught up,
so data that was moved to a smaller disk still starts. `disk_size_gib` replaces the expected size instead of disabling the check, so a forgotten setting still protects the new disk.
A test for a mount point was rejected: in a container the directory is one even if the host's disk is missing.

## What remains

- Damage below the file system during a stop waits for the scrubber, like damage under a running node. So does a foreign write before the horizon, unless its shard is among the last written.
- The first start after the upgrade has no record, and reads everything once.
- A root disk above a quarter of the data disk passes the size check.
