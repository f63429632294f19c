# Tests that checked less than they once did

Found by models that read the history. One added check has shown [a bug in the product](bug-fenced-delete-destroys-snapshots.md#fix), and [later ones](#before-release-030) two more.

## The rule for P5

The checker timed only the last kill before an open. A contender's kill therefore restarted the limit, and was a violation beside a live owner. Pauses were never timed.
Events now name their process. The time runs from the owner's own kill, pause or close, and nothing restarts it.

Two versions were weaker than the old rule in some histories:

| Version | What it missed |
|---|---|
| First | It omitted other faults at every time scale, and any contender's pause |
| Second | A pause's time ended with the pause, which never lasts as long as the limit. A lease after each disruption and after a contender's kill was exempt. Any close, even a failed one, hid the owner's kill |

A paused owner's time now ends only at the next open, or at its own next successful read or commit. Above a time scale of 4 s, it omits disruptions and pauses of the only contender, and nothing else.
`TestTakeoverIsTimedFromTheOwnersFault` checks each history at both time scales, and requires exactly one violation or none. The second version fails 15 of its cases.

## Restored

A mutation in *italics* was applied once, and is not part of `TestMutations`.

| Test | Restored or added | Fails without |
|---|---|---|
| `TestReaderProceedsBesideContinuousCheckpoints` | Three transactions, read while the owner commits. It still passed without the start at a checkpoint, after 0.64 to 6.8 s of retries, so a start may now take 14 round trips. It takes 7 or 8 | The start at a checkpoint |
| Broken logs (`requireDamageUntilDelete`) | The damage count is read once, and the delete is a plain one unless the database has a snapshot | *A plain delete of a broken log* |
| The watermark's position | One mutation had removed two rules. A node that is behind its watermark also calls its disk old, so `TestRuleWatermarkBeyondTheDiskProvesNothing` calls the function directly | Each of the two rules |
| The nodes' epoch floor after a loss | The client's own rule hid it, and its mutation had moved to a function that both use. The [recovery](../recovery.md) has since replaced that test by `TestRuleEpochAfterALossExceedsThoseOfTheShards` | That floor |
| The nodes' checks before a registration | The simulated transport refuses an unregistered process's replies, as the real one does. Five of eleven seeds now run without that, and `TestRuleUnregisteredProcessRefusesByItself` is new | Each of two checks |
| The same checks in scenarios | A scenario in which the transport has refused a reply runs again without that refusal, unless a node has had two processes | *The nodes' check of their vote*, which four tests noticed only in the second run |
| `db check` of a broken log | It runs before the failed opens too, which create a missing lock object | *The names without a lock object* |
| `TestHandoverReservesLease`, `TestRepeatedRequestProlongsReservation` | Every member has released the lock before the competing open | The reservation |
| `TestPinLimitRefusesOnlyNewPins` | New | *The limit on pins* |
| `TestNextOpenFreesChunksOfKilledOwner` | Two mutations | An idle owner's checkpoint, and the trim of chunks |
| `TestStatusNamesAMonitorOutsideTheQuorum` | One monitor is cut off beside a quorum of two. It had stopped the other two, which lowers the health by itself | *The monitor's report in the health* |
| `TestRuleNewMemberOmitsNoRecord` | The order in which only A and B are sources | The copy |
| Forks | `checkBatchCopies` requires three copies | The third copy of a fork |
| The status check | A corrupted node's copy needs its version, and commits are checked beside a corrupt disk. `drained` needs a copy without lost blocks | *That last condition*, in `TestRegressionFormerHolderKeepsLastIntactCopy` |
| `TestStatementsAroundUnknownOutcomes` | The proxies see whether a node has acknowledged the record, and the model requires that outcome. Both are valid only while the record is still in flight | *The read of the log's end*, without which the old model passed |
| `TestNextTransactionSettlesUnknownOutcome` | A `truncation` case, and the stored size after every settlement. No sleep precedes the next statement | *One commit for a transaction and its truncation* |
| `TestLateRecordOfFailedCommit` | New, because the previous test's proxies refuse a late record. It arrives unchanged, before or after the settlement | *The settlement's barrier* |
| `TestLostShardOfAKilledImportIsListed` | The order that had [failed](bug-lost-import-under-healthy.md): only the replicas get the commit, and the cluster restarts. A catch-up may copy the commit, so either report of damage is valid | *The audit of shards that are ahead of their log* |
| `TestRegressionShardsOfFormerOriginAreDropped` | The drain and the health check | |
| `TestOverloadAddsNoCopies` | Twice the capacity | |
| `TestConcurrentOperationsSurviveCrashes`, `TestRandomRestarts` | Two seeds, and 30 runs | |
| `TestScriptedFaults` | Part of `make test` and of CI, with snapshots | |
| Tests that lack a tool or a permission | They fail with `CI=true` | |
| `TestTrafficPerNodeIsIndependentOfTheClusterSize` | 48 nodes | |

The last one failed at first, also on 0.2.0. It lost a fixed node, which no process of the smaller cluster happened to use: 0 probes per node against 6.6. It now loses a node that a process uses at each size, and gets 33.7 against 7.5.

## Left as they are

| Check | Reason |
|---|---|
| `TestRandomRestores` starts a current member early if it has restored the monitors | The other order is a [known issue](bug-restored-disks-hide-commits.md#no-fix-exists). `TestKnownBugRestoreBesideStoppedWitnessHidesCommits` runs it as an expected failure |
| The audit of `TestTransfersUnderFaults` closes each database | Its exports closed them before. A killed owner's chunks stay until the next owner's checkpoint, which `TestNextOpenFreesChunksOfKilledOwner` requires within two minutes without a close |
| The status check ignores lost blocks of a disk that was corrupted under its running process | A [known issue](bug-healthy-with-unverified-blocks.md#what-remains) |
| It lowers a checkpoint's size to that of a later one that one member has seen | A checkpoint is sent only after its batches, so the shards are truncated by then |
| The traffic test sums the probes of anti-entropy over its stages | Their period is longer than a stage |
| The scripts for settlements delay the writers' kills | A killed writer settles nothing |
| The recorder accepts an `integrity_check` whose first finding is a failed read | SQLite returns that error as a row. The digest is still checked, and the final audit needs a whole check |
| The simulated operator starts an empty node beside two destroyed members | It is a documented step, and the simulation first requires that every group is available |
| `TestFailureAtEveryCall` takes every 23rd call, and `TestLargeTransactions` needs a flag | Neither has ever been stricter |
| `TestPlanVerifiesEveryDatabaseAcrossFaults` has 12 s for its set-up | The set-up is not what it checks |

`TestGapIsListedBesideAnAssumedLease` failed in its set-up with `-first-seed` 15 or 21. A record goes to three members, and with those seeds the open's barrier went to exactly the three disks that the test then abandons.
The home group so had no record of the database. The barrier now always reaches the other two, and seeds 1 to 40 pass.

## Before release 0.3.0

A second model read each of these changes. Two hid a bug.

| Change | Outcome |
|---|---|
| The test of group commit accepted a refused commit as stored | It requires the old value after `SQLITE_FULL` or a refused record, and the new one after an acknowledgement |
| Two valid owners were an expected failure | Fixed: `TestPredecessorAfterRestoreWaitsForSurvivingOwner` |
| The history checker let a killed worker's commit appear late | That exception is gone. A worker's open in an outage still has one lease, as a read does |
| An incident's group size omits a member that is being added | Right: only commits from before the addition have two copies. Ordinary seeds check the copies of each commit, and `TestPromiseGroupThatGrowsToFourNeedsThreeCopies` is new |
| The simulated operator drains a lost node if the spare is a zone's third node | `TestCopiesReturnWithoutOperatorIfTheSpareIsAZonesThirdNode` has three copies and commits before the drain. The status shows the lost node, and only the manual names the drain |
| It opened each database to find lost chunks | No longer, since [they are listed](bug-damage-list-omits-content.md) |
| The recovery's rewrite removed tests | See below |
| Two scenarios kill the monitors before a restore | With running monitors, in one run, one passed and the other's owner got an error instead of continuing. Only a restore that no tick reveals reaches the code that they test |
| Some scenarios give a new client a node's address | It hid [a bug](bug-conflict-stops-new-clients.md) |
| Repair needed a quarter of its workers instead of half, and the unrelated latency stopped rising | It needs half again, over 40 s instead of 20, since the share now starts lower and rises more slowly. The other change hid [a bug](bug-rising-latency-slows-repair.md) |
| 8 incident seeds under the race detector instead of 20 | 20 passed once |
| A join may miss half of its lookups instead of a third | Five runs missed 6 to 10%, except one query with 23%. That depends on the machine's load, so the limit stays |
| The backup services divide empty databases | It passed three times with clones of a table |

The rewrite's removed tests have these successors, by their names and comments:

| Subject | Tests now |
|---|---|
| First opens that wait for a search, a stopped node or an awaited disk | The wait is gone: `TestOpensAfterALossNeedNoStoppedNode`. `TestRuleUnsearchedLossOfEarlierReleaseWaitsForEveryNode` has it for older losses |
| Disks from before a loss, absent nodes and undone losses | `TestSnapshotOfARunningNodeIsRefusedAfterALoss`, `TestNodeThatWasAbsentAtALossStartsOnlyOnAnEmptyDisk`, `TestDiskWithoutManifestsIsRefusedOnlyIfItIsFromBeforeALoss`, `TestUndoneLossAdmitsNoDiskFromBeforeAnotherLoss` |
| The only copy after a start on another directory | `TestOnlyCopyReturnsAfterAStartOnAnotherDirectory`, `TestStartOnAnotherDirectoryAfterALossKeepsTheOnlyCopy`, `TestEmptyStartsAfterALossLeaveTheDisksUsable` |
| Early and separate commands | `TestAbandonNeedsARunningMajority`, `TestSeparateAbandonCommandsAddUp` |
| Epochs, reused LSNs and tombstones | `TestRuleEpochAfterALossExceedsThoseOfTheShards`, `TestEmptyShardAheadOfAnUnfinishedCreationIsDamage`, `TestRuleGroupThatLostCommitsErasesDeletedDatabases` |
| A canceled drain after a loss, and a drain beside a damaged database | They had none. `TestCanceledDrainBringsNoLostCommitsBack` and `TestDrainGivesUpNoDiskWhileADatabaseIsDamaged` are new |
