# Bottlenecks at fleet scale

The results are in `docs/scale.md` of release 0.1.0, where runs A to C are called light load, and D to F paired. Comparisons here are one run against one run, on noisy hosts. Runs A to C are the first
stand-in: 120 two-core storage machines at 28,700 commits/s.

## A cold process fetched the map once per database (fixed)

The first run with 120 nodes failed its main target. Of 4,020 databases, 3,609 committed again, the last after 19.3 s. The errors that were read all said that
none of the 19 configured servers had returned the cluster map. `ensureMap` had no exclusion: 133 concurrent opens each requested the whole map,
and each asked one more seed every 100 ms. Thirty processes could thus send 76,000 requests for it. The local runs, with 6 nodes and 20 databases per process, showed nothing.

Callers now take turns. In the next three runs all 4,020 committed within 12.5 s. The offered rate was halved at the same time, so the gain
in time is not that of this change alone.

## Idle cost

First attempt, on two-core machines: stretching the repair interval by 250 ms per peer took a node from 4.8% of a core to 3.7%. Five local nodes with
the same number of databases each had used 1.4%, which hid the cost: it is per message. The price is that a replica which missed a checkpoint
entirely, and gets no later batch, notices up to 31 s later instead of 3 s.

Wrong guess: that the rest was the work of 150 renewals/s. It was their wake-ups, and the two-core figure was not the worst. Three of the 120 nodes
ran alone on machines of different sizes; percent of a core, and context switches/s:

| Change | 1 core | 2 cores | 8 cores |
|---|---|---|---|
| None | 2.8, 372 | 4.0, 274 | 14.1, 2,368 |
| Renewals read every 200 ms; reconciliation in one burst | 1.1-1.6, 200 | 1.4-1.6, 100 | 2.6-3.8, 300 |
| Plus: a poller keeps its processor only after 16 short waits (replaced by the next) | | | 2.0-3.2, 220 |
| Plus: an idle poller waits in the Go scheduler; one heartbeat timer less | | | 1.8-2.1, 100 |

From four processors on, a poller blocks in `epoll_wait`. Each return wakes the runtime's `sysmon` thread, which then sleeps 20 µs at a time:
16,359 `nanosleep` calls in 10 s, against 303 on two cores.

- **Renewals have their own lane**, whose poller sleeps 200 ms between batches. Delaying the control lane would have delayed opens. No rule changes,
  since a lease counts from before its request is sent. Repeated renewals, and leases below 8 s, use the control lane. The cost is one more
  connection per client and node, and up to 200 ms of a takeover.
- **An idle poller parks** behind a second epoll instance, which is armed only for that wait. The commit lane is unchanged.
- **A process with 16 or more leases and no commit renews every 3.3 s.** Batched renewals were still half of the profile, at about 60 µs each. Such a process
  survives a stall of 6.5 s instead of 7.7 s, and a contender needs up to 3.5 s to see it live. A process that commits keeps 2 s.
