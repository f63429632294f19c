# `db check` needed a node that was abandoned

Found by a model that followed the manual's recovery procedures on real processes.

## How it showed

After `node abandon`, the next step, `db check`, failed with `cluster is unavailable` until the lost timeout, and in a cluster of three nodes until that node started empty.
After the lost timeout, the status said that groups wait for the abandoned disk.

## Cause

The list of shards required an answer from all three replicas. The status awaited every unreachable former replica of a group with lost data.

## Fix

Neither awaits a node whose disk is given up. That disk can never serve again, so it has no copy that the answer could lack.

## Cost

None was found or measured.

## Tests

`TestCheckAndStatusAwaitNoAbandonedNode`.
