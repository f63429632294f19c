# A revived snapshot replaced earlier states of its label

A model that tested the operator's tools used a label again, and then restored the disks, which revived the label's earlier snapshot. `restore --at` then gave that one for the times of the lost snapshot, also for the time in the notice of the loss.

[An earlier fix](bug-backup-restore-omits-snapshots.md) lets a snapshot's point count from the snapshot's creation. That of a revived snapshot precedes the points in between.
A point now counts from its creation only if no earlier point of the label has a state since then. Comparing with a recorded deletion was rejected, because the creation time is from another clock, and can closely follow it.

The tester also suspected the creation time itself, which is from the clock of the machine that ran `snapshot create`. A test with a rewritten time confirmed that. A service now raises it to its last listing without that label.

`create` has no such listing, and neither has a service that has just started. For them a creator's clock that is behind antedates a snapshot, at most to its label's previous point, and a revived snapshot without an earlier point counts from its creation.
Ignoring the creation time there would again omit snapshots from a restore to the listed time of their database.

## No fix within the backup

Create a snapshot, take snapshots of the disks, restore those later, and then run the first `create`. Whether the snapshot was deleted before that restore changes neither the cluster nor the bucket, but decides whether a restore to a time in between must include it.
Likewise, a creator whose clock is an hour behind stores the same bytes as a right one an hour earlier. So each rule errs in one of the two cases, and an additional snapshot does less harm than a missing one.

The creator could take the time from the nodes. If those were ahead, a restore would then silently omit the snapshot until its first point. That was reasoned, not built.

**Cost.** None.

**Tests.** `TestRevivedSnapshotReplacesNoEarlierState` and `TestClockOfItsCreatorAntedatesNoSnapshotBesideAService`. `TestKnownBugRevivedSnapshotWithoutAPointCountsFromItsCreation` shows the rest.
