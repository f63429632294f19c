# The fleet at 2 million commits/s

The results are in [docs/scale.md](../docs/scale.md), and the tool and the quarter's runs in [fleet-plans.md](fleet-plans.md). This entry has what the one run of the fleet, at `d9d682c`, says about its misses.

## Takeovers disturb the other databases

We had expected the reading of the dead owners' logs to be the cost, and had paced it. It raises the storage machines from 54% to 58% busy, and to 62% with large backlogs. The larger cost comes after the opens:

| Second after the failure, with loaded successors | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|
| Thousand commits/s | 1,803 | 1,612 | 1,219 | 1,004 | 2,746 | 2,618 |
| p99 of the service time, ms | 23 | 60 | 105 | 171 | 38 | 31 |
| Storage machines busy | 55% | 62% | 72% | 74% | 60% | 58% |

Over that phase the nodes moved 4,481 bytes per commit, against about 3,100 without a takeover. The excess is 47 GB, or 12 MB for each database taken over, whose backlog was 0.2 MB.
With 30 new successors it is 25 GB, or 0.8 GB for each process.

Those numbers fit the prefetch of a miss's neighbors, which fetches a small database whole. Its limit is a burst of 512 MiB and then 64 MiB/s for each process.
That slows 30 successors with 133 databases each, but not 270 with 15 each. I inferred this from the byte counts, and took no profile. The limit has not been changed.
The next step is to pace that burst by the latency of the process's commits, and to check that one large database still reaches 400 commits/s within 2 s.

The last first commit comes 1.2 to 2.1 s later with new successors than with loaded ones, although the medians are within 0.6 s. A new process also makes all its handshakes then.

## A slow disk

The node's record rate fell from 53,690 to 366 a second, so the streams did leave it. The service time of the whole fleet still rose by 12% for about six seconds. I did not find out whether the fault caused that.
A phase without any fault also missed the target, at 1.32, so one window of 12 s cannot decide a ratio of 1.25 on these machines.

## The closed loop

The fleet equals the reference, but makes 25,400 commits/s per node, where three runs of the quarter made 26,000, 30,000 and 31,900.
A commit cost the fleet's nodes 41 µs and 1.05 TCP segments, and the last quarter's 27 µs and 0.68. Age and size are confounded in that comparison:
the fleet's databases had five minutes of inserts and running compactions. `operations.plan` now has its closed loop at the same age, but has not run in full.

## The start

All databases were open after 1.9 s, but the first three seconds committed only 95,000, 464,000 and 572,000 transactions, with the storage machines 74% to 78% busy. The same prefetch is the likely cause.
