# A drain fails short transactions that overlap in one thread

Open. Found by a model that tested the agent. With `share=host`, one thread had two connections whose transactions of 0.1 s overlapped, as in an event loop.
5 s after `SIGTERM` to the agent, a transaction that had just begun gave `SQLITE_IOERR`. No commit is lost.

## Cause

The next agent starts after the running transactions. So a thread that has one cannot wait for that agent, and `check_use_locked` lets it begin further ones in the draining session. Overlapping transactions keep the session busy until the timeout ends it.

## What remains

No fix was built. Giving such a thread the [second timeout](bug-drain-fails-waiting-transaction.md) would only move the failure to 10 s.

If the connections use one database, each new transaction needs the locks and snapshots of the agent that has the running one, and the thread cannot wait for its own transaction.
So that agent is never idle: it either fails a transaction or never exits, unless running transactions can move between agents. Postponing the exit was rejected, because a service manager then kills the agent, and all workers wait for a lease.

For different databases, the next agent could start during the drain, and take them one by one. A service manager starts no second agent, so that would help only detached ones.

The same cause makes another thread's new transaction join the draining agent after 0.5 s. It then has until 10 s after the signal, although it would have no limit in the next agent.

## Cost

Nothing has changed, so there is none. The failed transactions must be repeated.

## Test

`TestKnownBugDrainFailsOverlappingTransactionsOfOneThread` and `TestKnownBugDrainEndsTheNewTransactionOfAnotherThread` are expected to fail.
