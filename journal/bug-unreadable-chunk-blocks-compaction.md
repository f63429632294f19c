# One unreadable chunk made a chunk log grow without limit

Found by a model that ran nodes on loop devices with bad sectors. A large transaction was rolled back, its database was closed, and one of its chunks got a bad sector.
That node's chunk log had 1,400 MiB after 3 minutes, against at most 184 MiB on the others. Release 0.2.0 did not have the bug.

## Cause

A compaction [waits for an unreadable chunk](bug-failed-read-taken-for-bad-content.md) until repair replaces it. The audit requires no chunk above the last record,
and anti-entropy skipped a database that has an owner, or no record above its checkpoint. So nothing replaced it.

## Fix

Anti-entropy also copies every database with an unreadable record or chunk. A compaction of the chunk log tries all chunks of a segment, so that one pass finds and replaces all bad ones.

## What remains

A payload that no other member has still delays the compaction until it is readable or trimmed. It was never committed, or it is the last copy.
In `TestKnownBugUnreadableOnlyCopyBlocksCompaction`, the record of a failed commit is on one node, and its database stays closed. That node's commit log grows with every commit of
another database, and the status is `degraded`. It shrinks after the next open and close of the first database.

No fix has been tried. To drop the payload, the node would need proof that it was never committed, because a later read may still return the last copy.

## Cost

The log grows until the next pass, for up to a minute. With the finder's script it reached 496 MiB, and then stayed between 160 and 264 MiB like the others.

## Tests

`TestUnreadableUnusedChunkIsReplaced`.
