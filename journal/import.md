# Import: a consistent snapshot of a file that must not change

## Problem

The source may have commits in its WAL, a hot journal, no write permission, or a live writer. The import
must give one committed state, leave every source file and its directory untouched, and be atomic.

## Reading the source

Only the last option was built. The others were rejected from SQLite's documented behaviour.

| Option | Verdict |
|---|---|
| Open with SQLite, use the backup API | A read-write open rolls back the journal and checkpoints on close. A read-only one fails on a hot journal and can create `-wal` and `-shm` |
| `immutable=1` | Ignores the WAL and the journal: silent data loss |
| Copy all files, then recover the copy | Torn under a live writer, and a wasted copy for a clean file |
| Take a reader's locks ourselves; copy only for recovery | Kept |

The locks are open file description locks on SQLite's bytes: SHARED in the main file, read locks 0 and 1 in
the WAL index. POSIX locks would be dropped when `quick_check` closes its own descriptor. Three cases escape
the locks, so a state comparison before and after the read catches them, and the import starts again:

- There was no `-shm` to lock, and a connection appears.
- A writer had decided to restart the WAL just before the lock. A copy could then hold a prefix of the old
  frames, which would take a fully checkpointed file backwards. The WAL header changes first, so it is compared.
- The writer does not use SQLite's locks. Size and modification time are compared.

SQLite itself recovers the copy, so Picket has no parser for journals or WAL files.

## Atomicity

The file is one volume transaction, or one [load](load.md). An ordinary open creates the database with its barrier record, so a killed
import would leave an empty database. `OpenOptions.DefersCreation` leaves that to the first commit.
The first version did not defer for a source of size 0, which has no commit. A test found that a rejected FIFO
then left a database behind. An empty source now opens a second time, after it has been accepted.

## What a failed import leaves

A walk-through by a model that was new to the project found 1.9 GB of chunks after seven interrupted imports of a 144 MiB file, under names that `list` and `info` did not show.
Members keep a chunk until a checkpoint passes its LSN, and nobody opens a name that has no database. A refused file had the same effect, because the upload runs beside `quick_check`.

| Option | Verdict |
|---|---|
| A failed import opens the name again, whose barrier and checkpoint trim the chunks | Kept. It cannot undo a commit whose outcome is unknown, which a delete could |
| `list` names the killed imports | Kept, on standard error, so that a script which exports every listed name still works |
| Nodes drop the chunks of an expired lease | Rejected: a record on a minority may index them, and only a barrier settles that |
| The monitors open such names | Rejected: it would give them a client's right to every database. A node does it; see [open-destination.md](open-destination.md) |

The same walk-through found that a skipped `quick_check` was silent. Defining placeholder collations would let it run, but it would then report wrong row orders in valid files, so the import warns.

## Speed as one transaction: the 200 MB/s target is missed

All runs had a load average of 58 to 128 on 32 cores, so they are lower bounds. 1,010 MiB, five nodes.

| Phase, seconds | Shared disk | tmpfs, two runs |
|---|---|---|
| Read, spill and `quick_check` | 1.7 | 1.4, 1.5 |
| Upload the chunks and commit | 4.7 | 2.1, 1.7 |
| Read back, while the checkpoint runs | 3.9 | 3.1, 2.6 |
| Rest of the checkpoint | 5.0 | 0.8, 0.8 |

`dd oflag=direct` got 381 MB/s from that disk a minute later, and the import writes 6 GB to it. The client uses
16 s of CPU, 56% of it in the transport's pollers, which move 8 GB through TLS.

- `quick_check` costs 1.1 s of CPU and runs beside the copy. It adds 0.4 s of wall time.
- Wrong guess: the sequential read-back is the limit. Four parallel readers with a hash for each MiB (commit 11a0ccd)
  took 6.3, 8.1 and 8.9 s against 7.4, 7.1 and 7.3 s, alternating on tmpfs. It was removed.
- Rejected: exiting after the commit, without the checkpoint. The data is durable by then, but the next open would do the work.
- Postponed: writing a new database straight to the shards, which halves the disk and network traffic. It needs a
  second commit protocol; see [loads](load.md).

A later comparison, alternating, with other work on 11 other cores: `408b33b` gave 152, 179 and 155 MiB/s, and `905cdf9` gave 138, 188 and 154.
`dd oflag=direct` wrote 1.1 to 1.2 GB/s after each pair, and a sixth of that is 175 to 190 MiB/s. With five nodes on this one disk, the target needs fewer writes.

An idle VM once gave 209 (201-218) MiB/s. On another, `ff23f51` gave 171, 176 and 146 MiB/s in new clusters, alternating with `33d578f` at 172, 166 and 171, while `dd` wrote 0.96 to 1.1 GB/s.
Three imports into one cluster gave 173, 164 and 142, and their exports 236, 209 and 190 MiB/s. So the disk decides, and the target still needs fewer writes.

## Testing the locks

The end-to-end test with a live writer still passed with the locks and the state comparison removed: its file is
read in one system call. The tests in `internal/admin/sqlitefile` therefore hold a snapshot open while a writer acts.
All four fail without those two mechanisms.
