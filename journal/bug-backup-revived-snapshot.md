# A revived snapshot replaced earlier states of its label

A model that tested the operator's tools used a label again, and then restored the disks, which revived the label's earlier snapshot. `restore --at` then gave that one for the times of the lost snapshot, also for the time in the notice of the loss.

[An earlier fix](bug-backup-restore-omits-snapshots.md) lets a snapshot's point count from the snapshot's creation. That of a revived snapshot precedes the points in between.
A point now counts from its creation only if no earlier point of the label has a state since then. Comparing with a recorded deletion was rejected, because the creation time is from another clock, and can closely follow it.

A revived snapshot that has no earlier point, as after its erasure, still counts from its creation. A restore to a time at which it was deleted then includes it.

**Cost.** None.

**Tests.** `TestRevivedSnapshotReplacesNoEarlierState`. `TestKnownBugRevivedSnapshotWithoutAPointCountsFromItsCreation` shows the rest.
