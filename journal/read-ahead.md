# Read-ahead along trees and joins

This continues [client-cache.md](client-cache.md), [client-reads.md](client-reads.md) and [scattered-reads.md](scattered-reads.md).

## Problem

Public bug reports of similar systems led to five cases in which Picket did far more work than needed. All figures are single runs from Python,
with five nodes on tmpfs and the client on four cores of a loaded machine. The counts are reliable, and the times only indicate.

| Case | Before | After |
|---|---|---|
| The fifth scan of a table of 39 MiB, whose pages alternate with 310 MiB of another | 353 MiB, 715 ms | 0 MiB, 17 ms |
| `quick_check` of 371 MiB in five interleaved trees, with a budget of 256 MiB | 1,720 MiB, 5.3 s | 698 MiB, 3.8 s |
| The eighth scan of 300 MiB of blobs | 301 MiB, 713 ms | 0 MiB, 63 ms |
| A cold join of about 1,300 rows from an R\*Tree | 1,047 misses, 233 MiB, 781 ms | 157 misses, 6 MiB, 120 ms |
| 3,000 idle databases, 15 s after their last commit: client and nodes | 15.9% and 13.3% of a core | 1.8% and 4.3% |

## Interleaved trees

A scan in file order may skip 16 blocks, so it fetched up to 17 times what it read. The children of the last interior page were known too, but only 32 were requested, each alone.

| Option | Verdict |
|---|---|
| Allow smaller gaps | Reasoned: overflow pages and sorted lookups would go back to one round trip each |
| Leave every sparse scan to the list of children | Built. An update of 300 sorted rows among 3,000 pages then failed its test: the list skips as many pages as the file does, and loses the scan at each larger gap |
| **Leave it to the list if that predicts most reads, and a third of the blocks belong to other trees** | Kept. The list now has a window of 512 blocks, in requests of up to 64 |

A list inherits the length and direction of the scan that has just ended in its sibling. Wrong first version: it inherited from the latest scan, which is the parent's.

Wrong guess: `quick_check` should fetch the file once. It walks every tree, and then scans every table, so 696 MiB is its minimum with a small cache. The first version fetched 759:
the few misses between two lists counted as a dense working set, and fetched 114 MiB of whole extents. They no longer count.

A tree with a small fan-out still has about one miss for each interior page.

## Lookups that looked like a scan

These changes made `fleet run cold` 12% slower than 0.2.1. Its table's root has 14 children, so every step among them is within the gap of 16 pages, and any four lookups in ascending order were a scan.
The lists of leaves then inherited that scan, and requested 40 pages at a time. A log of the prefetches of 11,700 queries had 1,588 requests for the root's children, 175 for 7,331 leaves, and 42 in file order.
Wrong guesses: the node's direct reads, and the prediction of joins.

A scan's cursor keeps its parent page. So a second read of that page now restarts the count of its list, unless a scan is already running there.
These are three alternating runs of 1.5 s on four cores, with the nodes on tmpfs. The counts are for each query.

| | Block reads | Network bytes | Context switches | Queries/s |
|---|---|---|---|---|
| 0.2.1 | 3.02 to 3.04 | 25,020 to 25,110 | 0.43 to 0.49 | 3,750, 3,650, 3,960 |
| Before | 3.11 to 3.15 | 27,820 to 29,910 | 0.87 to 1.03 | 3,620, 3,810, 3,970 |
| After | 2.98 to 2.99 | 24,820 to 24,900 | 0.21 to 0.54 | 3,760, 3,980, 4,560 |

An idle VM then measured 2,289 queries/s (2,208 to 2,303), against 2,132 (2,123 to 2,158) with 0.2.1.

## Repeated scans

Scans did not grow the cache, so that one export cannot take the machine's memory. Counting fetches by extent fails, because one scan of a scattered tree returns to each extent many times.
One block in 64 now has a counter, and its fourth fetch by a scan grows the cache by 64 blocks. By reasoning, three would be too few: `CREATE INDEX` and `VACUUM` read a table three times.
With four, that job on 450 MiB peaks at 349 MiB. The table above was measured with three.

A scan that cannot fit grows nothing, and still has no hits: the probation queue evicts each block before its next read.

## Joins

| Option | Verdict |
|---|---|
| Fetch neighbors earlier | It is what fetched 233 MiB for 1,300 rows |
| Read the statement's program, or the virtual table's cursor | Reasoned: private structures, and no way from a file to its statement |
| **Find the row IDs in a page that was read before** | Kept |

