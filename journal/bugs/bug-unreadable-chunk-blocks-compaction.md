# One unreadable chunk made a chunk log grow without limit

Found by a model that ran nodes on loop devices with bad sectors. A large transaction was rolled back, its database was closed, and one of its chunks got a bad sector.
That node's chunk log had 1,400 MiB after 3 minutes, against at most 184 MiB on the others. Release 0.2.0 did not have the bug.

## Cause

A compaction [waits for an unreadable chunk](bug-failed-read-taken-for-bad-content.md) until repair replaces it. The audit requires no chunk above the last record,
and anti-entropy skipped a database that has an owner, or no record above its checkpoint. So nothing replaced it.

## Fix

Anti-entropy also copies every database with an unreadable record or chunk. A compaction of the chunk log tries all chunks of a segment, so that one pass finds and replaces all bad ones.

## A payload that no other member has

The record of a failed commit can be on one node alone. The node cannot drop it, because it may be the last copy, so its log grew until an application opened that database.
The node's [reclaimer](bug-uncommitted-chunks-stay.md) now opens and closes it, under the same conditions as for chunks: no lease, all members voting, and an hour's wait unless the lock is released or a disk is nearly full.
That open ends the connections of an owner that is only paused. The log still grows during the wait.

## Cost

The log grows until the next pass, for up to a minute. With the finder's script it reached 496 MiB, and then stayed between 160 and 264 MiB like the others.

## Tests

`TestUnreadableUnusedChunkIsReplaced` and `TestReclaimerFreesUnreadableOnlyCopy`.
