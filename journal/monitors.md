# The monitors

## Storage of the map

A whole map is 715 KB at 1,000 nodes, and a restart of one node changes 160 rows. One etcd key per row needs
transactions of up to 32,000 operations, where etcd's default limit is 128. One key for the whole map writes
715 KB per version. The store therefore keeps a log: a whole map, then one update per version, replaced by a new
whole map when the updates outweigh it. That transaction also triggers etcd's compaction.

Read in the source of etcd 3.7.4:

| Finding | Consequence |
|---|---|
| `MaxRequestBytes` (1.5 MiB by default) also applies to in-process clients | Raised to the wire limit, and the group count is capped to fit |
| The peer listener matches a certificate's DNS names against the remote address | Certificates name roles, so `SkipClientSANVerify` with `AllowedHostnames` admits monitors only. A test tries each role |
| A new member asks each peer for its members and waits 1 s for one that is also starting | First starts are staggered by 150 ms. `cluster up` took 1.5 s |
| A member that returns with an empty disk under its old ID has forgotten its votes | A blank monitor forms a cluster only with a blank majority. Otherwise the leader removes its predecessor and adds it anew |

## Wrong guess: heartbeats are cheap, so the monitor scales

A heartbeat without a map change takes 0.4 to 0.5 µs in the handler at both 10 and 1,000 nodes, and updates
were cached per version. `BenchmarkRestart` then ran a real monitor against 1,000 light nodes on their own TLS
connections, all in one process on a loaded machine. It measures the time from a restart until every node holds
the map that registers it.

| Nodes that restart | Cached updates only | Encoded once, and limited to 256 MiB/s |
|---|---|---|
| 1 | 0.7 s | 0.8 s |
| 40 | 1.3 s | 1.5 s |
| 1,000 | 88 s, 16,700 failed heartbeats | 4.3 s, none failed |

The cache held the rows, but each reply encoded them again on the connection's poller. When every node restarts,
each version changes most rows, so heartbeats queued behind the encoding, timed out and were repeated. Now a
node that exceeds the rate gets an empty update and asks again. The two changes were not measured separately.
One run with the fix, at a load average of 120, was stopped after 70 s without a figure for 1,000 nodes; a last
run, beside a race-detector test suite, took 0.7, 2.0 and 6.7 s, with 780 failed heartbeats per full restart.

Real nodes on a slower network showed that a fixed rate is not enough, and the leader now also limits the updates in flight
([fleet-scale.md](fleet-scale.md)). With that limit the benchmark takes 1.0, 2.8 and 14.7 s, on 11 shared cores. A window that grows has since halved the last figure.

## Failure detection

Silence counts only while this leader has been listening: a new term or a stalled process starts it again. While
half of the nodes are silent the promote and lost timers stay at zero. Freezing only the reaction would not
do: after a long power cut, the last node to boot would be declared lost the moment the others were back.

Silent nodes that are in no group are left out of that count, since losing them moves no data. In one seed three of them kept a dead member from ever being replaced.

## A false `unavailable`

While a lost rack's members were replaced, `picket status` reported 17 of 3,840 groups as unavailable. The planner changes a member only if the others are a voting majority,
so no commit should have stalled. The status had waited 3 s for the dead nodes, fetched the newest map, and compared it with the reports from before that wait. Every member that had
joined meanwhile counted as not voting. `TestRegressionStatusDuringMemberChanges` reproduces that, and requires each of 400 commits beside it to take under 100 ms. The status now asks the nodes again.

## Two faults found later

- **Monitors with empty disks resumed from the first map.** Running nodes revealed this by reporting a higher
  version, but restarted nodes had no map, and would have looked for data where it no longer was. Nodes now keep
  a copy on disk. They never act on it; it gives their reported version a floor and feeds `restore-map`.
- **That guard could stop a healthy cluster.** The simulation found it in 1% of seeds: a deposed leader's save
  lands after its successor has loaded the map, a node reports that version, and the successor refuses every
  heartbeat. The leader now checks the store before it concludes that the map is lost.

## Local clusters

Random ports on 127.0.0.1 can be taken by another test's cluster while a node is down. Each server instead gets
a random address in 127.0.0.0/8, and a port below the ephemeral range.

## Operators' mistakes

A model that was new to the project operated a cluster from the manual, and made mistakes on purpose. No commit was lost, but three had bad effects.

| Mistake | Effect | Now |
|---|---|---|
| Monitors start on the directories of an earlier trial cluster | With a higher map version the nodes adopted that map: 73 of 256 groups unavailable, even after the right directories were back. With another group count every node panicked | A monitor's directory holds the cluster's ID, as a node's always did. A map update cannot change the layout |
| A replaced machine boots again | The two processes registered in turn, four map versions a second, and a drain stalled | The leader refuses a second address while the first has sent a heartbeat within the down timeout. Refusing a superseded boot ID would need history, and a new leader has none |
| `node abandon --force` of three disks of five | `status` said healthy while 5 of 30 databases were unreadable, and their delete failed | `picket db check`, and a delete's batch has base 0 |

A wiped replica does not know that it lacks a shard: only the checkpoint in another group does. `status` would have to list every database and shard for that, so it is a separate command.

A review of these fixes found that my first versions were too narrow:

- The refusal of a second process used only heartbeats of the current term, so the second won 1 of 8 elections. Silence now counts from the start of the term.
- `check` listed 8 intact databases of 12, whose lost shards a shrink had emptied, and the manual said to delete them. It also missed 5 of 30 databases with killed owners, whose logs had gaps.
  My test had one database, which was closed cleanly.
- Base 0 for a delete did not reach shards that were empty already, so the name's next database could never checkpoint. Every batch that starts from or ends in an empty shard now has base 0.

A delete still cannot pass a gap in the log. That would need an open that skips the chain's verification, which I did not want to add for a case outside the fault model.
