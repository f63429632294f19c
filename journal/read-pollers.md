# When to add a read poller

## The problem

A node added a read poller when one was more than 80% busy. A poller that never waits is that busy at any load, because its batches shrink to fill the time, and each batch has fixed costs: `epoll_wait`, the disk's notification, and sleeps.
Builds with a fixed, lower number of pollers had used 20 to 28% less CPU time, at a higher latency.

## The rule

A request waits for the rest of the running batch, and its disk read for the rest of another. So the mean time of a batch measures the queueing delay. A poller now gets help only if that exceeds a limit too.

| Option | Outcome |
|---|---|
| The sum of the squared batch times, which is the exact mean wait | Not built. One preemption of 10 ms in an interval of 50 ms would add a poller |
| Predict whether fewer pollers suffice, from a fit of the fixed and the marginal cost | Not built. Both change with the hit rate and the disk |
| Retire one poller for a trial while batches are short, and back off after a failed trial | Chosen. Without the backoff, a load between two counts would have a bad interval every 0.5 s. `TestFailedTrialsBecomeRare` shows the effect in a model |

## Measurements

`fleet node --record-size 600 --reads R --records 3R --shards 16 --shard-size-mib 32 --page-cache-percent 2 --warmup 3s --duration 3s`, on an idle VM with 32 AMD EPYC cores and its virtual disk.
One build read the limit from its environment. Cells are medians (ranges) of six alternating runs, which are short.

| Reads/s | Limit of a batch | Cores of the node | A read's p50, ms | Its p99, ms |
|---|---|---|---|---|
| 17,000 | 0, which is the earlier rule | 2.02 (1.96-2.13) | 0.65 (0.62-0.69) | 3.6 (2.5-4.8) |
| 17,000 | 200 µs | 2.04 (1.78-2.14) | 0.66 (0.62-0.76) | 3.4 (2.9-11.8) |
| 17,000 | **500 µs** | 1.56 (1.39-2.01) | 0.84 (0.69-0.91) | 5.9 (4.6-12.1) |
| 35,000 | 0, which is the earlier rule | 3.79 (3.60-3.95) | 1.01 (0.89-1.40) | 9.7 (5.6-70.3) |
| 35,000 | 200 µs | 3.73 (3.54-3.91) | 0.95 (0.89-1.18) | 13.3 (9.0-184.2) |
| 35,000 | **500 µs** | 3.61 (2.90-3.85) | 1.00 (0.92-1.31) | 16.6 (7.9-24.5) |

**At the customer's lowest rate per node, 500 µs saves 22% of the CPU time, and costs a read 0.2 ms at the median and 2.3 ms at the p99.** At twice that rate, the gain of 5% is within the noise.
The CPU time decides the number of nodes, and the added delay is a tenth of a round trip between zones, so 500 µs is the default.

With 70,000 reads/s on tmpfs, reads were 15 to 890 ms behind under every limit, at 4.4 to 5.5 cores. That load shows nothing about the rule. The generator may be the cause.

**Wrong guess:** that 200 µs would keep most of the gain. It changed nothing, probably because batches took that long already. One poller seems nearly saturated at 17,000 reads/s, which would put the marginal cost of a read near 50 µs on this disk.
The next gain must come from that cost.

The shape `uncached` has under 7,000 reads/s per node, so it probably has one poller under either rule.
