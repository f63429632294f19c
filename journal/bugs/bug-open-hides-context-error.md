# A Go open reported its ended context as an outage

Found by a model that tested the clients. An open with `lock_timeout=0` behind another open of the process gave `cluster is unavailable`, which did not match `context.DeadlineExceeded`. Release 0.2.0 does the same.

## Cause

Only the open that takes the lease added the context's error. A waiting one returned the error of its query for the owner unchanged.

## Fix

`Acquire` adds the context's error to every failure after the context has ended. No other fix was tried, and this one has no cost.

## Test

`TestOpenBehindAnotherOpenReportsItsContext`.
