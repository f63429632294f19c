# `healthy` with a damaged replica after a restart

## How it showed

Models that tried the known weaknesses on real processes found three ways to a `healthy` status, which permits the next disk replacement, with a replica that had lost blocks:

- A bit flipped beyond the 256 MiB that a start verifies. Two such restarts and a disk replacement lost the block on every replica.
- A truncated file was extended by a write, and the node restarted before its repair had ended.
- A snapshot was created during a restarted node's inspection, and shared a truncated file whose damage was marked only for its source.

## Cause

Lost blocks are known only in memory, and a start read a fixed amount of a fixed list of shards. The status took "no damage is known" for "intact".

## Fix

The store tracks the *unverified* range of each shard: all of its files after a start, or after a truncation was seen, and all of a fork or an adoption whose source had such a range.
The node reads these ranges in the background. It votes and serves meanwhile, as before, but:

- The status is `degraded` while a holder has `unverified_bytes`, and `picket node drain` waits. A shard counts there until its damage is repaired too, because the audit may have read its state before the damage was found.
- No peer drops a hint or a former replica's copy on the strength of an unverified replica.

The simulation's check of the status had exempted every disk that was ever corrupted, from the check of versions too, and had skipped the copies of commits beside such a disk.
It now exempts only the lost blocks of a process under which the disk was corrupted. Its nodes inspect a single window at a start, so every seed depends on the verification.

A model that tested this fix found a hole in it. Only one user of a shared window reads it, and that user selected the blocks that have a table entry. A truncation that also removed the table left none, so the window
counted as intact, and a clone whose deltas supplied every checksum was never read. A shared window is now intact only if each of its blocks has an entry and matches it (`TestCloneIsVerifiedIfSharedWindowLacksItsTable`).

## Options that fail

- A stored flag for a truncated shard covers one of the three cases.
- Verifying only the files whose change time is after the stop misses damage below the file system.

## Cost

This was the cost up to release 0.3.1. A start now verifies [only some shards](../restart-time.md).

After each restart the status stays `degraded` until the node has read all of its blocks, with one thread, and during half of the time while it serves commits. At an assumed 500 MB/s that is 14 hours
for 25 TB; it was not measured at that size. A rolling restart need not wait for it: the status says when only the verification remains.

## What remains

Damage that arises under a running node stays unknown until a read or the scrubber reaches it. No status can exclude it: a disk whose bit flips after the block's last read gives the
node the same results as an intact one, however often the node reads. Reading every disk for each status would only move that moment, and take hours.
`TestKnownBugHealthyWithDamageUnderRunningNode` shows it. A start without the file `shards-restart` verifies a node on demand.

A drain does not depend on such a status. The successor verifies each block that it copies, the leaving node is one of its sources, and that node drops nothing before the successor is complete and intact.
`TestMoveSurvivesUnknownDamageOfTheOtherReplicas` shows it. Replacing a disk without a drain loses a block only if both other replicas have lost it.

## Tests

`TestRegressionHealthyFollowsVerificationOfEveryBlock` in `test/simulation`, and `TestRestartFindsTruncationOfExtendedFile` and `TestForkOfUnverifiedShardIsVerified` in `internal/node/shardstore`.
