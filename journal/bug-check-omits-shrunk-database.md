# `db check` omits a damaged database that has shrunk (open)

Found by incident seed 2036006807 at `6ecc2b3a`. It has been shown only in the simulation.

**How it showed.** A recovery lost one shard of a database, and `db check` listed it. Its owner then shrank it to a size without a block in that shard, and its close failed to write a checkpoint.
From then on `db check` listed nothing, while the status stayed `unavailable`.

**Cause.** The check counts only the shards that both the checkpoint and the last commit use, so that an import repairs a database. The audit of the status counts those of the stored checkpoint.

**Why it stays.** No fix was attempted. The two need one rule, which must not list a database that a smaller import is repairing.

**Cost.** None, since nothing has changed.

**Test.** `TestKnownBugCheckOmitsDamagedDatabaseThatHasShrunk` is expected to fail.
