# A snapshot or clone beside a stopped replica had two copies

Found by a model that reproduced the documented limits. With one replica stopped, a snapshot and a clone were created. After the other two disks were replaced, the source was restored
from the third replica and its hints, but the snapshot, the clone and the clone's later commits were lost.

## Cause

A fork needed only two replicas. A standby cannot store it as a hint, because it lacks the files that the fork shares. The clone's later hints then had no base.
The simulation's check of three copies had an exception for forks.

## Fix

In a group of more than three members, each part of a fork needs three replicas. If one misses it, the clone starts again with new pins, since a checkpoint may only have overtaken one pin.
From the fourth attempt on it writes all blocks of that shard, as an import does, and a standby stores them as a hint. The simulation's exception is gone.

Two options were rejected. Failing the command would stop backups for as long as a node is down. A fork as a hint would have to be replayed in order with the source's hints, and to keep those after the source is deleted.

## Cost

Beside a stopped or lagging replica, the shards of its groups are copied through the client and share no space with the source. That is not measured.
A replica that is silent, but not yet marked as down, delays each attempt by 5 s.

## Tests

`TestPromiseSnapshotSurvivesLossOfCurrentReplicas`, and `checkBatchCopies` in every simulation.
