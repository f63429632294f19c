# Disks that go back in time

## Problem

A merge reads three of the four other members, which tolerates one disk that has lost writes. Restoring snapshots of two machines broke that silently.
With commits on A, B and C, A and B restored and C paused, A merged from B, D and E, and an open succeeded without the commits. The simulation
had never found it, because it allowed one bad disk at a time.

Nothing on a restored disk can show that it is old. Some other machine has to remember how far the disk had come.

## What is compared

| Option | Outcome |
|---|---|
| A counter in a file of its own, raised for each heartbeat | Not built. It costs an idle node flushes, and misses a restore of `locks/chunks` alone |
| A counter that rises with each start | Not built. It misses a snapshot of a running node |
| The durable end of each log | Not built. Each start aligns the end, and compaction appends at once, so an old log can overtake the reported end before it is compared |
| That end, with an incarnation in the log's manifest. An open freezes the end until the node first votes | Chosen. It costs one manifest revision per log and start, and nothing per commit |

Shard files have no position. A stale file has a lower generation than the shard log expects, and a read names the version that the checkpoint
requires. `TestOldShardsAreRepaired` passes on 0.1.0 too.

At first an old shard log disqualified the whole disk. Two of three nodes that had lost only `shards/` then blocked every merge, although their commit logs were provably
current, and `TestDamagedLogIsRepaired` failed. The node now logs that case and stays a source.

## Who decides

The first plan had the monitor compare each heartbeat with its record. A delayed heartbeat of an intact node carries an older position, so that would have
condemned good disks. The monitor therefore returns its record, and the node compares it with a position that it reads afterwards. Only flushed positions are
reported. Every run of the simulation fails if a disk that never lost a flushed write is called old.

The finding goes into the node's row of the map, with the version that recorded it. The node is a source for a group once it has merged at that generation.
Resetting the merged generations on the disk, as for a damaged log, would have needed no map field, but an operator could not have undone it.

After `accept-old-disk`, a merge reads every member that is up, unless it has enough voters. With the usual three sources, `TestPromiseOldDisksWaitForOperator`
opens without commits that the newest of the five snapshots holds.

## Who remembers

| Option | Outcome |
|---|---|
| The leader's memory | Not built. A restore usually follows a stop of the whole cluster |
| The map | Not built. Every node and client would copy a new version every second |
| One key in etcd | Chosen, but not sufficient: monitors often share machines, and so snapshots, with nodes |
| Also every other member of the node's groups | Not built. In a large cluster that is hundreds of positions in each heartbeat |
| Also eight witnesses, spread over the node IDs | Chosen. They get the position in the replies to their heartbeats, store it, and send it back. Without a monitor they [get it directly](bugs/bug-restored-disks-hide-commits.md) |

A new leader registers a node only when its witnesses have reported, or after the down timeout. That alone fails if the restored machines start long before the others:
the old nodes can merge from a witness before their next heartbeat warns them. So sources also hand their witnessed positions to a merging node.
The case "restored monitors and late witnesses" fails without that.

## The window

Heartbeats every 500 ms would miss a short burst of commits just before a crash. A heartbeat for each flush would overload the leader.
The first flush after a heartbeat therefore requests the next one, from a budget of 20 that refills at one a second, and the leader's saves have the same budget.
The request comes from an ordinary waiter of the log, so the commit path has no new code. With no pause between the last commit and the kill,
the three cases of `TestTwoOldDisksHideNoCommit` that keep the monitor passed in one run.

Closing the window would need a second durable round trip for each commit, to machines beyond its three.

`TestRandomRestores` at first restored the monitors and four of five nodes, and started the fifth last. The open before that start succeeded with old data,
and no running process could have known better. The test now starts a current member before a merge can end, and the guarantees state that limit.
