# Ten minutes of load and faults on the quarter

## Problem

The fleet's 420 machines can be held only briefly, so its run must be scripted to the second. Two tools each had half of what that needs. `fleet load` had takeovers and a timeline, but only
the Go driver and one fault per run. `fleet machine` used the extension, but had no fault, and its longest phase so far was 6 s.

## The tool

| Decision | Alternative, and why not |
|---|---|
| One plan of phases, which every machine follows by its clock | A coordinator would be one more thing to fail under the faults |
| The C host keeps each database's totals in shared memory | A killed process cannot report. The old tool woke its "dead" processes to ask them |
| Each owner reads the commit count at its open | Comparing only the final content accepts a commit in flight that is applied after the takeover |
| A histogram with 9% buckets and interpolation, for each second and process | `bench.Timeline` has thousands of buckets. With the small one, 105 machines and 634 s took 10 MB, logs included |
| Each phase starts a new schedule | A backlog would spoil the later phases. The price is that a slow machine's backlog grows within each phase, which raises the ratios, so one phase has no fault |
| The large databases are filled as local files and imported | Not measured against SQL. 10,000 small and 38 large databases took 42 s |

The reference is the bare three-way append of [performance.md](../docs/performance.md), changed only to take the same rates and to return every latency.

## Why the latencies here are mostly queueing

A database has one commit in flight, and a commit takes 7 to 10 ms on these machines. A closed loop therefore reaches 70 to 90 commits/s per database, and a mean of 50 leaves little room.
With a Zipf exponent of 0.1 for the rates, several of the reference's processes fell behind. The runs below use 0.05 within a process and 0.02 between processes, so **their rates are only mildly skewed**.
Keys have an exponent of 0.99, and sizes are 0.4 MB, 2 MB and 1 GB.

One process has more than 1% of the quarter's commits, so one slow machine sets the p99 of all. In the second run two machines were at times 70% to 80% busy, where the mean was 46%, and had a p99 of 4 to 73 s.
The report therefore also gives the *service time*, which omits the wait for the database's earlier transactions. Targets still apply to the latency from the scheduled start.
The reference's p99 was still rising when its phase ended, since it never leaves a slow node, so only its service time is a fair comparison.

## The first run degraded after a minute

Its p99 was 97 ms in the first 40 s, and 2 to 6 s from the fourth minute on. I first suspected the folds, which begin then. A profile showed otherwise:

| Observation | Cause |
|---|---|
| Compacting the commit log took 43% of a node's CPU time, 30% in sorting | It sorted all the node's logs for each 4 MiB segment |
| A node had 58,000 to 124,000 logs, where 1,700 have their home | From their growth, every process changed its group about every 2.5 s. Each move leaves an empty log per database and member, for minutes |
| An instrumented client counted 8 to 11 of 30 nodes as unusable, though with three dead and one not voting | Being late by 10 ms once marks a node for up to a minute, and that is routine here |
| A restarted node did not vote in 141 of its 168 groups after 255 s | It copied the empty logs four at a time |
| The rolling restart never began. The rack loss made 12 groups unavailable, failed 1,085 operations and left 73 databases unread | That node still did not vote. No database that was read had wrong content |

| Option | Verdict |
|---|---|
| Scale the 10 ms with the typical latency | Not built. It would bound nothing on another network, and moves for load would remain |
| A budget for moves while every member is up | Chosen. Changing to other members of the same group stays free. In `TestStreamRarelyMovesUnderJitter` the old code moves 10 times in 30 s |
| A catch-up skips the logs without records | Not built. Such a log can hold the chunks of a running transaction |
| It copies them 32 at a time | Chosen |
| Compaction sorts only the logs in its segment | Chosen |

The three changes were measured only together. A node then had 4,300 to 8,400 logs, and took 43 to 46 µs per commit in the tenant's phases instead of 70 to 77. On 10 nodes, a restarted one voted everywhere after 8 s.

## Results

