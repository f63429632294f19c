# Bottlenecks at fleet scale

The machines, runs A to C and the results are in `docs/scale.md`. The machines were available for 42 minutes, so every
comparison here is one run against one run, on noisy hosts.

## A cold process fetched the map once per database (fixed)

The first run with 120 nodes failed its main target. Of 4,020 databases, 3,609 committed again, the last after 19.3 s. The errors that were read all said that
none of the 19 configured servers had returned the cluster map. `ensureMap` had no exclusion: 133 concurrent opens each requested the whole map,
and each asked one more seed every 100 ms. Thirty processes could thus send 76,000 requests for it. The local runs, with 6 nodes and 20 databases per process, showed nothing.

Callers now take turns. In the next three runs all 4,020 committed within 12.5 s. The offered rate was halved at the same time, so the gain
in time is not that of this change alone. With 1,000 nodes on overloaded machines, some first fetches of the 715 KB map still timed out after 5 s.

## Idle cost (improved, still missed)

| | Share of a core | Messages/s | Bytes/s sent |
|---|---|---|---|
| Repair interval by shard count, 3 to 4 s | 4.8% | 196 | 606,000 |
| Plus 250 ms per peer, about 31 s | 3.7% | 163 | 24,000 |

Five local nodes with the same number of databases each had used 1.4%, which hid the cost: it is per message, and a repair round wakes 119 peers.
The price is that a replica which missed a checkpoint entirely, and gets no later batch, notices up to 31 s later instead of 3 s. Signalled rounds wait 1 s instead of 0.1 s.

What remains is 150 renewals/s, one from each process every 2 s, at roughly 200 µs each on these machines. In a profile before the change, handling the
claims was 8%, the scrubber 9%, and sending 21%. Not tried: renewing every 3.3 s, which leaves less slack for a stall, and renewing at three members instead of five.

## Renewals in step (changed; the gain is uncertain)

In runs A and B p99 alternated every second, between about 18 and 32 ms. The ten processes of a machine start together, so all sent
their 120 renewals at once. The first round now has a random phase. On three machines that were in both runs, p99 per second went from
alternating 19-29 and 32-53 ms to 14-23 ms, and the median machine went from 26 to 22 ms. But run C also had smaller databases, and its observer
sampled every 5 s instead of every 2 s, which could explain the alternation too. Its overall p99 was worse, 66 against 32 ms, because of two machines at over 110 ms.

## One slow client decides the fleet's p99

Wrong guess: that a p99 of 0.6 to 1.3 s at a fixed rate came from the storage nodes. Reports per machine showed 20 to 180 ms on all but one, and
7 to 16 s on that one. It was a different machine in each of the two runs, and 1 of 27 is more than 1%. `fleet report` on one machine's directory shows this.

## Throughput per machine (missed)

From 5 to 30 storage machines, commits/s per machine fell by 36%. The first guess was too few writers for the longer latency. With 4.7 times the writers the loss
was 30%, and the application machines were equally busy at each size. Records per network read fell from 9.1 to 3.0, and client CPU per commit rose from 314 to 379 µs, without
the tunnels' work. So the five-node figure profits from a batching that a large cluster cannot have.

Two remedies were not built. Deferring writes adds a round trip (`transport.md`). Placing one server's databases on a few nodes would restore the batching,
but makes placement depend on the owner.

## Starting 1,000 nodes at once (not fixed)

With eight nodes on two cores, the start took about 3 minutes: 132 nodes were down at one point, the leader used a whole core, and it logged 5,353 node changes.
In a 3 s profile of a node, a quarter of the time went to encoding the map's backup, and a fifth to the pass over all 32,000 groups that each map version causes.
Both could follow the changed rows only. The same cost probably explains the p99 of 0.9 s while a lost rack is replaced.

## Verification across a takeover

A successor cannot scan a database before its first commit without spoiling the measurement. The digests are sums, so it starts from zero, and at the end subtracts its own
transactions from the content. The rest must equal its predecessor's digest. A dead process is only stopped, and continues after the load to write that digest, so the commit path needs no extra file.
