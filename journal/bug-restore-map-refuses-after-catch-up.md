# `restore-map` refuses once the restored nodes have run

Open. Found by a model that tested restores of disks. The monitors and three of four nodes were restored, and ran for 7 s without an application before the fourth returned.
The manual and the status advised `restore-map` to keep the earlier commits, and it gave `the histories conflict`. The manual's answer to that refusal was to empty the restored nodes, which drops every shard that the fourth lacks.

## Cause

A restored node stores a position of the new timeline with its first write, and its catch-up is one. The position does not show whether a commit has followed.

## What remains

No fix was built. A disk cannot return to its earlier history, because a catch-up has changed its logs.
The manual, the status and the refusal now give steps that empty no disk: stop the restored nodes, restore their snapshots again, run `restore-map --force`, and start them. That needs the snapshots.
On real processes they kept every commit in the two runs in which the fourth node had a replica of the database's shard. Without one, `db check` listed the database as damaged, as it did after a `restore-map` that was accepted at once.

## Cost

None.

## Test

`TestKnownBugRestoreMapRefusesAfterTheRestoredNodesHaveRun` is expected to fail. `TestNodeThatMissedARestoreBringsItsCommitsBack` restores the snapshots a second time.
