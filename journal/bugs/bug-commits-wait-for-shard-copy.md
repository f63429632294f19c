# Commits failed until a whole shard was copied

Found by a model that tested the operator's procedures. In both cases below the backlog filled, commits gave `SQLITE_IOERR`, and `picket status` said that every database was available.

## Two replicas down

A batch needed two replicas that apply it. The promoted standby lacks the base until its copy ends, which can take hours.

Such a replica now counts if it stores the batch as a hint. A batch still needs three copies, two of them on replicas of different hosts, and one replica that applies it.
Only a replica that has answered `StatusShardBehind` counts. It has checked the epoch by then, so the two still intersect every fence. Any two hints were rejected for that reason: a hint passes no fence.

The loss of two disks loses no commit. Take the highest version that a surviving disk has applied. Each later batch has a third copy, which is therefore a hint,
and a hint stays until its node or three replicas have that version.

A snapshot or a clone that only one replica can fork writes the blocks of that shard instead.

## Two replicas on one host

Release 0.1.0 could put two replicas on one host. After the upgrade a batch waited for the replica on the other host, even if that was down.
The rule is meant for a replica that moves within its host, and now applies only if the three replicas are on three hosts. Otherwise the hint goes to another host if one is up.
A cluster of three nodes continues with two copies, as its commits do.

## The status

It counted a reachable replica whatever it held. The audit now reports a shard that has no current holder, or only one in a group of three members, which has no hints. That group is `unavailable`.

## Cost

While a shard has one current replica, it cannot be read if that one stops too, until repair has applied the hints. The audit's reply has one more field in `picket/3`.

## Tests

`TestRegressionCheckpointsContinueWhileSuccessorCopies`, `TestRegressionSnapshotBesideOneCurrentReplica`,
`TestRegressionColocatedReplicasCheckpointWithoutThird` and `TestRegressionGroupThatCannotCheckpointIsUnavailable`.
