# An unfinished drain disabled the search for lost commits

Found by a model that tested the operator's commands. After `node abandon`, it started the drain of a node and stopped it. 7 of 8 damaged databases then opened.
Once the node had returned, one lacked 5 of 30 new commits and had 10 lost rows back, under `healthy`.

## Cause

[The search after a loss](bug-use-after-accepted-loss.md) skipped a stopped node in the state `NodeDraining`, which is set when a drain begins. The node was still a replica, and its lost commits passed as a later version of the new history.
The monitors' search used the same list of nodes, so it could also clear a group for good.

## Fix

The search skips only a node in the new state `NodeRetired`. While a group needs the search, the monitors give that state to a draining node that is down, and is in no group's `Members`, `Leaving` or `Replaced`, once [the status calls it `drained`](bug-retirement-discards-last-copy.md).

The condition on the groups alone would not do. A node that has left every group still becomes a source of repair when it returns, and `--cancel` makes it a member again. So repair ignores a retired node, and the monitors refuse to cancel its drain.
A retirement raises every generation, so a replica knows of it before it takes a write of the new history.

It is a state instead of a new field because release 0.2.0 copies the state, and gives a group only to an active node. No other rule treated a draining node as gone.

## Cost

- A dead node blocks the first opens until its drain has taken it out of every group, or it is started on an empty directory. A drain may not get there while a database is damaged, or in five nodes of which two are dead.
- The machine of a retired node returns only as a new node, and its disk cannot supply a last copy. [It refuses to start](bug-retired-node-returns.md) as the old one.
- `picket` 0.2.0 shows a retired node as `down`, and its `node drain` then reports a canceled drain. That comes from reading.

## Tests

`TestFirstOpenAfterALossWaitsForDrainingNodes` and `TestDrainedNodeBringsNoLostCommitsBack`.
