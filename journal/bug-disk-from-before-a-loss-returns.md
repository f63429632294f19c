# A disk from before an accepted loss replaced new commits

Found by a model that tested the search after a loss. Three nodes started on empty directories and were abandoned. After `healthy` and new commits, one of them restarted on its original disk.
4 of 6 databases then lacked new commits or had lost rows back, under `healthy`. A newer snapshot after `accept-old-disk` did the same, and so does release 0.2.0.

## Cause

The [search after a loss](bug-use-after-accepted-loss.md) had seen another disk of that node, so the owners reused the lost LSNs. A shard's version is only an LSN.
The node recognized its disk as old, but that keeps only its commit logs from other nodes. Repair copied its shards.

## Fix

The incarnations of a node's logs now have a range for each loss, like epochs. A node that votes begins an incarnation in the range of the map's last loss, and the monitors and witnesses store it with its position.
A process exits, before it installs its first map, if its disk is in an earlier range than the reported one. It has then served no data and changed no shard or map backup, so it refuses again at each start. The exceptions are [below](#what-remains).

- A restart or a power loss never causes that, because the incarnation is durable before it is reported.
- A node that was down from the loss on has reported no such incarnation, and its first start works on any disk. The search waits for it. An accepted disk begins the incarnation itself.
- A disk of release 0.2.0 from after one of its losses has a low incarnation. The loss count in its map backup lets it pass.
- Monitors that were restored to a time before the loss undo it, so all machines can still return to snapshots of that time, if they do so together.

A loss count in the map backup alone would not do. That file is written late and may be missing, and it does not say whether the node has run on another disk since.

## Cost

No format or message changes. Each loss costs each node one manifest write for each of its three logs.
Every copy from before a loss is refused, also one without lost commits, and `accept-old-disk` cannot take it. A node of release 0.2.0 makes no check; the changelog says to finish the upgrade first.

## What remains

A disk that is replaced while the search runs passes when it returns, if it has been in use after the loss, or if its replacement has caught up in no group.
That takes an operator who removes every disk with a trace of the lost commits instead of deleting the database, and later puts one back.

A further range for each such replacement would refuse it. That was designed and not built: the search lasts as long as a damaged database exists, and three nodes that boot in that time without their volumes
would catch up in some groups and then refuse the only disks that their other groups can use.

A model that tested this fix on real clusters found four more cases. Two are fixed in part, and the suggested fixes are not built.

### A damaged disk passes

With one flipped bit or a truncated segment in its commit log, the disk started. 4 of 6 databases were then wrong, under `healthy`.
`logstore.Open` resets the catch-up generations of a damaged log, and `checkDiskAgainstLosses` exempted a disk without any, but the shards and hints stay and are served.

The check now exempts such a disk only if its commit log has no incarnation either. Both copies of the manifest have the incarnation before it is reported, so a damaged current disk still passes.
An earlier disk passes too if neither copy is valid. Suggested fix: also read the manifests of the other two logs and the map backup. If none is readable, refuse a disk with shards or hints.

### Restored monitors let the disk pass

The monitors and one node are restored to a time before the loss, and that node boots 0.7 s before the others. After `restore-map` the same commits are lost.
The check runs only at the first map, which has no loss. The monitors delay the registration for the witnesses, but not that map.

Suggested fix: repeat the check in `installMap` and `handleDiskRecords` until the process has begun an incarnation, with the disk's loss count as of its start. Write no map backup before that.

### An empty start gives up the current disk

A node with the only copy of a checkpoint is down at the loss, and then boots for 3 s without its volume. The empty directory begins an incarnation in the range of the loss, so the real disk is refused from then on.
Its data is intact, but no command accepts it. This fix introduced that: release 0.2.0 reads all commits.

Suggested fix: an empty disk records the loss only once no database is damaged, or a command accepts a refused disk as a new loss that is searched again.

### A refused start stores witness records

All nodes are restored to a time before the loss, start, and are refused. Then the monitors are restored too. All five nodes refused their disks when they were killed right after `accept-old-disk`.
Without the kill, and with two undone losses, a disk from before the next loss passed. This fix introduced the refusal.

`handleDiskRecords` stored the other nodes' positions in the file `witness` before the check ended the process, so those of the undone loss reached the restored monitors.
The check limits them to the map's loss count, which hides them only until the next loss reuses the number. `beginIncarnationLocked` also lifts each node into the undone range.

A process now stores no witness record from the monitors before the check has passed. By reading, a witness that missed the restore can still report such positions.
One attempt to simulate that failed in its set-up, at `accept-old-disk`, so it has no test. Suggested fix: number a new loss above the highest reported range.

## Tests

`test/simulation/loss_disk_test.go`. `TestKnownBugDiskThatLeavesDuringTheSearchIsNotRefused` and the three expected failures in `loss_refusal_test.go` show what remains. The other two tests there show the later fixes.
