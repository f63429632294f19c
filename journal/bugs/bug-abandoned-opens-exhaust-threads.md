# A short outage ended a Go program with `thread exhaustion`

**Found by** a model that tested applications. No commit was lost.

## How it showed

133 pools had four connections and ten requests per second each, with a timeout of 50 ms. Seven seconds after three of five nodes had paused, the process had 10,000 threads, and the runtime ended it. With `share=host`, the opens used up the process's 8,192 connections.

## Cause

SQLite's open has no context, so `Connect` [left it running](bug-open-ignores-its-timeout.md) in a thread when the context ended. The pool then counted that connection as closed, and the next request started another open.

## Fix

A `Connect` first continues an open that an earlier one has abandoned (`pending_open.go`). So a pool never has more running opens than it has had concurrent calls of `Connect`. If that open fails, the call starts its own.

Waiting until the abandoned open has been closed was rejected without a build. With contexts that are shorter than a first open, no call would ever succeed.

## Cost

A `Connect` without a deadline can wait for the abandoned opens, which run concurrently, and then for its own.

## Test

`TestConnectContinuesAnAbandonedOpen` counts four opens without the fix, and one with it.
