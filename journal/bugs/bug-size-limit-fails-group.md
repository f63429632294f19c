# A new size limit fails the transactions beside a group commit

**Open.** A known issue of release 0.3.0. No data is lost.

## Cause

For up to 4 s, a client may not know a new limit, so a commit that exceeds it can become pending. Its refusal discards all pending commits and starts a new generation, which ends every running transaction.

## Options

Neither was built.

- Sparing the transactions whose snapshot is durable helps only readers in WAL mode. A read with `group_commit=1` starts at the pending head, and has that commit's size and page 1 even if it has read no other pending page. The rollback modes have no snapshots.
- A serial commit for each growth would cost inserts [their groups](../group-commit.md#the-counters-of-page-1).

## Test

`TestKnownBugNewSizeLimitFailsOtherTransactions` is expected to fail.
