# One bad sector and a large commit stopped a node's shard store

Found by a model that ran nodes on loop devices with bad sectors. After a commit of 180 MB beside one bad data sector, the node accepted no further block of any database, also after a restart.
The status stayed `degraded`. Release 0.2.0 did not have the bug.

## Cause

A fold [fails until repair patches an unreadable block](bug-failed-read-taken-for-bad-content.md). The patch waited for memory in the write buffer, which only that fold could free.
An owner's batch has priority over repair, so a large one always filled the buffer first.

## Fix

A shard remembers the window at which its latest fold failed. The patch of that window does not wait for memory. Exempting every patch was rejected: a truncated file would put a whole shard into memory.

Every other repair task fails after 5 s while the buffer is full, and each round starts its queue anew, so the shard could have waited forever behind them.
Its task now comes first, and makes that patch before it tries to catch up.

If no peer can supply the block, the fold still waits for the disk or a peer. [A later fix](bug-small-patch-blocks-fold.md) covers a block that the peers have cut off, and the node's other shards.

## A repeated patch filled the disk

A model that tested this fix corrupted two blocks of one window on all replicas, and made that window's table page unreadable on one. The fold stayed blocked, and every repair round logged the intact blocks between the two again, past the memory limit.
The log grew by 12 MiB/s without load.

The patch of a blocking window now omits each block that equals its newest delta in memory, which is already in the log. In the same scenario, the unfolded deltas stayed at 8 MiB and the free space was constant for 40 s.
Repair still fetches the range in every round, and the fold still waits for the disk or a peer. `TestRepeatedPatchOfBlockedFoldIsLoggedOnce` fails without the fix.

## Cost

The write buffer can exceed its limit by 1 MiB for each bad window that the fold needs.

## Tests

`TestPatchPassesMemoryLimitForBlockedFold` and `TestShardThatBlocksItsFoldIsRepairedFirst`.
