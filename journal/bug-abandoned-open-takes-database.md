# A Go open took a database after its context had ended

**Found by** a model that tested applications. No commit was lost.

## How it showed

A job opened a database with `takeover=1`, `share=host` and a timeout of 1.5 s, while its owner was in a long transaction. The open failed. The owner committed 8 s later, and then lost the database to the job's agent, although nobody used it.

## Cause

SQLite's open has no context, so the agent kept requesting the handover until `lock_timeout`.

## Fix

The driver adds the context's deadline to the URI of such an open, and the agent applies it to that open alone. A shorter `lock_timeout` was rejected: it would stay in the connection's URI, and fail its reopen after a crash of the agent.

## What remains

A cancellation without a deadline does not reach the agent. That needs a new message for a running call, which was not built.

## Cost

A step of the system's clock during such an open moves its deadline.

## Test

`TestAbandonedOpenStopsItsTakeover` fails without the fix, and shows what remains.
