# One tool for every load shape

## Problem

`picket bench` could only use its own Go driver against a cluster of its own protocol version. The figures for the extension came from a program outside the
repository, and three scripts each started clusters and timed faults by sleeping. No command compared two releases, or merged the histograms of extension hosts.

## Decisions

| Option | Verdict |
|---|---|
| Load the extension into a Go program | Not built: a second Go runtime in the host would distort the cost of calls into Go |
| A C host that receives its SQL and rates from Go, and returns raw latencies | Kept. Workloads, skews and reports exist once |
| Read the nodes' counters over the wire protocol | Only in `picket bench`. `fleet` reads their metrics, so that it can measure another release |
| A fault at a time offset | Replaced by a repeated phase, which gives exact percentiles before and during the fault |
| Delay a node with netem | The test machine's kernel lacks it. `BenchmarkDelayedNode` and its proxies remain |

With 133 databases at 100 commits/s on 0.1.0, the host took 280, 282 and 230 µs of CPU per commit, alternating with the earlier C program's 298, 264 and 244.
The load average was 67 on 32 cores, so this only rules out a large difference.

## What failed

- The first host started new threads for each phase. With 1,500 of them on 0.1.0, no transaction started between 1 and 3 s after the start. With threads that last
  from the set-up on, the same shape made 31,400 commits/s. The likely cause, each thread's first call into Go, was not profiled.
- Verification first kept the small caches of `large-index`, and a run with two databases took about 3 minutes. With a page cache of 128 MiB for filling and checking, it takes 16 s.
