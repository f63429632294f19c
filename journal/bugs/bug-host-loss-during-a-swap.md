# The loss of one host during a drain stopped groups

Found by a model that tested the operator's procedures.

## How it showed

One host with two nodes stopped within a second of `picket node drain`. Up to a quarter of the groups stayed unavailable until it returned, although three running nodes had their data. An added node could do the same.

## Cause

A swap takes the vote from a running member before its successor has caught up. With two other members down, the successor needs the swapped-out node as its third source.
That node no longer voted, so it counted as restarted, and [a new member trusts a restarted source](../merge.md#decisions-within-it) only if it has a copy to spare.

## Fix

A swapped-out node says whether its present process has voted until the swap. Such a disk cannot be old, so it counts as a voter's copy. It does not count for the leases, and the new member assumes a full one.
If a change has swapped out several nodes, none counts in this way, because a later one may have voted in the place of an earlier one.

The other combinations need no change. If the lost host has the swapped-out node or its successor, three of the other members still vote.
Letting the planner swap the node back was not built: it would return as a new member, and need a catch-up itself.

## Cost

One field in `picket/3`. A swapped-out node of release 0.2.0 still counts as restarted.

## Tests

`TestPromiseSwapSurvivesTwoStoppedMembers`, and `TestRuleRestartedProcessIsNoFormerVoter` for a swapped-out node that returns with an old disk. Each has a mutation.
