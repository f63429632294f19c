# After a restore, an abandoned node froze the map instead of exiting

Found by a model that tested restores of disks. It followed the procedure with empty monitors and `restore-map --force`, and named a node that was down in `--abandon`.
When that node started on its disk, it kept running and the map froze. No node could register, so two restarts in turn made every group unavailable. No commit was lost.

## Cause

The disk's position is beyond the restored map, so the leader saw only a conflict. It froze to let the operator choose a history, although `--abandon` had been that choice.

## Fix

A heartbeat has the last eight timelines of its disk. The leader answers `StatusLostHistory` and does not freeze if a recovery has given that node up, and those timelines prove that the disk does not descend from it. The node exits.

Two simpler rules were rejected:

- The node's row alone does not suffice. Monitors that are restored to a time at which the node was given up must freeze for its new disk.
- The timelines alone do not either. Monitors that are restored to a discarded history with a recovery would end every node, and `restore-map` needs running ones.

## What remains

The disk still conflicts if its node has registered on another directory since the recovery, if it has eight timelines that began after the recovery's tick, or if the node or the leader runs release 0.3.0.
The status names that node, and stopping it ends the freeze.

## Cost

A heartbeat of `picket/5` has about 30 to 110 more bytes.

## Test

`TestAbandonedNodeExitsAfterARestoreWithEmptyMonitors` fails without the fix. `TestRestoredMonitorsFreezeForTheNewDiskOfAnAbandonedNode` covers the first rejected rule.
`TestKnownBugAbandonedDiskOfAReplacedNodeFreezesTheMap` is expected to fail.
