# After a restart of the agent, `reacquire=1` outlasts `busy_timeout`

**Found by** a model that tested [the fix of a longer wait](bug-refusal-names-old-epoch.md). It is open, and release 0.3.0 has it too.

## How it showed

The agent restarted after a handover. With a `busy_timeout` of 1 s, the next statement waited 10 s for a dead successor and then succeeded, or gave `SQLITE_BUSY` after about 3 s beside a live one.

## Cause

By reading: after the end of a session, `reopenFile` opens with the default lock timeout, so that it outlasts the lease of an agent that has crashed.

## Why it is open

No fix was attempted. It would have to tell that lease from another server's before it waits, also after several restarts.

## Test

`TestKnownBugReacquisitionAfterARestartOfTheAgentOutlastsBusyTimeout` is expected to fail.
