# A wrong clock expired restore points

A model that fixed the backup listed this from reading. A prune took its cutoff from the local clock, so a clock that was ahead at its start deleted points within the retention. A writer with such a clock gave points times in the future.

`create`, a service's rounds and each prune now compare the clock with the `Date` of S3, and then with five nodes, which report theirs in the list of backup services. One confirmation within a minute suffices. If there are only contradictions, nothing is added or deleted.
Nodes need no synchronized clocks, so they count only if most agree with each other.

Correcting the times by the offset was rejected: a service compares stored times with its own clock in many places, and two contradicting clocks do not show which is right.
The times in the bucket are no evidence for a prune, because an idle backup looks like one whose reader is ahead.

A prune of a directory still has only its own clock without a reachable cluster, which it does not need. A step of the clock can affect the points and records of one round.

**Cost.** The backup stops, and is unhealthy, while only wrong clocks are there to confirm a right one. Each round and each command has one more request to S3, or five to the nodes. A prune of a directory waits up to 10 s for a configured cluster that is down.

**Tests.** `TestClockThatTheStorageContradictsExpiresNothing`, `TestClockThatTheNodesContradictAddsAndExpiresNothing` and `TestOnlyAMajorityOfNodesContradictsTheClock`. They shift the other clocks. `TestKnownBugClockOfAPruneWithoutAClusterIsUnconfirmed` shows the rest.
