# A connection failed after it had been idle during a whole agent

Found by a model that sent bursts of `SIGTERM` to the agent. Connections gave `another server may have owned the database`, and stayed failed, although no other server ran.
One restart suffices if a short job then uses the database, and its agent exits before the idle connection's next transaction. No data was lost.

## Cause

The log proves only who the previous owner was. Earlier ones are linked by [a shared ID](../reopen.md#has-another-server-owned-the-database), which an agent learned only from a connection of its predecessor.

## Fix

The agent writes each database's IDs and last record to its directory whenever they change. The first fix wrote them only at the exit, which missed a crash. The next agent continues such a series only if the recovered log follows that record, as it does for its own earlier ownerships. So a stale file proves nothing.

The load with 15 bursts of eight signals in 40 s had 27 such errors before, and no error afterwards.

## Cost

The file has 60 bytes for each of up to 65,536 databases. Each commit through the agent makes one more system call, without a flush. That time was not measured. A mapping was rejected, because a full or truncated file would crash the agent.

## What remains

The file is deleted with the directory. A connection that is idle during the whole life of that agent then stays failed.

## Test

`TestConnectionThatIsIdleDuringAWholeAgentContinues`, whose case of a crash failed with the first fix. That of a deletion is expected to fail.
