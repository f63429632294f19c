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

## A round trip on one machine, and the customer's load

**The problem.** On loopback a miss takes 0.2 ms, so three misses in series look free. On 420 machines they were three quarters of a commit.

| Way to add a delay | Result |
|---|---|
| `tc netem` on loopback | Needs root and a kernel with that module, which the test machine lacks. It would also delay the servers' traffic among themselves |
| A proxy that waits with `time.Sleep` | Not built. An idle Go runtime sleeps in `epoll_wait`, whose timeout is in milliseconds |
| A proxy that waits on a timerfd | Chosen. `lone` had a p50 of 0.58 ms without it and 3.18 ms with 2 ms, in one run each on a loaded machine. So its two further hops cost about 0.6 ms |

The proxy delays only requests, so a round trip needs one timer. Its CPU time counts for neither the clients nor the nodes. Clients reach it through `address_overrides`, so it works with the programs of every release.

**The workload `customer`** starts with a full table of events, so that both indexes are larger than the cache.
The workload `index` has a flaw that this one avoids: it fills with hexadecimal payloads and inserts lowercase ones, so all new keys of its prefix index go to one part that starts empty. It stays unchanged, to keep its figures comparable.
The retention job moves the totals of the rows that it deletes into another table in the same transaction, so the verification still covers every commit. The report compares each account's counter with its events, through an index.

With 2 ms added, release 0.3.1 made 45 of the 400 commits/s offered to each of two databases, and a retention of about 110 rows took 1 s (one run, loaded machine).

## The table of a run's time

Earlier tables needed separate scripts on every machine. `fleet machine` now samples the machine itself, and `fleet report` prints the table.

- A closed loop has a fixed duration, and so no finish times. The table uses the times at which each machine had made as many commits as the slowest made in all.
- The round trip is a TCP handshake with a node, which its kernel answers. A request would include the queues that the limit must leave out.
- A commit's waits come from the clients' own metrics. They overlap in a pool, and include the jobs' misses.
- "Why the last were last" is a rule: ten points more stolen time, then 1.5 times the work, then cores without idle time, and otherwise waiting. It names no fault, so read it beside the plan.
