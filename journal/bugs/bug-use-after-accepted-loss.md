# Databases were used as if an accepted loss had not happened

Found by a model that followed the operator's manual, and by one that reproduced the journal's known limits.

- After `accept-old-disk` or `abandon`, a process that had kept its connection committed on top of its own lost commits. That replaced the five commits of a new owner, or left a log that no open accepted.
- A database whose shards were newer than its restored log passed `db check` and `status`. Each open added a barrier, and after 30 of them reads returned a mix of two states.
- An open succeeded without the commits beyond a lost move of the log, and later commits removed the evidence.
- `db check` passed a broken log while restarted members assumed a lease for it.
- A database whose lock object was lost vanished, and nothing listed it although its shards remained.
- A reader kept its records and its cache, and so still returned the lost commits instead of the new owner's.

## Cause

The protocol assumes that epochs and LSNs only rise. Both commands break that, but only the purge of names took notice.
An owner recognized a successor by a higher LSN, and every check asked only whether a copy was behind the log.

## Fix

`Group.LossCount` now numbers the cluster's losses, and loss *k* has the epochs from *k* × 2^38 on.

1. A lease fails once its home group, or a group of its log, has a later loss than at the acquisition. A loss changes the generation, and the check uses the view of each request, so no write passes it. A reader discards its log and its pins on the same condition.
2. An open takes an epoch in the range of its home group's last loss, so no epoch is reused.
3. Before it writes a record, it asks every node that is not [retired](bug-drain-disables-loss-search.md) for the name's records, shards and hints (`ListVersions`). If one is beyond the log, the open fails as for a gap, and so the evidence stays.
   Otherwise it takes an epoch in the upper half of the range, which tells later opens and readers that the log is verified. That needs no new stored field.
4. `db check` and the audit read the shards, then the logs, and report a shard that is ahead, also one without a lock object. The audit also reports a moved log without one.
5. `db check` reads a log beside its owner, instead of waiting for the lease and skipping it. A gap counts once two reads end at the same record.

`status` and `db check` gave different counts. The audit counted a clone twice if it had lost both a shard and a record, and `db check` listed [shards that hints restore](bug-check-ignores-hints.md). Both causes come from reading, and the reported run was not repeated.

## What a test of the fix found

A model that tried to break the first version found three faults in it.

| Fault | Fix | Test |
|---|---|---|
| The search skipped a node that was down for a few seconds, and recorded the log as verified. That node's replica later passed as a prefix of the new history, and 5 of 30 new commits were missing | Only a drained node may be silent | `TestFirstOpenAfterALossWaitsForStoppedNodes` |
| It read only the shards of the restored log's origin, so a name that had been deleted and cloned opened as the deleted database | It reads every origin, for which each node scans its shards | `TestShardsOfALostCloneAreDamage` |
| An untouched database whose log later moved to a group with a past loss needed every node at its takeover | Each open takes the verified epoch, and an earlier owner does not move to such a group | `TestTakeoverAfterALossElsewhereNeedsNoSearch` |

`TestLostShardOfAKilledImportIsListed` still failed in 2 of 24 runs, because a catch-up could copy the commit that one case must lose. That case now stops the two members without it first: 0 of 24.

## Options that were rejected

- Letting an owner continue if the stored log still has its last commit. Its chunks, its checkpoint and the writes in flight would all need that proof, and the application may have acted on lost commits.
- Searching at every open in a group that has had a loss. `LossCount` never resets, so every later open would depend on every node.
- Skipping LSNs as a new database does. A replica with lost commits would then pass the version check of a read, instead of failing it.

## Costs

- Connections to the databases of those groups must be reopened, even if none of their commits is lost.
- The first open of each such database needs an answer from every node that is not [retired](bug-drain-disables-loss-search.md), and a running majority in every group, until [the monitors have searched its group](bug-first-open-after-loss-needs-every-node.md#a-new-loss). So does each reader until then, except that of a snapshot.
  A model that tested the fix found that snapshots, which no owner opens, failed for good whenever any node was down. Their readers now ask only the nodes that run (`TestSnapshotIsReadAfterALossBesideAStoppedNode`).
- Creating a database in such a group asks every node, and waits up to 1 s for a silent one. Audits list the shards once more.

## Limits

Lost commits of which no node has a trace cannot be found. A node that was down during the command must still be emptied.

## Tests

`test/simulation/loss_test.go`, and `TestGapInMovedLogIsListedAndCanBeDeleted`, `TestGapIsListedBesideAnAssumedLease` and `TestMovedLogWithoutLockObjectIsListedAndCanBeDeleted`.
