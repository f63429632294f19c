# `db check` omitted a damaged database that had shrunk

Found by incident seed 2036006807 at `6ecc2b3a`. It has been shown only in the simulation.

**How it showed.** A recovery lost one shard of a database, and `db check` listed it. Its owner then shrank it to a size without a block in that shard, and its close failed to write a checkpoint.
From then on `db check` listed nothing, while the status stayed `unavailable`. An interrupted deletion of a damaged database had the same effect.

**Cause.** The check counted only the shards that both the checkpoint and the last commit use. The audit of the status counts all those of the checkpoint.
So does a reader, which pins them: read-only transactions and exports of that database fail.

**Fix.** The check now has the audit's rule: a database needs every shard of its checkpoint.
The last commit's size decides only the advice. A lost shard beyond it is in `unused_lost_shards`, and the next checkpoint empties it, so the output says to open and close the database.
`lost_shards` keeps its meaning.

Giving the audit the check's rule was rejected. The status would be `healthy` while readers fail, and a member's last record need not be committed.

**Cost.** `db check` exits with 1 until that checkpoint, also during a smaller import over such a database. A script must not delete a database that has only `unused_lost_shards`.
The list of `node abandon` still omits it, because none of its data is lost.

**Test.** `TestCheckListsDamagedDatabaseThatHasShrunk` and `TestCheckListsDamagedDatabaseUntilItsDeletionIsComplete`.
