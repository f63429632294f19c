# Claims delayed a worker's exit by up to 10 s

Found by a model that tested the agent, after the introduction of [claims](bug-agent-misses-lost-takeover.md). No release has it.
With `takeover=1`, 64 workers and 133 databases, the normal exit of one worker took 9 to 10 s.

## Cause

The sessions of one process share their claims. So the end of a session set the claim of every other session again, for each database, and the kernel searches all locks of the directory for each call.

## Fix

Only the sessions with the same process ID set their claims again. The same exit then took 0.1 s.

## Slow opens

Each first open of a database still searched all locks. With 8 workers and 3,000 databases on a loaded machine, the opens took 46 s instead of 7 s, and the reopens after a drain 106 s instead of 8 s.
Workers outside the agent's PID namespace all had process ID 0, so their exits still updated each other's claims.

Each worker now has [one file](bug-foreign-lock-disables-takeover.md#fix) with one lock, and the agent has an index of its records. An open reads one record for each worker, and an exit touches no other worker's file.
On a loaded machine, 8 Python workers that each opened 1,500 databases took 5.6 to 7.7 s with `takeover=1` and 4.5 to 8.2 s without it, in four runs each. One run before the fix took 19.7 s and 9.3 s.

## Test

`TestClaimsOfAWorkerNeedOneLock` counts the locks, and failed before.

The cost is that of those files.
