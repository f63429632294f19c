# Where the time goes

The main job is the durable commit. This is its first table, from one run of commit `ede8af01`. No speed work has followed it.

**It is a quarter of the full size:** 30 storage and 75 application VMs of 4 cores, with 10,000 databases. Requests for 420 and for 210 machines were refused. 38 databases had 1 GB, and the others 0.4 to 2 MB, so nearly all fitted the clients' caches. The customer's have 1 to 50 GB. No operation failed, and all 10,000 databases were verified.

The network is a tunnel on the VMs' own cores, and the hosts were busy: *steal time*, the share of a VM's cores that its hypervisor withheld, averaged 18% under the steady load. Processors and speeds differ between such VMs and between runs.

## The table

Times are those by which half, 90% and all of the application machines had finished. The shares are of the machines' cores until the 90%, for application / storage machines. For the two loads they cover the whole phase.

| Phase | Limit | Half | 90% | Last | Tail | Computing | Sending | On disk | Stolen | Other | Idle, and waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Fill | 7.7 s | 31.8 s | 51.4 s | 60.4 s | 9.0 s | 8 / 20% | 3 / 7% | 0 / 2% | 8 / 9% | 3 / 10% | 78 / 53%: half had finished by 12 s | More work: a file of 1 GB. Then a slower machine: the last two had 38 and 46% stolen |
| Open all, and commit to each | 0.012 s | 1.0 s | 1.6 s | 2.3 s | 0.7 s | 29 / 33% | 7 / 13% | 0 / 3% | 24 / 24% | 5 / 10% | 35 / 18%: round trips, whose mean rose to 18 ms | A slower machine: the last tenth to open had 44% stolen, the others 22% |
| 50 commits/s each, for 90 s | 4.0 ms a commit | 8.9 ms typical | | p99 13,600 ms | | 33 / 15% | 5 / 8% | 0 / 5% | 18 / 14% | 1 / 14% | 43 / 44%: the next arrival, and the network | A slower machine: the worst tenth had 42% stolen, the others 16% |
| Closed loop, 100,000 commits a machine | 3.3 s, and 4.4 ms a commit | 8.8 s; 10.1 ms typical | 14.9 s | 27.8 s; p99 37.6 ms | 12.9 s | 36 / 19% | 4 / 8% | 0 / 6% | 14 / 16% | 2 / 13% | 44 / 38%: the network | A slower machine: the last tenth had 49% stolen, the others 10% |
| Take over 938 databases, on 7 machines | 10 s | 10.8 s | 11.5 s | 11.5 s | 0 s | 12 / 18% | 3 / 9% | 0 / 6% | 9 / 15% | 4 / 13% | 72 / 39%: the dead owners' leases | Waiting: the last had 1% stolen and was 85% idle. A successor starts at a random time within 2 s |
| Read and verify everything | 2.2 s | 15.0 s | 24.8 s | 55.5 s | 30.7 s | 12 / 23% | 4 / 9% | 0 / 3% | 11 / 14% | 7 / 6% | 66 / 45%: half had finished by 9 s | More work: a database of 1 GB. Then a slower machine: the last had 65% stolen |

The steady load reached 491,900 of the 500,000 commits/s that were offered, and the closed loop 837,700. Two machines had not made 100,000 commits in its 20 s, so the last time is extrapolated from their rates.

### Within a commit

| Mean, in ms | 50 commits/s each | Closed loop |
|---|---|---|
| Waiting for the database's earlier commits | 682.5 | 0 |
| The client's CPU time, with SQLite | 0.20 | 0.13 |
| The client's threads waiting for a core | 0.62 | 0.60 |
| One round trip of the network | 5.06 | 5.74 |
| A node's handler, and the flush within it | 0.79, 0.59 | 1.69, 0.91 |
| The remainder | 2.98 | 3.69 |
| Total | 692.2 | 11.85 |

The remainder is a difference, not a measurement. It includes the wait for the slowest of three replicas and for a frame's turn, and the stolen time.

## How the limits were counted

| Phase | Count |
|---|---|
| Fill | A machine with a large database sends three copies of 1.1 GB, at the 427 MB/s that such machines reached for 2 s |
| Open | Three round trips of 4 ms: a grant, a barrier and the commit. It ignores the handshakes and the reads |
| A commit | The median round trip of its phase, 3.4 or 3.5 ms, and one mean flush |
| Closed loop | 133 databases with one commit of 4.4 ms in flight each |
| Takeover | The lease. Its last renewal was up to 2 s before the fault |
| Verify | 1.1 GB at the 498 MB/s that such machines reached for 2 s |

A bare three-way append without SQLite, TLS or checkpoints ran on the same machines just before, for 8 s at each load. Its closed loop made 756,000 commits/s, at which rates 100,000 commits take 9.6, 21.6 and 25.2 s. It fell behind the steady load too, at 453,000 commits/s.

## What it shows

- **The typical commit takes 2.2 to 2.3 times the limit, and machines mostly wait.** A round trip is about half of a commit's own time. The client's CPU time is 2% of it or less, so saving CPU time would not shorten it here.
- **The tail is a queue on slow machines.** A database commits serially, so at 50 commits/s it falls behind for good once a commit takes 20 ms. A machine's mean commit time correlates with its steal time at 0.91. The 22 machines below 10% had a median of 6.4 ms and a p99 of 96 ms; the worst, at 62%, had a p99 of 44 s.
- **Slow storage machines are avoided, and slow application machines cannot be.** The two nodes that took under 900 records/s, where the median took 60,000, had 44 and 52% stolen. Nothing moves a database away from a slow owner.
- **The customer's peak of 400 commits/s is out of reach on this network** for one connection, whose commit would have to take 2.5 ms. The closed loop made 84 for each database. Only more commits in flight, as with group commit, can change that.
- **Filling and reading 1 GB take about 6 and 9 times their limits** on the median such machine, at 47.5 and 20.6 s. This run did not measure what those machines wait for.

A rehearsal on 5 and 10 VMs with under 2% stolen had a median of 3.4 ms and a p99 of 9.7 ms under the same steady load, at a round trip of 1.4 ms. The bare append had 3.6 and 9.4 ms there.

Not measured: the full size, databases that exceed the clients' caches throughout, pools, and a second run.

## Method

The run is [`fleet machine fleet`](../docs/scale.md#running-it) with `--processes 75 --databases 10000 --rate 50 --database-skew 0.05 --process-skew 0.02 --medium-rows 10000 --wide-rate 2 --large-every 2`, and this plan:

```
--name start --warmup 0s --duration 15s
--name steady --warmup 2s --duration 90s
--name closed --warmup 2s --duration 20s --rate 0 --database-skew 0 --process-skew 0
--name dead-apps --warmup 10s --duration 22s --app-fault kill --app-rack 1
```

Its records give the finishing times and the latencies. Every 2 s, each machine also sampled:

| Column | Source |
|---|---|
| Computing | User and system time of the Picket processes, in `/proc/PID/stat` |
| Sending | The same of the tunnel's process |
| On disk, stolen, idle | `iowait`, `steal` and `idle` of `/proc/stat`. The storage disks were busy for 40 to 46% of the two loads |
| Other | The rest of `/proc/stat`: interrupts, kernel threads and the measurement. It was not divided further |
| Waiting for a core | `schedstat` of the client's threads |
| Round trip | A SYN to a closed port of three storage machines, and its reset |
| Handler and flush | The nodes' `request_duration_seconds` and `flush_duration_seconds` |

What an idle machine waits for is inferred from its phase, except within a commit.
