# A handover fails if its parties reach different majorities

**Found by** a model that checked recorded histories against the promises. It is open, and release 0.3.0 has it too.

## How it showed

With the requester cut off from one of five nodes and the owner from two others, `takeover=1` gave `SQLITE_BUSY` in 13 of 13 runs. Either cut alone failed none of 26. The owner kept its lease, and no commit was lost.

## Cause

A member takes the owner's acceptance only if it has the request, and only two members had both.

## Why it is open

No fix was attempted. The acceptance must reach a majority that has the request, so that it excludes the requester's withdrawal. The owner would have to relay the request with its acceptance, which changes the protocol.

## Test

`TestKnownBugHandoverFailsBetweenDifferentMajorities` is expected to fail.
