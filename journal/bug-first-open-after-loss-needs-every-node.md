# After the upgrade, one stopped node failed the opens in a cluster with an earlier loss

Found by a model that followed the upgrade. A cluster had abandoned disks under release 0.2.0, and had been used since. After the upgrade one of five nodes stopped, and 8 of 8 databases did not open.

## Cause

[The first open after a loss](bug-use-after-accepted-loss.md) needs every node, and records its result in the epoch. Release 0.2.0 records nothing, so each of its databases counted as unverified, however old the loss.

## Fix

A group says whether this release has accepted its last loss. If not, the first open still searches, but only the nodes that answer. Release 0.2.0 has opened such databases without any search, and the
upgrade waits for a status whose audit reports shards that are ahead of their logs.

The first version set that flag only in `accept-old-disk`, on the wrong guess that `abandon` shares its code. A model that tested the fix showed that opens after an `abandon` then skipped a stopped node,
and that 2 of 20 databases lost 5 of 30 later commits. Both commands now call one function (`TestFirstOpenAfterAnAbandonWaitsForStoppedNodes`).

## Cost

One byte for each group in the map. A monitor of release 0.2.0 drops it, so accept no loss in the middle of an upgrade.

## What remains

After a new loss, a database that nobody has opened since still needs every node. A stopped node may hold the only trace of lost commits, and skipping it [has lost new commits](bug-use-after-accepted-loss.md#what-a-test-of-the-fix-found).
The monitors could record that an audit of all nodes has found nothing. That was not built, because the audit is not shown to find every moved record that the search finds. `TestKnownBugFirstOpenAfterALossNeedsStoppedNode` shows it.

## Tests

`TestLossOfEarlierReleaseNeedsNoStoppedNode`.
