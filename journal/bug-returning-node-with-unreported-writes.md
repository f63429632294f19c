# A returning node replaced later commits by unreported ones, or discarded those

Found by a model that tested [history positions](history-positions.md), and shown in the simulation. **Part of it is open.**

## How it showed

Four nodes and the monitors were restored to just before the fifth node's last commits. The database got new commits, the fifth node returned, and reads gave the lost rows.
If the new records outranked the lost ones, the node overwrote the only copy of those, and its warning ended with its process.

## Cause

No tick and no report followed those writes, so the node's position was one that a power loss also gives. LSNs and epochs are reused after a restore, and a catch-up takes the highest.

## Fix

The wrong guess was that only positions can show a restore. A catch-up finds every commit of the earlier generations, so a voter now remembers where each home log ended at its first one, and lists that with its locks.
A node whose disk precedes that generation compares its own logs before it copies anything. A checkpoint or a successor proves a commit, and one beyond that end is lost.
If the log has continued, the node writes the file `lost-commit` and exits, and no later process starts on that disk. The disk keeps the records. If the log has not continued, the node brings the commits back, as before.

The peers' repair copied the node's shards before that comparison. So a node that has missed a restart of a majority lists no shards for them until it votes, for up to 3 s.

| Attempt | Outcome |
|---|---|
| Compare the checksums of the records | Built first. It misses every database whose checkpoint has passed the lost commits, and cannot tell a log that has continued from one that has not |
| Tag each shard version with its record's checksum | Not built. A replica that is behind has a version whose checksum nobody keeps |

## Cost

A voter keeps one number for each database that it had at its start, and a list of locks has one more integer for each. After a restart of most nodes, repair can start up to 3 s later. Nodes of release 0.3.0 list no ends.

## What remains

The comparison finds nothing in these cases:

- Every member that had started with the restore has restarted again. `TestKnownBugReturningNodeReplacesCommitsAfterSecondRestart` shows it. Storing the ends in the commit log would close it, and was not tried.
- The node's lost writes are only in shards, in moved logs, in databases that the snapshots lack, or in one record without a checkpoint.
- A peer's anti-entropy pass reads the node first, or the catch-up takes more than 3 s.

## Tests

`TestReturningNodeReplacesNoLaterCommit` was expected to fail, and also fails without the delay of the shard lists. `TestReturningHolderKeepsLostCommits` covers the records and the restart, and `TestReturningNodeBringsCommitsBackToUnchangedLog` the log that has not continued.
