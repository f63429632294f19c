# Python reported autocommit mode beside an open transaction

A model that tested the connectors set `autocommit = True` beside a reader, in a rollback mode. The setter raised `SQLITE_BUSY`. Three later inserts, each with `commit()`, then succeeded, and none was stored.
Release 0.3.0 has it too.

## Cause

The setter changes the mode before its `COMMIT`. That left its transaction open, and in the new mode `commit()` and `rollback()` do nothing. `isolation_level = None` has the same order.

## Fix

If either setter fails and its transaction is still open, the wrapper restores the previous value (`python.c`). The program can then repeat the assignment, commit or roll back.

## Test

`check_blocked_mode_change` in `TestRecipesStoreOnlyReportedCommits` fails without the fix.

The fix has no known cost.
