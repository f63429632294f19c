# After the upgrade, one stopped node failed the opens in a cluster with an earlier loss

Found by a model that followed the upgrade. A cluster had abandoned disks under release 0.2.0, and had been used since. After the upgrade one of five nodes stopped, and 8 of 8 databases did not open.

## Cause

[The first open after a loss](bug-use-after-accepted-loss.md) needs every node, and records its result in the epoch. Release 0.2.0 records nothing, so each of its databases counted as unverified, however old the loss.

## Fix

The monitors [search the nodes themselves](#a-new-loss), whichever release has accepted the loss, and the upgrade waits for that. At first a flag marked the losses of this release, and the first open after any other skipped stopped nodes.
[Release 0.2.0 dropped that flag](bug-earlier-release-drops-loss-flag.md).

The first version set that flag only in `accept-old-disk`, on the wrong guess that `abandon` shares its code. A model that tested the fix showed that opens after an `abandon` then skipped a stopped node,
and that 2 of 20 databases lost 5 of 30 later commits. Both commands now call one function (`TestFirstOpenAfterAnAbandonWaitsForStoppedNodes`).

## Cost

Two bytes for each group in the map.

## A new loss

After a new loss, a database that nobody had opened since needed every node for good, and the status called it available. A stopped node may hold the only trace of lost commits, and skipping it
[has lost new commits](bug-use-after-accepted-loss.md#what-a-test-of-the-fix-found).

The leading monitor now makes that search for all databases, after each audit, and ends `NeedsFullSearch` in each group where no open could find anything. An open then still searches the nodes that answer.
Until then the status is `degraded`, or `unavailable` while a node that the search needs is down.

A clean audit would not do. It lists only the shards of current members, and takes the highest LSN in any group for the end of a log, even if no move leads there.

### Why it is safe

The open fails if a node has a record more than one LSN beyond the end of the log, or a shard or hint beyond it. The monitor makes the same comparison with a lower bound of that end:

1. It asks the same nodes, for every group of which they have data, and records nothing unless all answer.
2. A takeover reads a majority of each group on its way, and fails if one has a record after the end of the chain. So it reaches the LSN that a majority of the home group's voters has.
   If every last record from that LSN on names one other group, the takeover reads that group too, and the argument repeats there. The bound is read last, from durable state.
3. A database with a trace beyond the bound keeps the flag in its home group and in every group that one of its last records names. An open reads no other flags.
4. No trace appears later. A loss now raises the generation of every group, and the search waits until each node has reported that map. An earlier owner must then fetch the map before any write, and fails.
   A write that a node has admitted before that report and not applied when it lists its shards is the exception. The open then misses it only if that node is also down.
5. The result is dropped if another loss has been accepted meanwhile. Restored monitors can only bring a flag back.

### Cost

A loss sends every row of the map to every process. While a group has the flag and all nodes are up, audits run four times as often, and each reads two more inventories and the shard lists.
Each log in an inventory has one more position.

### What remains

Since release 0.3.0, the wait follows only a loss that an earlier release has accepted and not searched (`TestRuleUnsearchedLossOfEarlierReleaseWaitsForEveryNode`). That is no known issue: the upgrade has a step that waits for the search, and the status is `unavailable` and names the node. The rest of this page describes release 0.2.1.

The wait remains if a node is down from the command on, or stops before the next audit, and in a group with a database that has lost commits, until that is deleted. The status shows each case.
The first two cannot be avoided: the stopped node has a later replica in one history and none in another, and all running machines are the same in both. The last is a simplification, since the map has one flag for each group.

## Tests

`test/simulation/loss_availability_test.go`, and `TestGroupIsCleanOnlyIfEveryTakeoverReachesAllTraces` for the bound. `TestFirstOpenAfterALossWaitsForStoppedNodes` shows that a trace keeps the flag.