- **Reconciliation skips four of five passes** in a group where the node knows of no ownerless log. Its own gain is unknown: that run had 200 abandoned databases
  per node, left by a failed start, and gave 1.0-2.2, 1.8-2.8 and 2.0-3.4%. It [now skips three of four](fault-check.md#time-limits-that-the-seeds-found), which was not measured.
- With all of these, nodes alone on 1, 2 and 8 cores used 0.9%, 1.5% and 1.2%, on other machines than those above.
- Not built: renewing at three members of five. A hedged write would find the standby's lease expired, unless writes extended leases, which weakens the node's own check.

## Renewals fed an overload (fixed)

With 58 nodes on a machine, its tunnel saturated at about 90,000 packets/s after a restart of all nodes under 300 clients, and three minutes later it had not recovered.
A round of renewals without a majority was repeated every 250 ms, eight times the normal rate, and each map version made every node list all its peers.
Now a round gets 1 s, and a new map repeats only the comparison of the groups that changed or have work left. TCP keep-alive went from 15 s to 300 s. The three changes
were made together, and that restart was not repeated.

## Renewals in step (changed; the gain is uncertain)

In runs A and B p99 alternated every second, between about 18 and 32 ms. The ten processes of a machine start together, so all sent
their 120 renewals at once. The first round now has a random phase. On three machines that were in both runs, p99 per second went from
alternating 19-29 and 32-53 ms to 14-23 ms, and the median machine went from 26 to 22 ms. But run C also had smaller databases, and its observer
sampled every 5 s instead of every 2 s, which could explain the alternation too. Its overall p99 was worse, 66 against 32 ms, because of two machines at over 110 ms.

## One slow client decides the fleet's p99

Wrong guess: that a p99 of 0.6 to 1.3 s at a fixed rate came from the storage nodes. Reports per machine showed 20 to 180 ms on all but one, and
7 to 16 s on that one. It was a different machine in each of the two runs, and 1 of 27 is more than 1%. `fleet report` on one machine's directory shows this.

## The slow disk that was a checkpoint wave (fixed)

In run A a slow disk had coincided with 1.8 times the p99. On 30 nodes at 42,000 commits/s, three faults gave 2.7, 1.7 and 1.6 times. But `--watch-node` showed that
the median of all databases rose as much as that of the slow node's, from 40 to 55 ms. Wrong guesses: the shifted load, and an exhausted hedge budget. The nodes' counters showed 1 shard batch/s
between the faults and 50 to 85 during them. The faults were 28 s apart, and so were the checkpoints.

A slowly growing backlog was written after 15 random timers of 1 to 3 s. Their sum has a standard deviation of 2.2 s, so databases that start together, as after a takeover, checkpoint
in waves for minutes. The count is now drawn from 8 to 22. Run A had the same timers, so this probably explains it too.

## Throughput per machine (missed)

The first runs lost 30% to 36% from 5 to 30 machines, with load generators that were 75% to 79% busy. Wrong guess: that the generators were the limit. With one-core storage machines
at saturation, and the same machines at both sizes, the loss is 46%, and three repeats agree within 4%.

The limit is packets. A machine moved 17,000 packets/s in clusters of 5 and 14,000 in the cluster of 30, and a commit took 2.7 against 4.2 of them. The node process used 41 against 47 µs per commit,
of the machine's 163 against 301 µs. Second wrong guess: that many small processes would have no batching at either size, and so equal rates. They still had 3.8 records per read on 5 nodes, and lost 49%.

Two remedies were not built. Holding records until the connection's next reply adds a round trip (`transport.md`), helps the small cluster too, and finds only about three records per connection with 120 nodes.
Placing one server's databases on a few nodes would restore the batching, but makes placement depend on the owner.

At saturation a commit makes 3.2 to 3.5 appends instead of 3, through hedges and probes that find no faster node.

### Coalescing the client's sends (measured, not adopted here)

With 22 records per read, a commit still took 2.7 packets, so nearly all of them are the client's single sends, not replies or ACKs. To confirm that, a build cleared
`TCP_NODELAY` on the client's commit lane. Three saturated one-core nodes, 960 databases, closed loop, one run of 10 s each. 72 processes give a connection the share of the load that it has with 30 machines.

| Processes | Commits/s | With Nagle's algorithm | Packets per commit | With Nagle's algorithm |
|---|---|---|---|---|
| 12 | 22,300 | 35,200 | 3.0 | 0.4 |
| 72 | 15,400 | 22,000 | 3.6 | 1.2 |

Coalescing gains 43% to 58% at saturation, but the small cluster gains more: the loss goes from 31% to 38%. It costs up to a round trip, so it would have to start only when a connection has a queue.
No transport change can meet this target where packets are the cost, because it can only combine what one process sends to one node. Only a placement that gives each process few nodes can.
Without any batching the minimum is 6 packets, and 9 once a connection is so quiet that each reply gets its own ACK.

## A takeover on saturated storage

With two nodes on each one-core machine, the last of 4,020 databases committed after 18.1 s at 9,200 commits/s, and after 25.5 s at 39,700. The others' p99 rose before any lease had expired.
A contender probed five members every 125 to 250 ms, at least 80,000 requests/s for the rack. At the expiry came the handshakes, the log reads and the takeovers, all at once.

| Change | Its own effect |
|---|---|
| A contender polls one member, and a process's contenders share 64 polls/s | At most 20 probes per takeover in the simulation, the two full rounds included; the old schedule sends about 300. One contender still sees a release within 250 ms, and 133 within 2 s |
| The log is read during the wait, and reused if the grants confirm its last checksum | Two to four round trips, and all backlog bytes, leave the time after the expiry |
| Connections are opened during the wait | At first they all came within 2 s, and took the others' p99 from about 250 to 1,500 ms. Spread at random until the expiry, the worst second had 375 ms, at a 14% lower rate |
| Takeovers start at random within the poll interval | Adds up to 2 s. Its gain was not measured separately |

All together, with the checkpoint change below, on 32 nodes on 8 one-core machines at 5,700 commits/s, 1,064 databases, one run each:

| Client | Last first commit | Others' p99 before, and in the next 15 s |
|---|---|---|
| Before | 18.9 s | 4,077, 3,691 ms: checkpoints had overloaded the nodes before the failure |
| After | 12.4 s | 195, 518 ms |

What remains is the takeover itself: 19 requests and then SQLite's cold reads, about ten commits' worth, on machines that have no idle time.

At the full count, on 29 one-core machines with four nodes each, the last of 4,020 committed after 14.2 s, but the others' p99 went from 73 to 1,435 ms. Wrong guess: that the probes were most of the interference.
The p99 was above 1 s from 5 s after the failure, when only handshakes and log reads run. Their number is processes times nodes times lanes, so a quarter-size run has a quarter as many per core, and hid them.
That attribution is from the timeline, not from a profile. The same handshakes time out when all 300 processes start together.
The rack's old runs had twice the storage cores and a higher baseline, so their ratios of 2.1 and 3.5 do not compare with this one.

At 14,700 commits/s the cluster held a p99 of about 250 ms for 30 s, and collapsed when the age limit began the checkpoints. About 40% of its commits were hedged, although no standby was faster.

- Not built: a probe that the node answers only when the lease changes. It needs no polls, but waiters and timers on the node, and 1,024 held probes would block a connection's control lane.
- Not built: skipping the last round of probes. A contender could then take a minority's grants from a live owner.
- On loopback, with 20 nodes on two cores, the old client took 9.3 s and the new one 11.7 s. Packets are cheap there, so it shows only the cost of the random start.

### The handshakes (reduced; the target is still missed)

A local stand-in has 12 nodes on one core that is 75% to 90% busy, on tmpfs. 20 surviving processes commit 2,000 times a second to 1,000 databases, and 30 successors take over 13 each.
Their poll and dial rates are divided by ten, so that a node sees what it would among 120. Handshakes were 31% of the nodes' samples after the failure, which confirms the attribution above.

Since `7e027fe` a cold process sends small requests on the control connection, and opens the other lanes at 8 a second. Three alternating runs, the survivors' latency in ms:

| Client | p50 before, and in the next 15 s | p99 before, and in the next 15 s | p99 of single seconds, until the expiry |
|---|---|---|---|
| Five connections to each node | 2.3, 5.5; 2.0, 4.2; 1.9, 7.1 | 8.9, 275; 10.7, 242; 12.5, 85 | 11 to 117 |
| Lanes opened gradually | 1.8, 2.2; 2.5, 2.8; 3.2, 3.9 | 11.3, 114; 14.0, 119; 18.0, 323 | 5 to 29 |

The last first commit came after 11.8 to 12.1 s in all. The second old run reported 16 problems, which I did not examine; the others verified every database.
The median now stays within 1.25x, but the p99 does not move beyond the noise. It comes from the first second, in which every successor opens its control connections (120 to 533 ms with both clients), and from the takeovers (24 to 107 ms).

| Rejected, one run each | p99 before, and in the next 15 s |
|---|---|
| TLS session resumption | 7, 203 |
| A node accepts 33 handshakes a second (`88d6aa4`, removed in `8326daf`), with the old client | 6, 30 |
| The same with the new client, two runs | 12, 172; 9, 109 |

I expected the pacing to help both clients. With the new one it did not, and it delays every client's first request to a restarted node.

### Starting all processes at once (not fixed)

100 processes open 400 databases on nodes that run at `nice 18` beside a busy loop. Errors in three alternating runs:

| Client | Errors |
|---|---|
| `33d578f` | 189, 239, 310 |
| Lanes opened gradually | 33, 162, 350 |
| Plus a handshake timeout of 10 s, and 20 s more for an operation whose majority has answered too late | 64, 45, 147 |

Single runs had given 286, 6 and 0, and I nearly kept the last variant on that. It triples the documented time in which a request fails, and does not remove the errors.

## A checkpoint after every commit (fixed)

A backlog was written after a pause of 1 to 3 s. Most databases of a skewed fleet pause that long between any two commits, and a checkpoint takes eight requests where a commit takes three.
That saturated 120 nodes at 9,200 commits/s. A pause now starts a checkpoint only from 64 KiB, and the mean age limit went from 30 to 60 s. Dropping the rule altogether would let
idle databases keep up to 2 MiB each, since the shares of the memory budget are only checked by commits.

## Loading all databases at once (fixed)

Three commits and 67 closes had timed out. To reproduce it, five local nodes were stopped for 120 ms of every 125, while 30 processes loaded 8 MB each and 270 small databases.

| Client | Verified, of 300 |
|---|---|
| Before | 179 |
| A window per node, from 4 MiB; shard parts are sent again after 5 s, not 1 s | 221 |
| The window starts at 512 KiB; a chunk without any acknowledgement is hedged after 5 s, not 1 s | 251 |
| Chunk reads and large reads use the window, and hedge after twice its latency | 300, in 59 s |

A longer timeout could not have worked: a write carries its lease deadline, so a node refuses it after 8 to 10 s in the queue. The queue has to be in the client. The rest was amplification. A part
went out up to four times, a chunk to five members, and a chunk read up to 20 times.

On 32 nodes 4 of 10,640 closes still failed, because one node took over 10 s and no other transfer could show progress. A transfer now also continues while a majority answers on the control lane, up to 20 s without
any success. The first version had separate limits for waiting and for attempts, and a mutation test caught a read that took 70 s.

It is not the whole fix. Filling 40,000 databases on 30 storage cores, half as many as in the first run, gave 172 errors. One machine there lost packets and was marked down, and is named in 72 of them. In the others a part or
record was late on healthy but saturated machines. The window's minimum is one transfer per process and node, which 300 processes can still multiply beyond 10 s.

The window costs a healthy cluster nothing measurable: an import of 240 MB took 0.75-0.92 s with it and 0.76-0.84 s without, and eight writers of 300-page commits reached 5,620-5,800/s against 5,350-5,510/s, on tmpfs.

## Starting 1,000 nodes at once

The first start took 3 minutes and 650 map versions. The runs below have ten nodes on each two-core machine, where the tunnel and the hypervisor leave a node a tenth of a core.

| Change | Outcome |
|---|---|
| Versions at least 375 ms apart; at most 4 heartbeats/s per node; nodes visit only changed rows | After 53 s, 26,000 groups were unavailable, and the profiled node had not registered. The leader sent over 10 GB |
| Late replies are applied; at most 32 MiB of updates in flight | Nodes missed heartbeats 833 times in 42 s |
| The transport dials 8 nodes at a time (removed) | 13 misses, but only 20 registrations/s |
| First maps have priority | All registered in 21 s, and then the merges made no progress for 40 s |
| Instead of the dial limit, 6 merges and 12 listings at a time | Healthy after 64 s and 67 versions; 75 s and 110 in a second run |

- Wrong guess: that the nodes' passes over the map were the cause. A reply with the 715 KB map took longer than the heartbeat's 1 s timeout, so the node discarded it and asked
  again. The leader's limit of 256 MiB/s was above what its network delivered. A window that heartbeats confirm needs no such constant. Light nodes on loopback, which confirm
  only every 500 ms and have no peers to ask, then needed 14.1 to 14.7 s instead of 4.3 s after all restart. The window now grows with each confirmation within 650 ms, and shrinks with
  later ones: 6.7 to 7.2 s, with no failed heartbeat. That version has not run on 1,000 real nodes.
- The dial limit was at the wrong layer. Calls time out while they wait for a slot, which closes the connection before its handshake ends. A limit on the callers starts each timeout with its request.

## First opens with 1,000 nodes (fixed)

167 of 40,000 first opens had timed out. A client asked one more seed for the whole map every 100 ms, and gave up after 5 s. Any operation that was retried also asked a random node
every 10 ms, usually over a new connection. Both intervals now double, and the fetch has the usual 10 s. No open failed in two runs. The nodes' changes above were in the same build.

## Latency while 40 of 1,000 nodes are replaced (improved)

p99 in ms, over 15 s from each event; it is 33 to 40 ms before.

| | Marked down | Standbys promoted | Members replaced |
|---|---|---|---|
| With the changes above | 242 | 910 | 747 |
| Versions share their rows, and backups are spread over 20 s | 41 | 99 | 545 |

Even a version that changed only node rows caused a spike. Every process copied 2.8 MB of rows, and all idle nodes encoded and flushed a backup in the same second.
`BenchmarkApplyUpdate` went from 1.3-1.7 ms to 0.18-0.22 ms. The two changes were not measured separately on the cluster.

What remains lasts 5 s: about 6,000 new members merge at once, mostly over new connections, and the machines are saturated. A lower `maxIncomingCount` would spread that, and delay redundancy. It was not tried.

## Verification across a takeover

A successor cannot scan a database before its first commit without spoiling the measurement. The digests are sums, so it starts from zero, and at the end subtracts its own
transactions from the content. The rest must equal its predecessor's digest. A dead process is only stopped, and continues after the load to write that digest, so the commit path needs no extra file.

At first a database that had returned an error was not verified, which left out up to 3,269 of a run, and the most interesting ones. Since `04e3688` it must hold its acknowledged commits, plus at most the one whose outcome is unknown.
