# After a restore, an abandoned node freezes the map instead of exiting (open)

Found by a model that tested restores of disks. It followed the procedure with empty monitors and `restore-map --force`, and named a node that was down in `--abandon`.
When that node started on its disk, it kept running and the map froze. No node could register, so two restarts in turn made every group unavailable. No commit was lost.

## Cause

The disk's position is beyond the restored map, so the leader saw only a conflict. It froze to let the operator choose a history, although `--abandon` had been that choice.

## A fix that was undone

A heartbeat had the last eight timelines of its disk. The leader did not freeze if a recovery had given that node up, and those timelines proved that the disk did not descend from it. The node exited. Commit 2796fea3 has the code.

A model that tested it used two restores. The first undid the abandonment, and the node took part in new commits. The second returned the other servers to snapshots from after the abandonment.
In two of two runs the node exited with the advice to empty it, and the cluster served the older history, where it had frozen before. The timelines cannot tell a later branch from the abandoned one.
That loses commits without a choice, whereas the freeze loses none and names its node. So the fix was undone. A safe one has to record the abandoned disk's history, which the recovery cannot read while that node is down.

Two simpler rules were rejected:

- The node's row alone does not suffice. Monitors that are restored to a time at which the node was given up must freeze for its new disk.
- The timelines alone do not either. Monitors that are restored to a discarded history with a recovery would end every node, and `restore-map` needs running ones.

## A drained node

Incident seed 2036007062 at `6ecc2b3a` stopped a drained node just after a restore of the monitors. `restore-map` needs no answer from such a node, whose disk was one tick beyond all others, so it conflicted when it returned. It has no directed test.

## Cost

None, since nothing has changed.

## Test

`TestKnownBugAbandonedNodeFreezesTheMapAfterARestoreWithEmptyMonitors` and `TestKnownBugAbandonedDiskOfAReplacedNodeFreezesTheMap` are expected to fail.
`TestRestoredMonitorsFreezeForTheNewDiskOfAnAbandonedNode` covers the first rejected rule.
