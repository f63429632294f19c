# Block passes: how to find the changes, and how to lay out the bucket

## Problem

The only backup that survived the cluster was an export of each database, at least 40 TB a night for 40,000 databases. An increment must be small, and must never combine two histories.

## Finding the changed blocks

| Option | Cost of a pass | Result |
|---|---|---|
| Nodes list the blocks whose stamp is above the parent's LSN. A history position and a database identity decide when to start a base | Nodes scan their table pages, 0.4% of the database | Not built. A restore of disks can lose commits between two ticks without a conflict of positions, and a database has no stored identity that tells a reused name |
| The same, and a sum of all checksums verifies the result | The same scan. The sum needs the old checksums of the changed blocks, so the pass downloads the parent's, 0.2% | Not built. It pays for nearly all of the next option, and keeps every special case |
| **Nodes list all checksums, and the pass compares them with the parent's** | The same scan and download, and 0.2% from the nodes | Chosen |

The comparison needs no rule for rollbacks, imports or reused names. After an accepted loss, a forced base would upload the whole cluster again, and delay all points just when they matter.
So a manifest records its history position, but that starts no base. An `import --overwrite` of 44 MiB with 20 changed rows, which stamps every block, uploaded 84 KiB.

The price is that a pass of a changed database reads in proportion to its size: 0.3 s for 1.1 GiB, with 4.2 MiB of changes. The service therefore spaces passes by size, at 64 MiB/s.
Digests of ranges would cut that for clustered changes, but not for scattered ones. XXH3 is not collision-resistant, so content that is crafted to keep a block's checksum would be missed until the next base.

## Bounding the chain

A base after every 32 increments would upload 50 GB for 32 small changes. A parent chosen by the digits of the sequence number uploads one large change again at each level.
Because any earlier state can be the parent, the increment at 32 layers instead replaces the newest layers, up to the first that is larger than its successors together.
A test bounds 100 passes of one block each at 300 uploaded blocks.

A restore assembles the layers in a temporary file, and then loads it as an import does. Streaming would save that space, but a bulk load reads eight shards at once and repeats them after failures,
and a file can be verified before the cluster sees any of it. Three restores of 1.1 GiB took 1.1, 2.0 and 1.4 times the import before each.

## Libraries

minio-go has conditional writes, and adds about ten small modules. A directory needs only `link` and `fsync`.
age was the first plan, but a backup's writer must also read, so public keys give nothing, and age does not bind a file to its name. The standard library's HKDF and AES-GCM do.

## Wrong guesses

A test runs a competing pass or prune before each bucket operation of another. It found two:

- A series first started at the current minute, so that two first writers would collide. A name that was pruned and reused within that minute then reused its keys, beside a slow prune.
  A series now starts at the current microsecond, and a manifest says whether it has a predecessor.
- A listing and then a conditional write seemed to exclude every stale writer. One that stalls between them for the whole retention still succeeds, because a prune has deleted the competing point.
  Its own point has then expired too, so this stays, and a test checks that no retained point suffers.

A service's lease on a name without a database looked like an interrupted import once the service was killed. It now stores a tombstone first.

## Absence, identity and stalled writers

- Each missing database was recorded as deleted. After the cluster was emptied, one pass and one prune erased the only copy. A deletion now needs an unbroken history, and a tombstone or a floor.
  Neither suffices alone: other names raise a group's floor, and a restore of disks within one tick breaks no history. An application can also create an empty database under the old name, so the first timeline identifies the cluster.
- A name that was cloned again from its template got an increment of 8 KiB. The deleted rows then stayed for as long as it was idle, because only a change checked the age of the base.
  The nodes now report the last LSN without a database, and idle databases are checked daily. That LSN is not stored: a stored identity changes the checkpoint's format, and should be one that the owner knows too, for the log.
- The stalled writer did damage a retained point. A prune with a longer retention took its point as the oldest, and deleted the layer of the same number that later points use. Reading the next manifest too was not enough: two stalled bases at consecutive numbers did the same.
  Reading every retained manifest would cost 600 requests an hour for each database. So a manifest names its predecessor, and a prune reads up to the first such link, which takes two requests without a stalled writer.

## Cost at scale

A pass for one changed row of 1.9 GiB, with warm caches, took 0.11 s of CPU on the nodes and 0.13 s in the command (20 passes, less 20 rounds without one).
The table extrapolates that to 40,000 busy databases of 25 GB on 120 nodes, at 40 passes a second, which is a point every 17 minutes.

| Cost | For each pass | For the fleet |
|---|---|---|
| Checksums, from the nodes and again from the bucket | 49 MB, in 24 to 55 requests to the bucket | 2 GB/s each, and 1,000 to 2,200 requests/s |
| Table pages that the nodes read | 100 MB | 33 MB/s for each node |
| CPU of the comparison | 1.4 s on the nodes, 1.6 s in the service | Half a core for each node, and 64 cores of services |
| Changed blocks, if each of 50 to 400 commits/s changes another one | 0.2 to 1.6 GB | 8 to 64 GB/s, in 600 to 4,000 uploads/s, and as much again for new bases |

So the changed blocks cost 4 to 33 times the comparison, unless the changes are clustered. Passes at this pace miss the target of 200 uploads/s. A cheaper comparison would not help; the [log](log-backup.md) makes passes rare.

On five nodes with tmpfs, 16 databases of 22 MiB each committed 200 times a second for 15 s, alternately without and with a service:

| Pair | Storage CPU per commit, µs | p99, ms | Service CPU, s |
|---|---|---|---|
| 1 | 331, 361 | 8.7, 21.4 | 2.9 |
| 2 | 293, 310 | 11.7, 28.7 | 5.3 |
| 3 | 267, 272 | 206.6, 14.7 | 2.9 |

Storage CPU rose 1.02 to 1.09 times. Other jobs kept the machine 74 to 99% busy, so the limit of 1.1 for p99 is undecided. A round starts 16 passes at once, which may explain the first two pairs.

## Requests

Two services backed up 4,000 changing databases of about 90 KiB to a directory. They created 17,916 objects in 110 s, or 163 a second, which is their shared limit of 40 passes a second with four objects each.
That rate does not depend on the number of databases, but a pass adds one object for each further 16 MiB of changes. It also makes two listings, and reads the manifest and the indexes of each layer.
`restore --all` was killed after 2,392 of those databases, and its repetition restored the other 1,608.

All times are from a 32-core VM with a load average of 18 to 82, and decide nothing.
