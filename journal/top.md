# Finding a slow tenant

## Problem

Metrics had no types, help texts or histograms, and clients had none. `PRAGMA picket_status` needs a connection in the owning process. The status called a node slow
only by its own flush time, which misses a slow network.

## Who measures

| Option | Outcome |
|---|---|
| Nodes count for each database | Not built. They see neither backpressure, nor cache misses that the memtable serves, nor the network, and it adds work for each record |
| Clients listen on a port | Not built. An extension should open none, and the operator would need a list of all processes |
| Counters in lease renewals | Not built. Each would travel five times, on the message that must not be late |
| Clients report to the leading monitor | Not built. One process would get every database every 2 s, and clients otherwise never need a monitor |
| Each client reports to one node that it already uses, and `top` asks all nodes | Chosen. A database is in one report, so the union of the nodes' top rows has the exact ranking |

`TestRankingsOfAFleetAreExactAndRepliesAreSmall` has 40,033 databases in 301 processes, without a network. A client's report has 5.5 KB with two counters set.
A node's reply has up to 1.5 KB without its own counters, with 10 nodes as with 1,000.

A commit costs its client two clock readings and four atomic additions in its own database's memory: 99 to 108 ns and no allocation in `BenchmarkTimedOperation`, on a busy machine.
Each acknowledgement adds two atomic additions. A node pays two readings and two additions for each frame, and nothing for each record. I did not compare whole commits.

With eight real nodes and five client processes, one node was stopped for 80 of every 84 ms. After about 8 s, three of its four clients found it slow, and the status named it.
Its mean flush time was then 7 ms, which the old rule calls `up`.

## Decisions within it

**Unfinished waits count.** A histogram shows a commit that is blocked for 20 s only afterwards, so the slowest tenant would look idle. A stopwatch subtracts the time at a start and adds it at a stop, in one
atomic word that also counts the running intervals.

**The slowest are ranked by wait per commit.** By the share of time, every tenant that commits in a loop has about 100%. By the commit p99, a tenant that only scans has nothing.

**A slow node is judged by medians.** The client's penalty for avoiding a node was at hand, but one late or failed reply sets it. A node now needs three acknowledgements, and is
compared with the client's other nodes in the same interval. The probes of an avoided node supply those. The finding lasts 30 s, because the client may leave the group. Half of the observers must agree,
so one client's bad link blames no node.

**Clients write the text format themselves.** `test/imports` keeps `net/http` and the Prometheus library out of the extension and the driver. The test parses their output with that library.
The result exceeded the 4 KiB of a PRAGMA, whose buffer is now 16 KiB on the heap.

**No metric has a database name.** Even the ten busiest would be an unbounded set of series over time, and a server's endpoint has no authentication.

**Counters keep their names**, without `_total`, so existing dashboards work.
