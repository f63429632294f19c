# Each history has a name

## Problem

A restore from disk snapshots reuses LSNs, epochs and map versions. Release 0.2.1 inferred from side evidence which history a node belonged to: up to 16 past registrations in each row,
a count of the nodes that had written since, comparisons of two maps, and two unknown processes in a client. Each test of that code found another sequence that left no evidence.
[A returning node](bugs/bug-returning-node-overrides-restored-cluster.md) still destroyed newer commits, and [an empty node beside empty monitors](bugs/bug-empty-node-of-blank-monitors.md) counted as a copy.

## Options

| Option | Verdict |
|---|---|
| More evidence | It had not converged. Any bounded list of starts is pushed out by enough restarts |
| A random cluster ID that an operator's command draws | Not built. It misses every restore after which nobody runs the command |
| A timeline for each elected leader, and a tick for each of its writes | Chosen. A restore restarts the monitors, so it branches by itself |

A small model, which is not in this repository, had compared variants of the last option before it was built. These are its failing seeds of 20,000, for restores that can be detected:

| Variant | Histories combine | A later commit is lost | A refused disk changes |
|---|--:|--:|--:|
| All [rules](../docs/design/histories.md), without the changes below | 0 | 0 | 0 |
| No timeline at an election | 76 | 293 | 5,722 |
| A timeline for each process, not each election | 7 | 33 | 925 |
| No ticks | 49 | 129 | 3,175 |
| Positions only in the handshake | 11 | 112 | 941 |
| The lagging end adopts nothing | 3 | 11 | 2,249 |
| The position is stored after the write | 4 | 9 | 1,942 |

[The simulation's seeds](restore-seeds.md) check the built code.

## Where the code differs from the model

| Model | Code | Reason |
|---|---|---|
| Every peer's position is true | The leader signs each position | A client passes positions on, and one invented tick would make a node conflict for good |
| A connection carries all unsent timelines | It carries the last eight, and a process that is further behind needs a map update | The same encoding must fit in a file name |
| Frozen monitors still run a recovery | They refuse that too | The operator stops the conflicting node first, so one rule covers every change |
| A client changes its history when it meets another | It does so once most active nodes run in that one | One stray node or empty monitors must end no lease |
| A process that has written nothing joins another history | It restarts itself first | Its memory holds the earlier history's map |

## Failures

- The leader cached map updates by version, but a tick can pass without a new version. Heartbeat replies so carried an old tick, and a restarted node could not join until the map changed.
- Ending the leases at a change of history was not enough. A read that was already retrying was sent again under the new history, and returned its block. 2 of 2,500 seeds showed that.
- A client panicked at a request to a node that only the lost history had.
- A leader appended a timeline after each store error, ten a second. Seven minutes of errors in only some operations so dropped the timeline of every node.
- Empty monitors counted as healthy until the first heartbeat, so `cluster up` succeeded beside them.

## Costs

- A commit has no new field, round trip or flush. The first write after a tick adds one entry to the commit log.
- Under load, each node at first renamed its position file and flushed its directory about once a second, and a flush of its shards could wait for that. It now relies on the commit log's entry, and renames every 30 s.
  A node that loses its commit log so forgets up to 30 s of ticks. An idle log gets no entry, because its report would be the next tick, without end.
  The first version used the log after any entry. That doubled the ticks of a quiet cluster, and the flushes that its nodes report at once, so it now needs 16 entries in a tick.
- Monitors that are restored by even a few seconds conflict with the nodes, and need `restore-map`. Release 0.2.1 sometimes recovered from that unattended.
- The product was expected to shrink, and did not. The main commit removed about 900 lines and added 1,400.

## What no rule can detect

- Commits that no running machine knows of. Every machine is then in a state that a power loss also gives.
- A restore that loses only unreported writes, and no tick that their holder saw. The holder's position is then covered, as after a power loss. [Its logs can still show it](bugs/bug-returning-node-with-unreported-writes.md).
- A later snapshot of an absent node. Restored monitors cannot know of it, so both histories can be written.
- A majority that was replaced on other machines and still runs. A commit needs no monitor, so it serves the clients that reach nothing else (`TestKnownBugReplacedMajorityAllowsSecondHistory`).
