# Three members in one rack committed nothing

A model that tested [the rule for failure domains](bug-copies-in-one-failure-domain.md) found this regression.

## How it showed

Five nodes were in racks of three, one and one. When the two single nodes failed together with the monitors, every commit failed. Release 0.3.0 had continued on the three disks.

## Cause

A commit needed a second rack until the map marked the members there as down, which only the monitors can do. They also never do it for a node that is merely slow, or that only the client cannot reach.

## Fix

Two wishes conflict here: that commits continue beside two failed members, and that every commit survives the loss of a rack. Only the first is promised, and the loss of a rack with three members stops its group anyway.

So a write to the log still goes to two racks, but after 0.5 s it settles for three members of one (`CopyRule.AllowsCommit`). Later writes do not wait for the silent members until one of them answers in time again, as in a cluster of three nodes.
The nodes' trims and the audit keep the stricter rule. So do zones and hosts, for which a second domain is promised.

## Checkpoints

That fix kept the stricter rule for batches, on the wrong guess that a failed checkpoint stops no commit. A model that recorded histories showed on real processes that it does, once the memtable is full.
With two replicas in one rack, one full disk or one unreachable port in the other rack stopped every database, while the status called them available.

A batch now settles for three members of one rack too, after it has tried every member in another (`CopyRule.AllowsBatch`). Two of the three must be replicas, so both ends of a move and a standby still do not suffice.

## Cost

While the other racks are silent, commits are in one rack although the map shows those as up. The simulation's check of the copies now accepts that for the log and for a batch on two replicas, and only on a majority of the members. A cluster with three active nodes can so commit on two in one rack; a check that required three failed on seed 830.
Beside a silent member, each batch of such a group waits 0.4 s for it. Groups with at most two members in each rack are unaffected.

## Tests

`TestRegressionOneRackCommitsWithoutMonitors`, `TestRegressionOneRackCompletesCheckpoints`, `TestCommitWaitsForASecondRack` and `TestBatchWaitsForASecondRack`. `TestPromiseOneSlowNodeCausesNoWaitForASecondRack` shows that the wait takes two slow members.
