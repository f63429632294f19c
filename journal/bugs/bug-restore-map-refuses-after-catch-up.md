# `restore-map` refuses once the restored nodes have run

Open. Found by a model that tested restores of disks. The monitors and three of four nodes were restored, and ran for 7 s without an application before the fourth returned.
The manual and the status advised `restore-map` to keep the earlier commits, and it gave `the histories conflict`. The manual's answer to that refusal was to empty the restored nodes, which drops every shard that the fourth lacks.

## Cause

A restored node stores a position of the new timeline with its first write, and its catch-up is one. The position does not show whether a commit has followed.

## What remains

No fix was built. A disk cannot return to its earlier history, because a catch-up has changed its logs.
The manual, the status and the refusal now give steps that empty no disk: stop the restored nodes, restore their snapshots again, run `restore-map --force`, and start them. That needs the snapshots.
On real processes they kept every commit in the two runs in which the fourth node had a replica of the database's shard. Without one, `db check` listed the database as damaged, as it did after a `restore-map` that was accepted at once.

## No fix exists for the damage

A checkpoint stores a commit on the three replicas of its shard, and every member then trims its record. If those replicas and the members that had the record are restored, a node that has missed the restore has only the checkpoint: a position and the shard versions.
The test searches every file of all five nodes, freed log entries included. Three nodes have the changed bytes before the restore, and none has them afterwards, so no command can bring them back.

The restored shard could only be served in place of the lost one. That would hide the loss of an acknowledged commit, and combine it with the later version of any shard that the returning node has.
So reads fail, and `db check` lists the database. Emptying the returning node instead gives the state of the snapshots.

## Cost

None.

## Test

`TestKnownBugRestoreMapRefusesAfterTheRestoredNodesHaveRun` is expected to fail. `TestNodeThatMissedARestoreBringsItsCommitsBack` restores the snapshots a second time.
`TestKnownBugKeepingTheEarlierCommitsDamagesADatabase` is expected to fail for the damage.
