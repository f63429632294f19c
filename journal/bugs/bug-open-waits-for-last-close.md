# A Go open ignored its context during the last close

Found by a model that tested the clients. With three nodes paused, a pool closed its last idle connection. The next open, with a context of 300 ms, returned after 10 s. Release 0.2.0 does the same.

## Cause

An open waits until the process has closed the database, and that wait had no context. Nor had the release of the open's own reference, which may be the last one.

## Fix

Both waits run in a goroutine, which the open abandons when its context ends. The close continues. No other fix was tried. The cost is up to two goroutines for each such open, until the close ends.

## Test

`TestOpenObeysItsContextDuringTheLastClose`.
