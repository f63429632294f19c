# A returning node replaced later commits by unreported ones, or discarded those

Found by a model that tested [history positions](../history-positions.md), and shown in the simulation. **Part of it is open.**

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

## Further restarts

The ends were first only in memory, so a second restart of the restored members hid the loss. A member now stores them in its commit log if it catches up from too few voters, or from one that has started during its own outage.
It keeps the first four lists, answers with the earliest that follows the requester's disk, and drops them when an anti-entropy pass finds that every member votes. Keeping only the first list was rejected: that can be of an earlier power loss.

The test of that fix failed with frequent anti-entropy passes: a peer copied the lost records before their holder had compared them. So did the catch-ups of members that restarted together with it.
A member that has copied nothing yet now lists its disk's position, and each copier makes the same comparison for it. Making the holder refuse its lists was rejected, because after a power loss all members need each other's.

## Databases that the snapshots lack

The ends first omitted a name without a database, because a deletion and its purge leave the same state as a restore. The group's epoch floor tells them apart: it covers every LSN of a purged database,
and a new one starts above it. So the floor is now the end of every name without a higher one, in one more element of the list. A moved log has an element that says that its end is unknown.

The first version also gave the floor for logs that had moved into the group, so members refused each other after a power loss. Seeds 386 and 409 of `TestSeeds` showed that.

Groups without a database now store their ends too. Failed opens of such a name can count as a continuation, as any open of an existing database does.
The [false refusal](bug-holder-refused-for-its-own-commits.md#what-remains) can now also concern such a database.

`TestReturningNodeReplacesNoDatabaseThatSnapshotsLack` was expected to fail. `TestReturningNodeAcceptsNameThatWasDeletedAndCreatedAgain` fails without the floor.

## Cost

A voter keeps a hash and a number for each database that it had at its start, and a list of locks has one more integer for each. A restart of most members writes those to the commit log, in a new kind of entry; a rolling restart writes none. After a restart of most nodes, repair can start up to 3 s later. Nodes of release 0.3.0 list no ends.

## What remains

The comparison finds nothing in these cases:

- The node's lost writes are only in shards, in moved logs, or in one record without a checkpoint. `TestKnownBugReturningNodeReplacesCommitsFromItsShards`, `TestKnownBugReturningNodeWithMovedLogHidesLaterCommit` and `TestKnownBugReturningNodeWithOneRecordHidesLaterCommit` show them. In the second and the last, the log is no longer a chain.
- The other members have restarted again, and had full disks at the restore or had stored four lists before it. The node then only warns (`TestReturningHolderWarnsWithoutLogEnds`).
- The node's catch-up takes more than 3 s, so that a peer's repair copies its shards.

## Tests

`TestReturningNodeReplacesNoLaterCommit` was expected to fail, and also fails without the delay of the shard lists. `TestReturningHolderKeepsLostCommits` covers the records and the restart, and `TestReturningNodeBringsCommitsBackToUnchangedLog` the log that has not continued.
`TestReturningNodeReplacesNoCommitAfterFurtherRestarts` was expected to fail, and `TestMembersCopyNoLostCommitFromReturningNode` fails without the copiers' comparison.
