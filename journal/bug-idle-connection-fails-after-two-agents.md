# A connection failed after it had been idle during a whole agent

Found by a model that sent bursts of `SIGTERM` to the agent. Connections gave `another server may have owned the database`, and stayed failed, although no other server ran.
One restart suffices if a short job then uses the database, and its agent exits before the idle connection's next transaction. No data was lost.

## Cause

The log proves only who the previous owner was. Earlier ones are linked by [a shared ID](reopen.md#has-another-server-owned-the-database), which an agent learned only from a connection of its predecessor.

## Fix

An exiting agent writes each database's IDs and last record to its directory. The next agent continues such a series only if the recovered log follows that record, as it does for its own earlier ownerships. So a stale file proves nothing.

The load with 15 bursts of eight signals in 40 s had 27 such errors before, and no error afterwards.

## Cost

The file has 64 bytes for each of the last 65,536 databases, and each agent reads and writes it once. That time was not measured.

## What remains

An agent that crashes, or whose directory is deleted, leaves no file. Writing it at each commit would cover a crash, at the price of a system call for each. That was not built.

## Test

`TestConnectionThatIsIdleDuringAWholeAgentContinues`, whose case of a crash is expected to fail.
