# A node that had missed a restore replaced later commits

[History positions](../history-positions.md) have since replaced the mechanism of this page, and closed what it lists as remaining, within their own limits.

Found by a model that tested the clients. Release 0.2.0 has it too.

## How it showed

The monitor and four nodes were restored from snapshots while the fifth was stopped or paused. Applications committed, and the fifth node returned with its own disk.

- Databases opened without an error with the old history and none of the new commits, or gave `commit log is not a chain` under a `healthy` status.
- A `mode=ro` transaction that spanned the restore read blocks of both histories.

## Cause

Both histories use the same LSNs, and a merge takes the highest checkpoint and last record of any member. The returning node had witnessed the positions that the others had lost.
But they had begun later incarnations, which compare as higher, so that evidence meant nothing. The reader took the paused process as proof that no restore had happened.

## Fix

A registration now records in the map where the node's commit log ended, and the lowest incarnation that the new process can begin. The disk has *skipped* every position between the two.
A disk that is known to be old or empty skips nothing, because it catches up from current disks, but the node's earlier starts stay.

The map keeps a node's last eight starts, and up to eight *retained* ones. A restore ends the monitors' processes, so only a start whose predecessor they have not seen can be the first after one.
Such a start is retained until a registration finds that every node has reported in the leader's term. If there are more, the oldest four and the newest stay.

The leading monitor compares the witnessed positions of each heartbeat with those starts, before it uses anything else in the heartbeat. Two skipped positions prove a restore that can hide commits.

| Since the restore | Outcome |
|---|---|
| Three other nodes have appended records. A node that has voted and restarted again, or has lost its disk, counts as one | The sender stops with an error that names both remedies. It gets no map and changes no data |
| Fewer have | The map calls the restored disks old. Once their nodes have read that and still report no records, the sender joins, as if it had been started first |
| Nodes that have not reported could make the difference | The sender waits, and logs why |

A paused process is still registered, and runs until its next heartbeat is answered. These rules limit the harm in that time, and from a node that reaches no monitor:

- It takes no map from another node that proves the restore.
- No node takes another's map if a registration in it contradicts its own map. A node sends its peers all node rows for that, because a delta would merge the two histories.
- A map from a node ends a process only if it proves a common history, by a registration that is at least as new as that of the process. Otherwise the process ignores it, and exits when a monitor answers.
- A request for a node's locks or shards names the requesting process, and is refused unless the receiver's map registers it. No lost map does, whatever its version. That covers catch-ups, anti-entropy, shard repair, block patches and hints, whose sources all come from those listings.
- It keeps a witnessed position against a direct heartbeat of an unknown process in another incarnation.
- A client ignores the successes of a node whose map lacks the registrations of three other members of one of its groups. That also keeps a reader from taking it as proof.

## Safety

A witnessed position was flushed. A start's position is frozen until the first vote, and the process itself names its lowest incarnation. So only a disk that has lost flushed writes skips a witnessed position,
whatever the clocks and the order of messages. The comparison for old disks rests on the same facts. A power loss, a pause, blank monitors and `restore-map` skip nothing.

No rule here makes a quorum smaller. Calling the restored disks old is safe only if the count of writers is complete, so every doubt counts as a write. A replaced process never installs its successor's registration, and its exit adds no safety. An ignored reply is a failure without a status, like a lost one, so no client concludes that its request had no effect.

## Failed attempts

- The map alone cannot show the restore: the lost history often has no map version of its own.
- With map versions as incarnations, both histories reached the same number after three lost restarts, and the node was admitted. An incarnation now starts at the process's start time in seconds.
- The first version admitted the node as soon as the latest reports showed no records. A commit from a few milliseconds earlier was missing from them.

A model that tested restores found three gaps in the next version, on real processes. Each began with a restore of the monitor and four of five nodes, and commits to six databases.

| Then | Outcome | Cause |
|---|---|---|
| The paused node resumed without a monitor | Four databases gave `shard replica has begun a newer version` for good, under `healthy` | Only clients checked its map. Repair copied its higher shard versions |
| Two restored nodes got empty disks | Databases opened with the lost history | An empty disk cleared the node's starts, which hid a writer |
| The paused node resumed without a monitor, after eight lost restarts | All restored nodes exited with `the monitors have replaced this process`, which 0.2.0 does not | They fetched its higher map |

That version also kept only eight starts, so eight more restarts hid the restore.

## Cost

- A node's row in the map grows by about 16 bytes for each start, up to eight, or 16 while a node is absent. In `picket/3`, a heartbeat, `ListLocks` and `ListShards` have one more field, and each position up to four more bytes.
- A map that a node fetches from another has every node's row, an estimated 25 KB with 120 nodes.
- A restarted node repairs from a peer only once that has its registration, which the peer then fetches.
- Three restored nodes that have lost their disks make the monitors refuse the returning node even if nothing was written.
- A node that has missed the restarts of three members serves no client until it has the map. Their catch-ups bring it, and without monitors so do the replies of its witnesses.
- Without monitors, a witness learns a node's new incarnation only after it has a map with that process.
- A node that returns to an unwritten restored cluster can make groups wait for `accept-old-disk`, as it does when it is started first.

## What remains

Nothing since release 0.3.0, whose [recovery](../recovery.md) and [history positions](../history-positions.md) replaced this mechanism. The rest of this section describes release 0.2.1.

The node is admitted as before in these cases:

- The monitors and the restored nodes have restarted together four times before the snapshot and twelve times after the restore, and some node was absent throughout. A row has a fixed size, and any retained start can be the one that is needed.
  Merging two starts instead would refuse a node that has only missed power losses. A drained node that has stopped counts as absent.
- Fewer than two of the nodes that it witnesses have lost a position that it knows, as when the snapshot is only about a second older than its stop. A witness can be the ID of a removed node.
- The monitors are of release 0.2.0. Nodes of that release, or clocks that the restore has set back, can also hide a restart in the lost history.

If nothing was written, only the nodes that it witnesses are called old, which matters above nine nodes. A [`restore-map` to its newer map](bug-restore-map-takes-lost-history.md) also drops that finding.
A paused node of release 0.2.0 is a source of repair if its lost map version is as high as the new registrations. These cases come from reading, except the first.

### A paused node answers clients

A paused node whose lost map version is as high as the new registrations answers clients until a monitor answers it. In the simulation, a reader then returned the lost content.

One attempt made clients reject a node's map whose registrations contradict their own. The reader still got that map through its detection of restores. With that path blocked too, a running client returned no lost row on 12 seeds.
But a new client has no map to compare with, and a client that has survived the restore and knows only nodes could reject the true map for ever. Those two come from reading. The attempt was dropped.

## Tests

`TestNodeThatMissedARestoreIsRefused`, `TestReadTransactionIgnoresAProcessThatMissedARestore`, `TestRestoredNodesInstallNoLostMap` and `TestPausedNodeIsNoSourceAfterARestore` each have a mutation.
`restore_return_test.go` also covers restarts and power losses in both histories, a return before any write, and a second restore. `restore_paused_test.go` covers anti-entropy, replaced disks, and the exit of a replaced process without monitors.
`TestKnownBugPowerLossesOnBothSidesHideARestore` and `TestKnownBugPausedNodeAnswersClientsAfterARestore` were expected to fail until release 0.3.0.
