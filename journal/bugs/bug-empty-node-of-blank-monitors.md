# An empty node that blank monitors have registered is a source

[History positions](../history-positions.md) have since replaced the mechanism of this page, and closed what it lists as remaining, within their own limits.

A model that tested the operator's procedures suspected it, and the simulation shows it.

Among 14 nodes, five commits were on three members. The monitors and two of those members lost their disks, and the third was down, as were all witnesses of the first.
That one started before `monitor restore-map`. The group then continued without an error, and an open lacked the five commits.

## Cause

Monitors with empty directories take the cluster for a new one until a node reports a newer map. They tell an empty node that it has never had a disk, so it marks itself as a source for its initial groups.
The mark stays after `restore-map`. Only a witness can show that the node has had a later disk, and then the group waits as it should.

With up to nine nodes, every other node is a witness. In a larger cluster, the members of a group need not be.

## The attempt that failed

A disk that had never begun an incarnation was no source after a restart. The open then lacked no commit.
But a new cluster stayed unavailable if its nodes lost power between their registration and their first vote. Their disks have the same mark and no incarnation.

## What remains

Nothing since release 0.3.0, whose [recovery](../recovery.md) and [history positions](../history-positions.md) replaced this mechanism. The rest of this section describes release 0.2.1.

[The procedure](../../docs/operations.md#a-majority-of-the-monitors-has-lost-its-disks) now starts nodes with empty directories after `restore-map`. A supervisor that starts one earlier can still cause the loss.

## Tests

`TestEmptyNodeOfBlankMonitorsIsNoSource` in `test/simulation/loss_limits_test.go` was the expected failure. The tests after it cover a running witness, the order of the procedure and the new cluster.