30 storage and 75 application VMs of 4 cores, 10,000 databases, 500,000 commits/s. Each column is one run, and other changes landed between them. The second, at `925ef81`, had 15 databases of 1 GB,
no failed operation, and verified every database. Ratios are those of the p99, with that of the service time in parentheses.

| Measure | First run | Second run | Target |
|---|---|---|---|
| All processes start and open | 0.5 s | 0.8 s | 15 s |
| p99 in the first 40 s, and the reference's, ms | 97 (29); 1,224 (32) | 89 (22); 469 (26) | 1.25x |
| Closed loop, commits/s | 780,000; reference 925,000 | 899,000 | |
| No fault | | 0.95x (0.97x) | |
| Disk at 20 IOPS | **2.03x** (1.16x) | **1.28x** (1.07x) | 1.25x |
| 200 ms of network delay | **2.20x** (1.13x) | **1.64x** (0.99x) | 1.25x |
| The same two, in the processes whose group has the node | **2.02x**, **2.91x** | 0.65x, **1.52x** | 1.25x |
| The same two, 300 pages | 1.04x, 1.01x | 1.08x, 1.02x | 1.25x |
| Paused node; dead node | 1.15x (0.99x); **1.99x** (1.07x) | | 1.25x |
| Last first commit after a rack is killed; paused; killed with loaded successors | 11.5 s; **just over 12 s**; 10.5 s | | 12 s |
| The same with backlogs of up to 3 and 2 MiB; with a dead node | 11.7 s; 11.9 s | 11.8 s; **12.03 s** | 12 s |
| Full rate in those two | 13 s; **17 s** | 13 s; 13 s | 15 s |
| The other databases in those two | **2.50x**; **3.73x** | 1.02x; 0.89x | 1.5x |
| Import of 1 GB | **1.99x** (1.04x) | **10.0x** (1.12x); 1.17x without the importing machine | 1.5x |
| Scan; vacuum, which takes 65 and 75 s | **2.45x**; **4.99x** | 1.39x; 1.04x in its first 55 s | 1.5x |
| Rolling restart | Never began | **4.41x** (1.39x); one node in 30 s | 1.5x |
| Storage rack lost | **Unavailable** | **8.52x** (1.14x); three copies after 119 s | 2x |

In steady load the storage machines were 49% busy and the application machines 46%. Their profiles were flat. In one, the node process had 19% of the samples and the network tunnel 10%.
In the other, the extension had 12%, the kernel 11% on the process's behalf, and SQLite 5%. Picket's top function there was `accessBlock` of the block cache, at 1.1%.

## Why the second run missed its targets

*Steal time* is the share of a VM's cores that its hypervisor withheld. The report now repeats each ratio without the application machines that had 10% or more.
Targets still apply to all machines. The second figure can also be the worse one: it is 1.81x for the other databases during the takeover of large backlogs, where the first is 1.02x.

