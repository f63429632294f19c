# A deleted database's rows stayed on the nodes if its name was used again

## How it showed

A model that tested backups searched the nodes' files for the rows of deleted databases, long after the promised erasure. It found them in three cases, each with a new database of that name:

1. A replica had missed the deletion, and the database had once had a snapshot.
2. `picket db delete` was killed between its commit and its checkpoint.
3. A stopped node returned after the others had begun to purge the name. It copied the rows back to them.

## Causes and fixes

1. A replica erases the content that a batch has wholly replaced. It skipped that for a shard with frozen files, on the assumption that a fork had just brought them. A fork empties the shard first, so the
   exception was needless. Such a shard now folds in place, which drops its frozen files.
2. The next owner's first batch covered both the deletion and the new database, and looked like an ordinary change. A batch now has base 0 if its shard was empty after *any* of its records, not only before the first.
3. The new database had inherited the shard versions of the deletion, and had fenced those shards, so they did not count as unused. The stale replica was then their only copy.
   Before an empty replica copies a shard, it already asked the home group. If a checkpoint has the shard empty at a later version, the replica now takes that version, and the stale node copies it.

A model that tested these fixes found a fourth case. A node missed the deletion, the new database and a snapshot of that. Its copy of the snapshot began as a fork of its stale replica, which has the source's name,
and kept the deleted rows in the frozen file. A copy now waits for one attempt to repair each stale replica of its family, and shares none that is still behind. A fork also first folds a source whose content has just been replaced.

## Options that fail

- Dropping the stale shard of case 3 as unused: it adopts the new owner's epoch from its peers, and a drop would lose that fence.
- Clearing the shard versions when a name is created again leaves the databases that already have them.

## Cost

A database that empties a shard and refills it between two checkpoints causes one fold in place. The copy of a snapshot or clone starts after the catch-up of its source on that node, and shares nothing if that fails.

## Tests

`TestReplacedContentLeavesFrozenFile` in `internal/node/shardstore`, `TestRegressionKilledDeleteIsErasedByNewDatabase` in `test/simulation`, and `TestShardOfDeletedDatabaseDoesNotSpread` in `internal/node/repair`.
`TestRegressionCopiedSnapshotSharesNoDeletedBytes` and `TestForkSharesNoReplacedContent` cover the fourth case. Without its fix, the latter races with a background fold, and failed in 5 of 10 runs.
