# A wrong clock expired restore points

A model that fixed the backup listed this from reading. A prune took its cutoff from the local clock, so a clock that was ahead at its start deleted points within the retention. A writer with such a clock gave points times in the future.

`create`, a service's rounds and each prune now compare the clock with the `Date` of S3, and then with five nodes, which report theirs in the list of backup services. One confirmation within a minute suffices. If there are only contradictions, nothing is added or deleted.
Nodes need no synchronized clocks, so they count only if most agree with each other.

Correcting the times by the offset was rejected: a service compares stored times with its own clock in many places, and two contradicting clocks do not show which is right.

A prune of a directory at first kept trusting its own clock without a cluster, or beside nodes of release 0.3.0. Now no point expires by an unconfirmed clock.
Without a cluster, the retention counts from the newest point, whose writer has compared its clock with the nodes. That is only a lower bound of the present, so the prune fails if it keeps a point that its own clock would expire.
Beside nodes that confirm nothing, the writer had no other clock either, and no point expires. `--retain 0s` needs no clock.

A step of the clock can affect the points and records of one round. A point that a wrong clock has dated beside nodes of release 0.3.0 misleads a later prune that has both a wrong clock and no cluster.

**Cost.** The backup stops, and is unhealthy, while only wrong clocks are there to confirm a right one. Each round and each command has one more request to S3, or five to the nodes. A prune of a directory waits up to 10 s for a configured cluster that is down.
No point of a directory expires while most nodes run release 0.3.0 or have unsynchronized clocks. A prune without another clock lists all points twice.

**Tests.** `TestClockThatTheStorageContradictsExpiresNothing`, `TestClockThatTheNodesContradictAddsAndExpiresNothing` and `TestOnlyAMajorityOfNodesContradictsTheClock`. They shift the other clocks. `TestUnconfirmedClockExpiresNothing` and `TestRetentionCountsFromTheNewestPointWithoutAnotherClock` hide them.

## Prunes without a cluster

A model that tested the fix saw such a prune fail although each database had only one point. The check counted a database's first point, which expires nothing. `TestPruneThatExpiresNothingNeedsNoOtherClock` shows it.

A deletion within the retention of the newest point is still not erased without a cluster, because nothing shows that the retention has passed. `TestKnownBugLastDeletionIsNotErasedWithoutAnotherClock` shows it.
