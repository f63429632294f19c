# Repair copied unchanged blocks, and stored them again for each snapshot

Found by the models that tested stripes and backups. It costs space and time, and no data. Two of three cases are fixed.

## How it showed

1. A node that returned after the promote timeout copied 12 to 47 MiB of its 70 MiB, for 32 changed rows.
2. A node that had missed the deletion and creation of three snapshots with the same labels held 318 MiB, and its peers 126 MiB.
3. A node that had lost 12 MiB of files shared with 20 snapshots copied 327 MiB.

## Causes and fixes

1. A transfer gives all its blocks the source's latest stamp, so the promoted standby reports every block as changed. The returning node
   chose among equally new sources at random. A replica with content now tries the permanent replicas first (`rankSource`).
2. Only an empty replica began as a fork of a local relative. A snapshot never changes, so a replica of an earlier version belongs to a deleted snapshot.
   If two peers list the later version as intact, the fork now replaces that replica (`isSupersededSnapshot`). Without that evidence, or without an intact relative, the transfer is as before.

No format or message changed. A replica that is behind now spreads its reads over two sources instead of three while a role moves.

`TestReturningReplicaAvoidsItsSuccessor` and `TestRegressionRepairSharesSnapshotWithReusedLabel` fail without the fixes. The testers' scripts for both cases pass.

## What remains

None of the following fixes was built.

- Case 3 (`TestRepairOfTruncatedSharedFileStoresOneCopy`). A patch in place would write a file that all snapshots rely on as immutable.
  A new fork would discard a current replica, whose other blocks may be the last intact ones, so it must first read them from the peers.
- A source that has copied the whole shard since the receiver's version still sends every block (`TestCatchUpFromRebuiltReplicaCopiesOnlyChanges`).
  It is chosen if it is the newest or only source, or at random if it has a permanent role. Skipping blocks with equal checksums is not enough: a block that
  changed and changed back would keep its old stamp, and a third replica with the version in between would not get it. Pages must carry each block's stamp.
  The comparison of checksums that follows a fork does not serve either: it takes the replica to version 0 until the transfer ends, and the older version may be the base of a hint.
- A clone that is deleted and created again under its name is copied whole (`TestRepairSharesCloneWithReusedName`). A clone changes, so an earlier
  version may be the base of a hint, and its version does not prove that it is obsolete.
