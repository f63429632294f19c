# `db check` listed a database that repair was restoring

Found by a model that tested the operator's tools. One replica had missed a checkpoint, and the other two lost their disks. While the hints were replayed, `db check` reported a lost shard,
and the manual then says to delete the database.

## Cause

The check compared the checkpoint only with the versions of the current replicas. The audit also counts hints, and the copies of standbys and former members.

## Fix

The check lists every member that is up, and computes the version that the hints can reach. Before it calls a shard lost, it asks every node that is up for that group.
It fails if one of them has not read its shards and hints within 10 s. A node that is down counts as having nothing, as in the audit.

## Test

`TestPromiseHintsSurviveLossOfCurrentReplicas` runs the check before the replay.
