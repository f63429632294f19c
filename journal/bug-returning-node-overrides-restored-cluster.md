# A node that had missed a restore replaced later commits

Found by a model that tested the clients. Release 0.2.0 has it too. **Part of it is open.**

## How it showed

The monitor and four nodes were restored from snapshots while the fifth was stopped or paused. Applications committed, and the fifth node returned with its own disk.

- Databases opened without an error with the old history and none of the new commits, or gave `commit log is not a chain` under a `healthy` status.
- A `mode=ro` transaction that spanned the restore read blocks of both histories.

## Cause

Both histories use the same LSNs, and a merge takes the highest checkpoint and last record of any member. The returning node had witnessed the positions that the others had lost.
But they had begun later incarnations, which compare as higher, so that evidence meant nothing. The reader took the paused process as proof that no restore had happened.

## Fix

A registration now records in the map where the node's commit log ended, and the lowest incarnation that the new process can begin. The disk has *skipped* every position between the two.
The map keeps a node's last eight such starts. It drops them when the disk is known to be old or empty, because that node catches up from current disks.

The leading monitor compares the witnessed positions of each heartbeat with those starts, before it uses anything else in the heartbeat. Two skipped positions prove a restore that can hide commits.

| Since the restore | Outcome |
|---|---|
| Three other nodes have appended records. A node that has voted and restarted again counts as one | The sender stops with an error that names both remedies. It gets no map and changes no data |
| Fewer have | The map calls the restored disks old. Once their nodes have read that and still report no records, the sender joins, as if it had been started first |
| Nodes that have not reported could make the difference | The sender waits, and logs why |

A paused process is still registered, and runs until its next heartbeat is answered. Three rules cover that time, and a node that reaches no monitor:

- It takes no map from another node that proves the restore, so it is no source of a catch-up.
- It keeps a witnessed position against a direct heartbeat of an unknown process in another incarnation.
- A client ignores the successes of a node whose map lacks the registrations of three other members of one of its groups. That also keeps a reader from taking it as proof.

## Safety

A witnessed position was flushed. A start's position is frozen until the first vote, and the process itself names its lowest incarnation. So only a disk that has lost flushed writes skips a witnessed position,
whatever the clocks and the order of messages. The comparison for old disks rests on the same facts. A power loss, a pause, blank monitors and `restore-map` skip nothing.

No rule here deletes data or makes a quorum smaller. An ignored reply is a failure without a status, like a lost one, so no client concludes that its request had no effect.

## Failed attempts

- The map alone cannot show the restore: the lost history often has no map version of its own.
- With map versions as incarnations, both histories reached the same number after three lost restarts, and the node was admitted. An incarnation now starts at the process's start time in seconds.
- The first version admitted the node as soon as the latest reports showed no records. A commit from a few milliseconds earlier was missing from them.

## Cost

- A node's row in the map grows by about 15 bytes for each start, up to eight. A heartbeat has one more field in `picket/3`, and each position up to four more bytes.
- A node that has missed the restarts of three members serves no client until it has the map. Their catch-ups bring it, and without monitors so do the replies of its witnesses.
- Without monitors, a witness learns a node's new incarnation only after it has a map with that process.
- A node that returns to an unwritten restored cluster can make groups wait for `accept-old-disk`, as it does when it is started first.

## What remains

The node is admitted as before in these cases:

- The restored nodes have voted and restarted eight more times. A row has a fixed size, and nothing says which start an absent witness still needs.
- Fewer than two of the nodes that it witnesses have lost a position that it knows, as when the snapshot is only about a second older than its stop.
- The monitors are of release 0.2.0. Nodes of that release, or clocks that the restore has set back, can also hide a restart in the lost history.

If nothing was written, only the nodes that it witnesses are called old, which matters above nine nodes. A `restore-map` to its newer map also drops that finding.
A paused node whose lost map version is as high as the new registrations answers clients until a monitor answers it. These cases come from reading, except the first.

## Tests

`TestNodeThatMissedARestoreIsRefused` and `TestReadTransactionIgnoresAProcessThatMissedARestore` each have a mutation. `restore_return_test.go` also covers restarts in both histories, a return before
any write, a second restore, and ten power losses beside a stopped or paused node. `TestKnownBugManyRestartsHideARestore` is expected to fail.
