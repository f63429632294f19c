# A patched bad sector still stopped a node's shard store

Found by a model that ran nodes on loop devices with bad sectors. Two cases left a node that accepted no block of any database, also after a restart. No data was lost.
Release 0.2.0 did not have the bug. With the first case on three nodes, commits of an unrelated database failed.

- A table page was bad in a window of mostly free pages.
- A data sector was bad during a commit of 180 MB, and the database shrank before the patch.

## Cause

A fold [fails until repair patches an unreadable block](bug-failed-read-taken-for-bad-content.md).

- A patch of zeros is a small delta. The fold moved it to a run file or retained it in the log, and wrote the large deltas of the window. It then needed the table entry of the patched block again.
  A bad data sector between two written blocks had the same effect, because the fold reads such gaps.
- After the shrink no peer had the block. The transfer that would have cut it off waited for the memory of the fold.
- All shards share the write buffer, so any fold that kept failing could stop all of them.

## Fix

- After a failed read, a fold is repeated with all run files, and retains nothing. It writes all deltas of a window or none. It so needs no block that has been patched.
- If the peer's version ends before a block that the fold needs, the patch stores that block as lost. It raises `MaxWrittenLSN` as every patch does, so no reader of an older version uses the replica.
  Every later version lacks the block or replaces all of it. A block of zeros would satisfy the same rule, but a lost one can never be a wrong answer.
- A shard whose latest fold has failed is *stalled*. When the buffer is full, the other shards may together use an eighth of its size beyond the stalled ones. A full disk stalls no shard.

The reserve ends above eight stalled shards, since each may keep the reserve that it has filled. A disk that fails every fold would otherwise exhaust the memory.
Leaving stalled shards out of the count was rejected: one of them would double the buffer, which may be a quarter of the memory.

The same review found that a merge ignored an unreadable delta if an older delta of the block was whole. It then stored the block as lost, after a failed read. Now only a later whole delta excuses one.

Once the buffer is full, a fold moves the deltas of a window that it cannot read to a run file, which needs no read. The shard's checkpoints then continue. That includes the blocks that a growing window adds, for which the fold only extends the shard file. Each later attempt at that window rewrites the shard's run files.

## What remains

A block that no replica can read still stops the checkpoints of its shard if it is in a run file, or if the disk is full. `TestKnownBugUnreadableRunFileStopsItsShard` and `TestKnownBugUnreadableBlockOnFullDiskStopsItsShard` show the two cases.
Marking it as lost would destroy it if the failure is temporary.

## Cost

Beside stalled shards, the buffer can exceed its limit by an eighth of its size for each, plus the parts in flight. The other shards fold after every write while it is full.

## Tests

`TestFoldWritesSmallPatch`, `TestBlockedWindowDoesNotStopItsShard`, `TestBlockedWindowDoesNotStopAGrowingShard`, `TestFoldPassesUnreadableBlockThatPeerHasCutOff`, `TestBlockedFoldDoesNotStopOtherShards`, `TestStalledShardsLeaveMemoryForOthers` and `TestMergeKeepsUnreadableDeltaAboveWholeOne`.
