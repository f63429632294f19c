# Retries at a size limit filled the disks

**Found by** a model that tested heavy use by several tenants. A job failed at its size limit, made a small commit, and retried. Each attempt added 42 MiB on every node.

**Cause.** Members free a chunk when a checkpoint passes its LSN. Each small commit allowed early uploads at a new LSN, and discarded chunks did not make a checkpoint due.

**Fix.** After a rollback no transaction uploads early until a checkpoint has passed the discarded chunks, and the next commit makes that checkpoint due.

**Cost.** One checkpoint after each such rollback. A large transaction that starts before it uploads later.

**Tests.** `TestCommitsBetweenRollbacksFreeDiscardedChunks` and `TestDiscardedChunksDelayEarlyUploadsUntilCheckpoint`.

## A second route

A model that tested the fix filled the disks with `ROLLBACK TO`, and with a failed statement, in a transaction that then committed a small change. The fix had looked only for transactions without a commit.
Any end of a transaction now marks its early chunks, unless its own record starts a checkpoint (`TestSmallCommitFreesTheChunksOfItsTransaction`).
