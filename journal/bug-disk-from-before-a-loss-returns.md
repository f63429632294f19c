# A disk from before an accepted loss replaced new commits

Found by a model that tested the search after a loss. Three nodes started on empty directories and were abandoned. After `healthy` and new commits, one of them restarted on its original disk.
4 of 6 databases then lacked new commits or had lost rows back, under `healthy`. A newer snapshot after `accept-old-disk` did the same, and so does release 0.2.0.

## Cause

The [search after a loss](bug-use-after-accepted-loss.md) had seen another disk of that node, so the owners reused the lost LSNs. A shard's version is only an LSN.
The node recognized its disk as old, but that keeps only its commit logs from other nodes. Repair copied its shards.

## Fix

The incarnations of a node's logs now have a range for each loss, like epochs. A node that votes begins an incarnation in the range of the map's last loss, and the monitors and witnesses store it with its position.
A process exits, before it installs its first map, if its disk is in an earlier range than the reported one. It has then served no data and changed no log, shard or map backup, so it refuses again at each start.

- A restart or a power loss never causes that, because the incarnation is durable before it is reported.
- A node that was down from the loss on has reported no such incarnation, and starts on any disk. The search waits for it. An accepted disk begins the incarnation itself.
- A disk of release 0.2.0 from after one of its losses has a low incarnation. The loss count in its map backup lets it pass.
- Monitors that were restored to a time before the loss undo it, so all machines can still return to snapshots of that time.

A loss count in the map backup alone would not do. That file is written late and may be missing, and it does not say whether the node has run on another disk since.

## Cost

No format or message changes. Each loss costs each node one manifest write for each of its three logs.
Every copy from before a loss is refused, also one without lost commits, and `accept-old-disk` cannot take it. A node of release 0.2.0 makes no check; the changelog says to finish the upgrade first.

## What remains

A disk that is replaced while the search runs passes when it returns, if it has been in use after the loss, or if its replacement has caught up in no group.
That takes an operator who removes every disk with a trace of the lost commits instead of deleting the database, and later puts one back.

A further range for each such replacement would refuse it. That was designed and not built: the search lasts as long as a damaged database exists, and three nodes that boot in that time without their volumes
would catch up in some groups and then refuse the only disks that their other groups can use.

## Tests

`test/simulation/loss_disk_test.go`. `TestKnownBugDiskThatLeavesDuringTheSearchIsNotRefused` shows what remains.
