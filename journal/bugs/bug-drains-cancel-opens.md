# Repeated drains failed opens with "context canceled"

Found by a model that sent bursts of `SIGTERM` to the agent under load. Opens and the starts of transactions gave `SQLITE_IOERR`. No data was lost.

## Cause

A drain waited only for transactions, and canceled an open after 50 ms. The glue tried three sessions, whatever had ended them. An open that completed in an ended session was not repeated.

## Fix

A drain also waits up to 0.5 s for calls outside a transaction. The glue repeats an open after any number of drains within 30 s, and after two crashes. It also repeats one whose session has ended at its success.
A canceled open now says that the session has ended.

The tester's load, with 15 bursts of eight signals in 40 s, had 130 errors before, which includes those of [the second signal](bug-second-signal-ends-drain.md). It had 27 afterwards, all of [connections that had been idle during the whole life of an agent](bug-idle-connection-fails-after-two-agents.md).

## Cost

An open that waits for a lease delays a drain by 0.5 s.

## Test

`TestOpenOutlastsRepeatedDrains`.
