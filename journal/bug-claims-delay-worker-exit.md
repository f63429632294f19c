# Claims delayed a worker's exit by up to 10 s

Found by a model that tested the agent, after the introduction of [claims](bug-agent-misses-lost-takeover.md). No release has it.
With `takeover=1`, 64 workers and 133 databases, the normal exit of one worker took 9 to 10 s.

## Cause

The sessions of one process share their claims. So the end of a session set the claim of every other session again, for each database, and the kernel searches all locks of the directory for each call.

## Fix

Only the sessions with the same process ID set their claims again. The same exit then took 0.1 s.

## What remains

Workers outside the agent's PID namespace all have process ID 0, so their exits still update each other's claims.
Each first open of a database still searches all locks. With 8 workers and 3,000 databases on a loaded machine, the opens took 46 s instead of 7 s, and the reopens after a drain 106 s instead of 8 s. That was measured before the fix.

## Test

`TestEndOfASessionUpdatesOnlyTheClaimOfItsProcess` counts the updates, and failed before.

The fix has no known cost.
