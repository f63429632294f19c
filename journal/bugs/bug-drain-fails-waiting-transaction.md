# The agent's drain failed a transaction that waited for another thread

A known issue, found by a model that tested restarts of the agent. After `SIGTERM`, a thread without a transaction waited for the next agent, which waits for the running transactions.
One that waited for that thread gave `SQLITE_IOERR` after 5 s. A goroutine that changed its thread had the same effect.

## Fix

A thread now waits only for the first 0.5 s of a drain, in which short transactions end. If its process still has a transaction then, the thread uses the draining session too.
That ends after 5 s, so a busy process drains as well, and the agent waits 5 s more for a process whose threads have joined.

Admitting threads from the start was rejected: overlapping transactions would make each drain take 5 s. Without the second timeout, a transaction that joined late would fail where it had succeeded before.

## Cost

A long transaction in a process with other active threads can delay all workers for 10 s instead of 5 s. A transaction that waits for a new transaction of another process still fails, as it exceeds its 5 s.

## Test

`TestDrainLetsATransactionWaitForAnotherThread`, which was the expected failure.
