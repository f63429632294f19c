# Load: importing straight into the shards

## Problem

An import of 1 GB ran at 110-194 MB/s against a target of 200. The disk's counters showed 6.1 bytes written for each byte imported: three chunk copies, then
three shard copies. Five nodes share a disk that `dd oflag=direct` fills at 1.0 to 1.5 GB/s, so no tuning could be enough. In a large cluster the chunks are
worse still, because all of them go to the five nodes of one group, while the shards spread over 24.

## The protocol

Shards may hold only committed blocks. But nothing reads a block beyond the committed size, so an empty database can take any blocks, provided that
they get a version of their own and that somebody removes them after a crash.

| Option | Verdict |
|---|---|
| Write the shards, and let `SetCheckpoint` be the commit | Rejected: a barrier settles records, not checkpoints, so one on a minority could appear later |
| Use the LSN of the coming commit as the version | Rejected: after a crash the next barrier takes that LSN, and replicas ignore its removal batch as already applied |
| Commit with an empty payload, so that no format is new | Rejected: the next batch would get base 0, because the shard "was empty", and a replica that missed the load would accept it. An old client must fail instead |
| Three records: one for the version, an intent, and the commit; the load holds the checkpointer's lock | Built first, and never committed. It had a race, below |
| Two records, and no checkpoint while the log ends with the intent | Kept |

**The race.** A commit that returns after `Close` has begun is not added to the overlay, which is harmless for deltas. Here the close's checkpoint would still see an abandoned
load, and delete the committed blocks. In the kept design only a *different* record at the commit's LSN permits the removal, and that proves that the commit can never exist.
It also needs no lock during the upload and no rollback.

**What the review found.** A model that had not written the code showed two effects of one gap: until a checkpoint is stored, only the log knows of a load.
Repair emptied a damaged replica because "the log still has its changes", and `db check` missed lost shards. A checkpoint with the shard versions before the commit would have fixed only the first, at the
price of a third record. Instead the two payloads moved to package `wire`, and both places read them. The first version also fenced all shards for any record with size 0 and a payload.

A second review found that guard too wide and too weak at once. It kept a damaged replica for any load in the log, even one that the peers had, and it counted the logs of members that do not vote.
Repair now derives the load's shard versions with the owner's function, from voters only. A new owner also stores a recovered load's checkpoint at once.

**Costs.** The source's read lock lasts for the upload, not for a local copy. A batch does not survive the restart of a second replica, so a load repeats it.
With one restart after another, nine in 4 s, three attempts failed in 4 of 4 tries. There are now eight, which still cannot outlast restarts without a pause.

## Measurements

1,010 MiB, a new five-node cluster for each run, alternating, MB/s. This VM's host takes back free memory, and the first touch of a page is then slow:
a buffered `dd` wrote 0.24-0.34 GB/s to new pages and 3.2 GB/s to recycled ones. Back-to-back runs hide that, so each run below follows a pause of 8 s. Compare within a table.

| Step | Import | Export |
|---|---|---|
| One transaction (`a22b236`) | 126, 115, 110 | 173, 173, 173 |
| Load | 178, 180, 202 | 169, 187, 189 |
| And the read-back in four scans | 208, 206, 218 | 181, 186, 184 |
| And the export's file dropped from the page cache | 206, 171, 227 | 274, 292, 311 |

| Step | Import | Export |
|---|---|---|
| The last row above (`339020f`) | 261, 248, 254 | 366, 370, 393 |
| 16 parallel reads that bypass the block cache | 259, 249, 253 | 509, 681, 650 |
| 32 such reads: kept | 341, 276, 264 | 857, 754, 702 |

The scans lost to filling the block cache, which touches 160 MiB of new pages under the volume's mutex.

| Rejected | Result |
|---|---|
| Nodes drop written blocks from their page cache | Wrong guess: 210 and 213 against 216 and 233. The disk was 85% busy, at 940 MB/s |
| Parts of 3 MiB instead of 1 | 265 and 269 against 216 and 233, but it doubles the p99 of other commits, below |
| `sync_file_range` for the export's writeback | It fails where the call is missing, and does nothing on overlayfs. `fadvise` starts the writeback too, and is only a hint |

Eight databases at 50 commits/s beside back-to-back imports, on the same disk, in ms. Without an import their p50 is 1.7 and their p99 3.6.

| Import | p50 | p99 |
|---|---|---|
| One transaction | 7.5, 6.6, 6.8 | 28, 23, 21 |
| Load | 3.7, 3.5, 4.0 | 23, 20, 21 |
| Load with parts of 3 MiB | 4.4, 4.0, 4.4 | 44, 45, 46 |

A load has two more round trips, so it starts at 1 MiB. Seconds for a directory:

| Files | Transaction | Load |
|---|---|---|
| 1,500 of about 8 KiB | 1.39, 1.35, 1.46 | 1.87, 1.86, 2.09 |
| 1,500 of 128 KiB | 2.42, 2.75, 2.53 | 2.48, 7.93, 2.56. The outlier is unexplained |
| 390 of 512 KiB | 2.36, 2.52, 2.61 | 2.39, 2.17, 2.21 |
| 195 of 1 MiB | 1.88, 1.99, 1.92 | 1.37, 1.35, 1.46 |
| 48 of 4 MiB | 1.83, 1.84, 1.68 | 1.05, 1.08, 1.01 |

On a VM with priority on its host, `a22b236` imported at 147, 212 and 232 MB/s and `f7de12b` at 382, 389 and 410, alternating. Their exports had 724, 341 and 666, and 903, 966 and 1,073.
The commit path did not change: 64 databases made 40,200 (39,900-42,400) commits/s before and 40,700 (39,900-41,200) after.

## Overwrites stay slow

`--overwrite` of a database with content must keep the old blocks until the commit, so it remains a transaction. Its batches replace blocks, and so also pass through the
shard logs: 7.6 to 8.6 bytes written per byte before the command ends, and 131-140 MB/s. Writing those batches in place would bring it to the rate of the first row above, which is still a miss.
Loading beyond the old content and then moving the database's start would reach the target, but adds an offset to every block address and hole punching to the shards. Neither is built.

## Seeds

9,000 seeds passed. Of the next 45,000, two failed:

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 1,725,378 | A commit of a three-member group kept two copies while its owner was idle | The checkpoint before a load had emptied the backlog and then failed to be stored. Only the background goroutine repeated its failures | Any failed checkpoint is now repeated in the background |
| 1,744,800 | A node with a disk that was both damaged and full stopped during its start | The manual allows that, but the simulation recognized only `ENOSPC`, and here the log itself reported the full disk | The test accepts both. A model that had not written the change found it as strict, and saw the node start once space was free |

## A test with a wrong premise

`TestGapInTheLogOfAKilledOwnerIsListed` failed 7 of 30 runs on a busy machine, and 5 of 25 before loads existed. It changed its proxies' filter between two commits, so a late copy of the
first could reach a surviving node, and then there was no gap to report. With one filter on the LSN it passed 40 of 40.
