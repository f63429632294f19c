# The load of many takeovers

## Problem

On 105 virtual machines, the other databases' p99 rose from about 50 ms to 170-400 ms for three seconds after a rack of applications died. The successors were reading the logs, and then idled until the leases expired.
On one machine, 133 logs with a mean backlog of 0.8 MiB cost the nodes 1,320 MiB of disk reads and about 2.9 s of CPU time, within 2 s.

## Changes

| Change | Measured |
|---|---|
| Space the requests for payloads evenly until 0.5 s before the expiry | In the simulation, a log of 500 records was read within one second before, and is now spread over the wait |
| Cache a log block at its second read instead of its eighth, once eight blocks are cached | With the spacing: 590 MiB and about 1.4 s for the same logs |
| Draw the size of the next checkpoint from above the recovered size | In the test, a backlog of 2.7 MiB starts no checkpoint at the open |
| Read 64 blocks in each request that resolves recovered copies | At most 10 requests instead of 200 |
| Start a takeover within 0.67 s after the expiry, instead of 1 s | By calculation, the last one is 0.33 s earlier |

A longer read meets more failures. So the contender polls the lease meanwhile, and continues with another majority or generation.

In a second pair of runs, with 60 logs of up to 2 MiB, the nodes' peak fell from 623 to 229 MiB/s, and from 178% to 86% of a core. The others' p99 service time rose 1.82 times before, and 1.02 times after.
The load average was above 100 on 32 cores, and the load was behind its schedule before the fault. So these runs say nothing about the p99 from the scheduled start.

Not built: one source for all logs of a dead process. Each of the three members now reads most of its own log. But a contender has only the first three answers, so by calculation it would save just a third.
