# A test of group commit read before its commit was pending

**Found by** a run of the tests on a loaded machine, in which `TestPendingCommitsShareTheirOutcome` failed once.

## How it showed

The first two counter queries returned 0 free pages and 4 pages instead of `SQLITE_IOERR`. Those are the durable values, so no answer was wrong.

## Cause

The test holds all records, starts a `COMMIT`, and waits for any held record. A late copy of the previous commit ends that wait too. This is inferred from the values, and was not reproduced.

## Fix

The wait ignores a copy of a record that any proxy has forwarded. So does the same wait in the tests of the agent. It has no cost, and no assertion has changed.
