# A review of the stripe store, copies, hints and forks

## Problem

The write buffer, the background replay, copy operations, hints and forks were written at the same time, and each had tests of its own.
A model that had written none of them read the code for their interactions, and wrote a failing test before each fix.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A truncation leaves the table entries of the removed blocks. A transfer that began as a fork of such a shard reported those checksums, never got the blocks, and counted as an intact copy. The first window beyond a shrunk database was at risk at every move of its snapshots | Only blocks below the relative's size count, and their content is verified if the relative is between two versions | `TestTransferCopiesBlocksThatRelativeHasRemoved` |
| Hints were replayed only if no peer *listed* their version. With a block lost on both current replicas, the lagging one accepted the loss. With one of them empty, it stayed behind forever | A lost block in a transfer first makes the replica build the version from an older copy and the hints | `TestRegressionHintReplacesLostBlocks` |
| A recovered copy operation on a block that no replica has failed every checkpoint, which ends in a full memtable | The batch carries the checksum alone, so only that block stays lost, as in release 0.1.0 | `TestRegressionLostBlockWithCopiesAllowsCheckpoint` |
| A point read identified the shard's own file, although the block came from a frozen one. An older copy over that open file gave a stale block | It identifies the file that it has read | `TestPointReadDetectsStaleFrozenFile` |
| A replaying replica votes, but was offered no hint. Without the standbys, the group accepted commits and no checkpoint | It stores the hint itself | `TestRegressionReplayingReplicaStoresHint` |
| A node that had not read its hints yet reported no stored group, which permits its removal | It reports one | `TestRegressionUnreadHintsCountAsStoredData` |
| A failed first write left an empty file that no header named, until the next start | It removes the file | `TestFailedFirstWriteLeavesNoFile` |

`TestConcurrentOperationsSurviveCrashes` found the first. It runs batches, forks, transfers, folds and drops of one family on two stores, with power losses, kills and failed writes.
4 of 100 seeds failed before the fix, and none of 400 after it. The failed writes came later, and found the last fault in 1 of 600 seeds. It found no fault in the coalescing, the dense folds or the reference counts.

Verifying the content of every shared block would be simpler than the first fix. A node would then read a shard once for each of its snapshots.

## Wrong guesses

- Reading had shown me the first fault's mechanism, and I had dismissed it as needing a torn write. An ordinary truncation is enough.
- I expected content that returns to an earlier checksum to break copy operations. The newest change with the replica's checksum has the same content, so any match is right.
- Compaction frees a hint before its copy is flushed. The erasure waits for the end of the log, so nothing is lost.

## Changed tests

| Test | Verdict |
|---|---|
| `TestRegressionStoppedNodeWithLastCopyIsNotRemoved` wipes the hint's disk, and `corruptLastCopy` blocks its replay | As strict. Both only restore the precondition of a last copy, and their mutations still fail |
| `TestTakeoverFetchesRecentlyChangedBlocks` | As strict. It still requires the exact limit, now in blocks |
| `TestNeighborsAreFetchedWithinLimits` went from 60 reads to 40 | **Weaker.** It allowed 33 blocks for each read, and 60 reads now fetch 5,936, because [that limit is gone](scattered-reads.md). The 60 reads are back, with the limit of the new rule: one extent for two misses |

## Cold point reads

The requests, the network bytes and the node's CPU time were those of release 0.1.0. The client collected 70 times in a run where 0.1.0 collected 35 times, because its live heap is 7 MB instead of 18.
Most of the garbage was the copy of each reply, so replies below 40 KiB now use a pool. That took the collections of 3 s from 27-39 to 11-14; release 0.1.0 has 15-16.

These are the medians of 12 runs of `fleet run cold` on tmpfs. The three versions ran at the same time, on 32 cores at a load average above 100.

| p50, ms | Release 0.1.0 | Before | With the pool |
|---|---|---|---|
| Go driver | 0.256 (0.227-0.326) | 0.258 (0.225-0.319) | 0.240 (0.198-0.293) |
| Extension | 0.243 (0.209-0.293) | 0.353 (0.251-0.436) | 0.326 (0.252-0.492) |

The extension stays slower on such a machine. Half of its profile is `sched_yield`, in which the host's thread spins during a [hand-off](handoff.md), so a read needs two free cores.

## What remains

- Only an empty replica still accepts a block that two peers have lost while a node with a hint is silent.
- Full disks refuse hints. While a replica is down and both standbys are full, only two disks have space, so checkpoints and then commits fail, as three copies require. They resume when a standby has space (`TestRuleCheckpointWaitsForSpaceOnAStandby`).

A clone that is created without one replica no longer lacks a third copy. It copies its shards, so the hints have every block (`TestPromiseCommitToCloneWithoutAReplicaSurvivesLossOfTheOthers`).