For each table leaf that continues no scan, the prefetcher looks at the leaf six reads before. If one of its columns, read as an integer or as a node of an R\*Tree, has the row IDs of three
later leaves in order, that column starts the same scan as an index leaf does. In the test, 1,500 rows take 90 to 170 misses by a foreign key or an R\*Tree, and about 280 with two inner tables.

Four faults of the first version:

- The cells of an R\*Tree's inner nodes are row IDs too, of the table of nodes. A match there replaced the real scan. Leaves with blobs of the node's size are now never inner rows.
- A leaf has three nodes, and SQLite reads it once. The last 64 leaves are now searched for the next node.
- The root of the inner table was searched again for each outer leaf, when a small cache had evicted the schema. It is now inherited, and dropped if it leads to another leaf.
- After 256 probes without a result, only every 13th was made, and about one run in ten had 2,452 misses. That limit now applies only if both leaves seem to be of one table. It did not recur in 25 runs.

Not predicted: the rows that FTS5 finds, a join through an index of the inner table, and a join whose outer rows come through an index.

## Idle databases

Wrong guess: lease renewals. A memtable that is not empty had a timer of 2 s, to notice a pause, although one below 64 KiB waits for a minute anyway.
That was 1,500 wake-ups a second. Such a memtable now has only the timer of its age, which ends at a multiple of 0.5 s, so that the checkpoints of a process share wake-ups and flushes.
The two changes were not measured apart.

## Four faults of the rules above

These are single runs from Python, with five nodes on tmpfs and a saturated machine, so only counts are given. "Before" is 0.3.1. Each case depends on one change, except the third.

| Case | Before | After |
|---|---|---|
| 1,000 cold rows through an index, beside 1,500 idle databases, with a budget of 64 MiB | 680 misses, 36 MiB | 13 misses, 7 MiB |
| 400 cold rows through an index of a table of 200 MiB, after a scan of the 2 MiB before it | 46 MiB | 5 MiB |
| 320 cold rows through an index, one in every eighth page of 64 KiB, which is 20 MiB | 180 MiB | 20 MiB |
| A transaction that changes 200 bytes in each of 300 cached pages of 64 KiB | 19,107 KiB sent | 63 KiB |

**Windows.** Each open database had an equal share of the probation queue. Now only those that have asked for a window in the last one to two seconds share it.
Counting the databases with a recent miss was the other option: a trickle of point reads in each would have restored the fault, although a miss takes one block.
The allowance for neighbors in a full cache is still divided among all open databases, because each may use it once.

**Sparse reads after a scan.** Any read within the window moved the window to that read. Each read now moves it by at most its own size and the gap of 16 blocks that a new scan may have.
So an earlier scan costs at most about one more window. By reasoning, two other rules fail. Ending a scan when its average gap is large ends dense scans too, which jump to each interior page and over cached ranges.
Ignoring only the read after a jump lets a leaf with an overflow page move the window.

**Large pages.** A list's gap was 16 pages of any size, and is now also at most 64 KiB. The blocks of a prefetched page counted as 16 reads, which started a scan in file order, and now count as one.
The cost is that a scan of large pages, most of which are cached, is no longer recognized. The rules for extents remain for it.

**Unchanged blocks.** After its stream of deltas had ended, a transaction buffered every written block, and above 4,096 of them it compared none. A write that equals the cached committed bytes is now dropped at once.
Raising the limit by the page size would have taken 16 times the memory or spill file. A block that only SQLite has cached is still sent whole.

## Entries that share table leaves

Once large pages no longer fetched the whole file, a query of random rows in pages of 64 KiB had 194 misses without run-ahead, instead of 14. The wasteful scan had hidden two faults of the scans through an index:

- Further entries in the leaf that a scan had just read counted as skipped, so rows that were inserted in runs ended it. They now count toward its window instead.
- A scan started at the first entry of the index leaf whose row was in the table leaf. With large pages that is usually another key's.
  A scan that does not predict a leaf now replays its last three leaves from each other entry, and moves to the first that explains all four.

These are pages missed with `run_ahead=0`. The first two rows are ranges of four runs in each direction, and the others single runs. The first row shows the first change, and the others mostly the second.

| Rows of one key | Before | After |
|---|---|---|
| 100 runs of 40, in pages of 16 KiB | 124 to 160 | 17 to 29 |
| Every 300th row, in pages of 16 KiB | 41 to 53 | 8 to 9 |
| Every 500th row, in pages of 64 KiB | 22 | 10 |
| Random rows, in pages of 64 KiB | 194, with 63 MiB | 8, with 43 MiB. Release 0.3.1 has 14, with 96 MiB |
