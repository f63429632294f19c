# A Go open took a database after its context had ended

**Found by** a model that tested applications. No commit was lost.

## How it showed

A job opened a database with `takeover=1`, `share=host` and a timeout of 1.5 s, while its owner was in a long transaction. The open failed. The owner committed 8 s later, and then lost the database to the job's agent, although nobody used it.

## Cause

SQLite's open has no context, so the agent kept requesting the handover until `lock_timeout`.

## Fix

The driver adds the context's deadline to the URI of such an open, and the agent applies it to that open alone. A shorter `lock_timeout` was rejected: it would stay in the connection's URI, and fail its reopen after a crash of the agent.

For a cancellation, the URI also has a random ID. When the context ends, the driver opens a URI that names that ID, which makes the agent cancel the running open and opens nothing. The agent's interface is therefore unchanged.
The driver repeats this every 100 ms until the open has ended, because a cancellation can precede the open, or its repetition in the next agent.

As without an agent, a handover that is ending just then can still complete. So can that of an agent which is draining, because the cancellation can go to the next agent. The deadline reaches both.

## Cost

A step of the system's clock during such an open moves its deadline. A canceled open occupies a second thread until the agent answers.

## Test

`TestAbandonedOpenStopsItsTakeover` fails without either part of the fix.
