# The agent's lease refused a command after the last close

A known issue of release 0.3.0. With `share=host`, a lease outlasts the last close by 1 s. If the agent renewed it within that second, `snapshot restore`, `db delete` or another server's open found the database locked. No data was lost.

## Cause

An open without `lock_timeout` gave up at the first renewal that it saw.

## Fix

It now waits for at least 2 s, which covers that second and the release. Omitting the renewal was not tried: a connection for each request would leave the database retained for most of the time.

An open with `lock_timeout=0` still fails within that second, because it promises an answer after one round trip. So can any open while a close needs more than 0.8 s for its checkpoint, as without an agent.

## Cost

Against a live owner, `SQLITE_BUSY` and a command's refusal come after at least 2 s instead of at the next renewal.

## Test

`TestOpenOutlastsTheRetentionOfAnAgent` failed before. It replaces an expected failure whose open had `lock_timeout=0`.
That test simulates the agent. `TestDefaultOpenFollowsTheRetentionOfAnAgent` has a real agent's retention and release, without a renewal.
