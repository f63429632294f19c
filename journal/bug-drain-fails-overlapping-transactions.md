# A drain fails short transactions that overlap in one thread

Open. Found by a model that tested the agent. With `share=host`, one thread had two connections whose transactions of 0.1 s overlapped, as in an event loop.
5 s after `SIGTERM` to the agent, a transaction that had just begun gave `SQLITE_IOERR`. No commit is lost.

## Cause

The next agent starts after the running transactions. So a thread that has one cannot wait for that agent, and `check_use_locked` lets it begin further ones in the draining session. Overlapping transactions keep the session busy until the timeout ends it.

## What remains

No fix was attempted. Giving such a thread the [second timeout](bug-drain-fails-waiting-transaction.md) would only move the failure to 10 s.
A fix needs the next agent to start before the drain has ended, and the databases to move one by one.

## Test

`TestKnownBugDrainFailsOverlappingTransactionsOfOneThread` is expected to fail.
