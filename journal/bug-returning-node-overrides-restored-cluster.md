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
| Three other nodes have appended records to their present disks. A node that has voted and restarted again counts as one | The sender stops with an error that names both remedies. It gets no map and changes no data |
| Fewer have | The map calls the restored disks old. Once their nodes have read that and still report no records, the sender joins, as if it had been started first |
| Nodes that have not reported could make the difference | The sender waits, and logs why |

A paused process is still registered, and runs until its next heartbeat is answered. Three rules limit the harm in that time, and from a node that reaches no monitor. They [do not cover shard repair](#a-paused-node-is-a-source-of-repair):

- It takes no map from another node that proves the restore, so it is no source of a catch-up.
- It keeps a witnessed position against a direct heartbeat of an unknown process in another incarnation.
- A client ignores the successes of a node whose map lacks the registrations of three other members of one of its groups. That also keeps a reader from taking it as proof.

## Safety

A witnessed position was flushed. A start's position is frozen until the first vote, and the process itself names its lowest incarnation. So only a disk that has lost flushed writes skips a witnessed position,
whatever the clocks and the order of messages. The comparison for old disks rests on the same facts. A power loss, a pause, blank monitors and `restore-map` skip nothing.

No rule here makes a quorum smaller. Calling the restored disks old is safe only if the count of writers is complete, and [after a disk replacement it is not](#a-replaced-disk-hides-a-writer). An ignored reply is a failure without a status, like a lost one, so no client concludes that its request had no effect.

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

A model that tested restores found three more cases on real processes. Each began with a restore of the monitor and four of five nodes, and commits to six databases.
The tests of the first and the third stop showing their bugs in a trial build in which repair ignores such listings and `notifyWitnesses` fetches no map. No other test ran on that build. The second cause comes from reading.

### A paused node is a source of repair

The paused node resumed while no monitor ran. Four databases then gave `shard replica has begun a newer version`, in seven of seven runs, and 2 s without a monitor sufficed. Release 0.2.0 fails too.
The errors stayed after the monitor had refused the node and its directory had been emptied. The status was `healthy`, and `db check` listed nothing.
A node that was stopped, or that resumed beside a running monitor, did no harm. A partition from the monitors was not tried.

Only clients set `Endpoint.MinMapVersion`. `Repairer.fetchList` accepts the paused node's listing despite its old map, and repair copies the lost history's higher shard versions over the new ones.

Suggested fix: use no listing as a source whose map version is below `ListMinMapVersions`, and check anti-entropy for the same mistake. That would not cover a lost map version as high as the new registrations.

### A replaced disk hides a writer

Restored nodes got empty disks, one at a time, before the stopped node returned. After two replacements, three databases opened without an error with the lost history and no new commit, and others gave `SQLITE_IOERR`, in two of two runs. Release 0.2.0 does the same.
After one replacement, the monitor called the three disks with the new commits old and all groups stopped, in three of four runs. `accept-old-disk` was not tried.

An empty disk clears the node's `Starts`, and its new process has no `appended_records`. `countWriters` then finds fewer than three writers, and the monitor concludes that nothing was committed.

Suggested fix: count a node as a writer if it was registered since the restore and has no `Starts`. Three replacements would still leave fewer than two skipped positions, and so no proof of the restore.

### The restored nodes take the lost map

The lost history had eight node restarts, and the paused node resumed while no monitor ran. All four restored nodes exited with `the monitors have replaced this process`, in two of two runs.
The fix above has introduced this exit. Without that fix no node exited, but the databases failed too.

`notifyWitnesses` fetches any higher map from a witness. The paused node's map is of the lost history and registers other processes, so `installMap` ends the node.

Suggested fix: reject a map from another node if it replaces this process, or fetch only from a witness whose map cannot be of another history. The first must not weaken the fence against a process that really has been replaced.

## Tests

`TestNodeThatMissedARestoreIsRefused` and `TestReadTransactionIgnoresAProcessThatMissedARestore` each have a mutation. `restore_return_test.go` also covers restarts in both histories, a return before
any write, a second restore, and ten power losses beside a stopped or paused node. `TestKnownBugManyRestartsHideARestore` is expected to fail.
So are `TestKnownBugRepairCopiesShardsOfALostHistory`, `TestKnownBugReplacedDisksHideCommitsAfterARestore` and `TestKnownBugRestoredNodesInstallALostMap`, one for each of the three cases above. The second checks only that the node is refused.