| Miss | Cause | Evidence |
|---|---|---|
| Slow disk, slow network | One application VM had 36% and 39% steal time | Without such machines the ratios are 1.17x and 0.88x. In the processes whose group had the node, the longest service time was 93 ms, so no commit waited for its 200 ms |
| Rolling restart | The 15 large databases each prefetched their whole gigabyte | The peak was at second 144, and the first restart at 152. Nodes sent 18 GB, of which repair took 0.2. The median service time rose from 7 to between 25 and 43 ms in each of those 15 processes |
| Import | It sent 180 MB/s from a machine that also committed | The median service time there rose from 5 to between 14 and 29 ms |
| Storage rack | One VM with 56% steal time, from 20 s before the fault, and [repair](#the-third-run) | Without such machines the ratio is 1.53x |
| The period of 5 s | Probably the network between the VMs | It is 5.2 s, and the nodes are less busy in those seconds. A bare SYN and its reset took 32 and 52 ms, 5.3 s apart, from a machine whose cores were then idle. Three other machines saw no such delay in those 16 s |

Wrong guesses:

- Streams might return too soon to a slow node. It received only probes until the fault ended.
- The peak of the rolling restart might come from the audits, or from all processes regaining a move 120 s after their start. Neither explains the bytes.
- Shard writes doubled after the rack loss, so degraded groups might force checkpoints. The likelier cause is that the small databases pass one stripe of 4 MiB at that age, and then write two shards. I did not confirm that.

### Pacing the prefetch and the import

The prefetch saved 30 misses per second, at the expense of 6,650 commits per second. A lower fixed rate would also slow a cold process, for which the prefetch matters. The rule therefore compares commits with misses,
and the pause is a multiple of the request's latency, which follows the network. On 10 nodes and 25 application machines, the five processes with a large database then had a median service time of 6.2 ms before the prefetch
and 7.4 ms during it, and the others 7.4 and 8.0 ms. I measured only the factor of 7.

An import is a separate process, and knows of commits only through the rate in the nodes' replies. Each row below is 16 s of one import in the same run. Another VM's steal time raised all latencies after the first row.

| Transfers | MB/s | p99 on the importing machine before and during, ms |
|---|---|---|
| Eight at a time, as before | 64 | 25, 75 |
| One at a time | 31 | 48, 82 |
| **One, for half of the time** | 15 | 79, 67 |
| One, for a quarter of the time | 8 | 72, 47 |

A whole import then took 86 s, with a ratio of 1.02x. In that run two restarts had 1.14x, and the first 45 s after the loss of one node 1.91x. That loss came while a restarted node was still catching up, and some checkpoints failed and were repeated.
A scan or a `VACUUM` in an application is not paced, because a caller waits for it.

## The third run

The quarter at `03be79f` ran only a closed loop, a rolling restart and a rack loss, in 176 s. No operation failed, and all 10,000 databases were verified.
`operations.plan` in its present form has not run, so the paced import is measured only on 10 nodes.

| Measure | Result | Without the machines with steal time | Target |
|---|---|---|---|
| Closed loop, 8 s after the start | 957,728 commits/s, or 31,924 per node | | |
| Rolling restart: three nodes, 15 s apart | 1.33x (1.16x) | 1.16x | 1.5x |
| Storage rack lost; three copies after 69 s | **19.8x**, from 78 to 1,542 ms (1.29x) | **5.99x** | 2x |

The closed loop ran on new databases, so it is a high baseline for one that follows minutes of load.

Wrong guess: that steal time explained the miss after a rack loss. Repair contributes. For 15 s after the loss the median latency stayed near 10 ms. It rose to 15 ms in the second of the promotions,
stayed between 15 and 25 ms while most shards were copied, and fell as those copies ended, 20 s later. Repair pulled 10.3 GB in all. It had become [about 1.8 times as fast](returning-nodes.md) on four cores after the run on 10 nodes.
The paced prefetch is due at about the same time, and I did not separate the two.

## Not resolved

- Repair's throttle charges the time of storing a page to the processor, but permits two fetches in flight on any machine. Here the network is the costly part. A share that also covers the fetch time is neither built nor measured.
- Goodput dips in the first 2 s after all processes start.
- An application machine with a third of its CPU time stolen has a service time of 20 ms, and so cannot keep 50 commits/s per database.

## 1,000 nodes

With `-scaling-nodes 120` the following test failed on the clients' probes after a lost node. That was its own fault: no log had moved yet, so it killed a node that the smaller cluster's processes might not use.
Each affected process makes one search of 45 probes, at either size. The test now moves a log first.
With `-scaling-nodes 120 -scaling-groups 32` it fails on `ListShards` during the load, 60 and then 224 per node. The likely reason is that a node of either cluster shares a group with nearly every other.

`TestTrafficPerNodeIsIndependentOfTheClusterSize` runs a load, a restart, a lost node, a takeover of everything and an idle minute, and counts requests and bytes by type. Going from 250 nodes with 1,000 databases to
1,000 with 4,000 would raise a cost of nodes times databases fourfold per node. No request count rose by more than 1.4x. The only larger rise in bytes is the map that a new process reads, from 22 to 92 KB.

The test has two groups per node instead of 32, and does not count CPU time or memory. An attempt with eight groups and eight databases per node passed 14 GB, and I ended it.
