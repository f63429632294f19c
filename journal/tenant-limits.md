# Limits and runaway tenants

## Problem

One database could fill every disk, and its scans, index builds and large commits raised the others' p99 by 2 to 6 times. The target is 1.5.
[The manual](../docs/limits.md) describes `picket limit`.

## The size

| Option | Result |
|---|---|
| Only the owner checks | An idle owner's map is up to 3.3 s old, and clients of 0.2.1 check nothing |
| Members refuse every record above the limit | A database above a new limit could not delete |
| Members compare with the preceding record | Two of five lack it. They would store the refused record, and the settlement would commit it |
| Members compare with their last position, however old | A standby can refuse a delete. Kept only for clients of 0.2.1, which cannot declare growth |
| **The owner checks, and declares growth to the members, which check again** | One byte per record on the wire, and none on disk |

A refusal proves nothing while maps differ, so the owner settles the commit as it does any unknown outcome. That costs an epoch, but only until the owner has the new map.
A settlement suspends the lease, which would fail concurrent reads. They wait for this one instead.

Without limits, the owner and each member test the length of one slice for each commit. That cost was not timed.
The table has its own version, because the settings travel with every update of the map.

### Deletes at the limit

The goal was that every delete works. It does not hold for a vacuumed database of 7.8 MB under a limit of 1 MiB, in either journal mode:

| Statement | Result |
|---|---|
| 100 deletes of one row, with index keys of 8 to 900 bytes | One refused. A longer key can replace a divider and split its page |
| A delete of 100 rows, or of all rows, from an FTS5 table | Refused. FTS5 writes its delete markers to new segments |
| A delete of half of an ordinary table, `DROP TABLE`, `VACUUM` | Work |

Neither the VFS nor a node can tell a delete from an insert, so inserts would use up any reserve above the limit.
Allowing growth to a commit that lengthens the freelist would not help the scattered deletes, which free no page.

## The rate

The owner keeps the token bucket. A node cannot delay one record without delaying the other databases of its frame.
A commit waits before it sends, and the bucket starts empty: with a debt or a full bucket, a program that reopens for each request would have no limit.
Each chunk waits before it takes one of the process's upload slots. Commits of 1 and 5 MB at a limit of 2 MB/s took 3.09 s in the shell.
An exit used to wait for such a commit, because the release of the lease needs the commit's mutex. It now cancels the wait, which precedes the record, so nothing is stored.

## The others' latency

**The target is missed.** These are single runs on tmpfs. All servers and clients shared four cores of a 32-core VM whose load average was 12 to 63.

```sh
bin/fleet loopback large --data /dev/shm --databases 40 --processes 2 --rows 50000 --large-rows 500000 --rate 60 \
  --memory-budget-mib 64 --write-buffer-mib 4.9 --page-cache-percent 0 --plan bench/fleet/plans/tenant.plan
```

The phases were shorter than that plan's: 6 s of warmup and 8 s of the event. Each cell has the p99 before and during the event in ms, and the tenant's repetitions per second.

| Variant | Scan of 110 MB | Index build | Commits of 1 MB |
|---|---|---|---|
| Turns in the node's queues | 2.5, 6.4; 3.95 | 3.4, 10.5; 1.25 | 2.5, 8.4; 43.9 |
| The same, second run | 3.6, 8.1; 3.10 | 1.9, 12.1; 1.18 | 2.3, 11.0; 41.1 |
| And the pacing of imports for all large transfers | 3.1, 3.7; 2.23 | 2.7, 6.8; 0.91 | 2.2, 6.0; 31.5 |
| And `--max-write-rate 5MB` instead | 3.5, 6.2; 4.24 | 4.9, 11.1; 0.15 | 9.1, 6.9; 4.5 |

In the last row the index build ran into the next warmup, so 9.1 is no baseline. On the shared disk, other work moved the baseline between 12 and 198 ms, and those runs show nothing.

- Turns among databases stay. A unit test shows that a request passes a backlog of 640, but there is no run on tmpfs without them, and the ratios are still 2 to 6.
  A queue forms only above 64 reads or 128 writes, and one tenant with the default memory budget has 16 read-ahead requests and 8 uploads in flight.
- The databases of the other process were delayed almost as much as those of the tenant's, without any disk. That suggests a wait for the four cores, which was not measured.
- The pacing (`DeprioritizeTransfers` in `cluster.NewClient`) was not kept. It cost the tenant 27% to 44% and met the target only for the scan.
  A production cluster is always busy, and on separate machines it had [cut an import to a quarter](fleet-plans.md).

Not tried: an idle machine with a real disk, and chunks for records of 256 KiB to 3 MiB, which now share the flush of the small commits.
