# The rates of repair and scrubbing

## Problem

Both rates were constants. A 25 TB node took 35 days to scrub at 8 MiB/s, each restart began a new pass, and a refill took 56 hours at 128 MiB/s however idle the node was.

## Scrubbing

The rate is the size of the node's shards divided by five days, and is recomputed every minute. With the pause of at most a day, one day of the week is left for downtime.
The order is fixed and the position is stored once a minute, so a pass that is shorter writes nothing. A deadline for each pass would also make up for long outages, but needs the wall clock.

A node set to 56 MiB/s verified 56.1 MiB/s with 3.8% of a core, on tmpfs. A pass over a large real disk is not measured.

## Repair

Without the fixed limit, two remain, and both follow the time that a page takes, which grows with the load of the disk, the processor and the network.
One bounds the time spent storing. The other is new, and bounds the pages in flight, because a node without commits could otherwise saturate a source that has some.
With no commits at all, a wiped node on tmpfs pulled 344 MB/s in the one interval that I sampled.

`BenchmarkRepair` could not resolve a factor of two: its healthy p99 ranged from 7 ms to 4.6 s on the shared machine. So a patched build paused repair for half of every 800 ms, and
eight writers sorted their latencies by the wall clock. One of five nodes returned empty, with 2.4 GB of data on one real disk and 32 cores at a load average of 63 to 92.

| Time spent storing | MB/s while running | p99 paused, ms | p99 running, ms |
|---|---|---|---|
| Half, as before | 95, 145, 119, 109 | 19.0, 5.6, 12.1, 13.0 | 19.7, 6.4, 10.3, 15.3 |
| **All, from 16 cores on** | 207, 210, 211, 169 | 10.8, 9.1, 9.9, 24.7 | 11.6, 13.2, 10.9, 22.0 |

Wrong guess: that removing the fixed limit would suffice. On this machine the duty cycle held repair at about the same rate. A high baseline flatters these ratios, and a quiet machine has yet to confirm them.
Nodes with up to 8 cores keep their earlier share, and gain only while they serve no commits.
