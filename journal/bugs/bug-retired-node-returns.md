# A retired node that booted again made intact databases refuse every open

Found by a model that tested the [retirement of drained nodes](bug-drain-disables-loss-search.md). The machine of such a node booted after `healthy`.
Each database with lost commits on that disk then failed to open, while `status` exited with 0, `db check` listed nothing, and `node drain` never returned.

## Cause

The searches asked every node that is up, and repair ignored the retired one. So its shards stayed ahead of the logs for good.

## Fix

The monitors answer a retired node's heartbeat with the map, and record nothing, so it never counts as up. The node exits when it reads that state, with the cause and the remedy. Its disk is unchanged.
That covers every user of the list of nodes that are up, including clients of release 0.2.0.

## Test

`TestDrainedNodeBringsNoLostCommitsBack`.
