# A disk from before an accepted loss replaced new commits

Found by a model that tested the search after a loss. Three nodes started on empty directories and were abandoned. After `healthy` and new commits, one of them restarted on its original disk.
4 of 6 databases then lacked new commits or had lost rows back, under `healthy`. A newer snapshot after `accept-old-disk` did the same, and so does release 0.2.0.

## Cause

The [search after a loss](bug-use-after-accepted-loss.md) had seen another disk of that node, so the owners reused the lost LSNs. A shard's version is only an LSN.
The node recognized its disk as old, but that keeps only its commit logs from other nodes. Repair copied its shards.

## Fix

The incarnations of a node's logs now have a range for each loss, like epochs. A node that votes begins an incarnation in the range of the map's last loss, and the monitors and witnesses store it with its position.
A process exits, before it installs its first map, if its disk is in an earlier range than the reported one. It has then served no data and changed no shard or map backup, so it refuses again at each start.

- A restart or a power loss never causes that, because the incarnation is durable before it is reported.
- A node that was down from the loss on has reported no such incarnation, and its first start works on any disk. The search waits for it. An accepted disk begins the incarnation itself.
- A disk of release 0.2.0 from after one of its losses has a low incarnation. The loss count in its map backup lets it pass.
- Monitors that were restored to a time before the loss undo it, so all machines can still return to snapshots of that time, if they do so together.

A loss count in the map backup alone would not do. That file is written late and may be missing, and it does not say whether the node has run on another disk since.

## Cost

Each loss costs each node one manifest write for each of its three logs.
Every copy from before a loss is refused, also one without lost commits, and `accept-old-disk` cannot take it. A node of release 0.2.0 makes no check; the changelog says to finish the upgrade first.

## What tests of the fix found

A model that tested it on real clusters found four more cases, and one was known.

### An empty start gave up the current disk

A node with the only copy of a checkpoint was down at the loss, and then booted for 3 s without its volume. The empty directory began an incarnation in the range of the loss, so the real disk was refused for good.
The first fix introduced that: release 0.2.0 reads all commits.

The earlier disk is safe only until an owner reuses an LSN, and the answer of the empty directory allows that. Recording the loss later would thus admit lost commits, and so would a command that accepts the disk.

An empty directory of a known node now gets the file `replacement`. While that exists, the node votes and repairs, but it answers no search and its incarnation stays in the earlier range. The file goes in three cases:

- No group is unsearched, and the node has caught up in all its groups. That is an ordinary replacement, and the monitors take no part.
- An audit that follows the node's start finds no damaged database, and no group that waits or is unavailable.
- An operator runs `node abandon` with the node's name.

A delete meanwhile treats the log as broken, which skips the LSNs that the disk may have. Refusing the empty start was rejected, because the manual tells operators to make it.

The cost: while a database is damaged, the first opens in the unsearched groups fail as if the node were still down, and a delete takes 10 s longer. Lost commits that leave no damage do not keep the disk.

### A disk that was replaced during the search passed

It was in the range of the loss, like its replacement. When the monitors let a replacement take part in a search, they now store its incarnation in the node's row, and the node refuses each disk below it.
They do so only in the last two cases above. So three nodes that boot without their volumes can still return to the disks that their groups wait for.

### A damaged disk passed

With one flipped bit in its commit log, the disk started, and 4 of 6 databases were wrong under `healthy`. `logstore.Open` resets the catch-up generations of a damaged log, and the check took such a disk for empty.
A second version looked at the commit log's incarnation, which is lost with both manifests.

Only a directory without `shards/` and `hints/` now counts as empty. The chunk log's incarnation or the map backup lets a damaged current disk pass, and one that has lost all three is refused.
After a loss, an empty directory gets its map backup before its shards, so that an early power loss does not make it look old.

### Restored monitors let the disk pass

The monitors and one node were restored to a time before the loss, and that node booted first. The check ran only at the first map, which had no loss.

It now runs again before each update from the monitors and before each incarnation, for the losses up to the map that registers the process. A process serves no block before that map.
It writes no map backup while the check can still fail, because the backup would let the disk pass at its next start.

### Positions of an undone loss

All servers were restored to a time before a loss, and the next loss reused its number. Positions from the undone loss then made nodes refuse their accepted disks, or let a disk from before the new loss pass.
They reached the monitors from processes that were about to be refused, which now store no witness record, and from a witness that had missed the restore.

The monitors now number a new loss above every reported range. The row of each node names the undone loss of its reported position, and the check ignores that position.

## What remains

Nothing since release 0.3.0, whose [recovery](../recovery.md) and [history positions](../history-positions.md) replaced this mechanism. The rest of this section describes release 0.2.1.

The author of the fix saw two more cases in the code, and the simulation shows both. In each, an owner that reads from the returned node gets a block of the lost history.

### A replaced disk without manifests

A disk that was replaced during the search passes if both copies of the manifests of both its commit log and its chunk log are damaged. It then has no incarnation to compare with the node's row.

An attempt used the minimum incarnation in the disk's map backup instead, and refused that disk. It also refused the replacement itself, with the same damage, if that had stopped before the backup had the monitors' decision.
The shard log has an incarnation too, but it is known only after the replay, which follows the check.

### A disk from before an earlier loss, after an undone one

A first loss stays, a restore undoes a second, and the node is down at a third. Its reported position is in the undone range, so the check ignores it until the node votes again, and a disk from before the first loss passes.

An attempt counted that position as a vote after the preceding loss, and refused that disk. It also refused the current disk of a node that had been down from the first loss to the snapshot.
The position of the undone history has replaced the only record that tells the two apart.

### Not reproduced: a process that restored monitors have registered

Monitors from before the loss register a node on a disk from before it, if no other node reports. That process still answers reads after `restore-map`, until it reaches a monitor or a node.
Clients discard its replies, because the restored map names another process. Without that check the scenario returns the lost value. Once the process gets the map, it exits, and the next one refuses the disk.

## Tests

`loss_disk_test.go`, `loss_refusal_test.go`, `loss_empty_start_test.go`, `loss_undone_test.go` and `loss_limits_test.go` in `test/simulation`. `TestOnlyCurrentDiskReturnsAfterAnEmptyStart` uses real processes.
`loss_limits_test.go` has the cases that were expected to fail until release 0.3.0.
