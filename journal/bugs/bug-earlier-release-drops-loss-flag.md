# Release 0.2.0 dropped the flag that protects a database after a loss

Found by a model that ran `node abandon` in the middle of the rolling upgrade. With nodes of 0.2.0, 7 of 8 damaged databases opened beside a stopped node, and two later lacked 5 of 30 new commits. `monitor restore-map` of 0.2.0 had the same effect.

## Cause

A flag in each group's row made the first open wait for every node. Release 0.2.0 encodes a row again without the fields that it does not know, and a client may get its map from any node.

## Fix

The map now records the opposite: `IsLossSearched`, which only the monitors' search sets. A group with a `LossCount` needs every node until then, so a program that drops the field only causes another search.
That also holds for a loss that release 0.2.0 has accepted. The upgraded monitors search it once every node is upgraded too.

While a node or the leading monitor has release 0.2.0, the status ignores a loss without the old flag. Otherwise no step of the upgrade would reach `healthy`.
The first version looked only at the nodes, and an upgrade that began with them stayed `degraded` before the monitors' turn.

## Options that were rejected

- A high bit of `LossCount`, which 0.2.0 copies. Its nodes would raise their epoch floor to that of loss 512, and new databases would then count as verified for every later loss.
- Refusing the command beside a server of 0.2.0. That misses a node that is down, and an old `picket` that restores the map later.

## Cost

One byte in each group's row and in each report of a node or an audit. In a cluster with an earlier loss, upgraded clients need the search to have ended, for which each stopped node must be started or drained.
A client of 0.2.0 makes no search, so the changelog says to finish the upgrade before either command.

## Tests

`TestFirstOpenWaitsAfterEarlierReleaseHasCopiedTheMap`, and four cases of `TestEvaluate`.
