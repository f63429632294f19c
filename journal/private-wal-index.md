# A private WAL index for each connection

## Problem

Several processes are to share one owner, an [agent](agent-transport.md). They cannot share SQLite's WAL index: a worker that dies between the two copies
of its header starts SQLite's recovery, and Picket's WAL stores nothing to recover. [The shared WAL](sqlite-wal.md) had also collected special cases, because SQLite
publishes a commit in the index before Picket may have stored it: all connections waited for a deferred commit, and a revoked or settled one needed repairs of the header and of a running checkpoint.

## Options

| Option | Result |
|---|---|
| Share the index, and repair it after a worker's death | Not built. One worker's garbage would reach all others |
| A private index that is empty at each transaction | Rejected after reading `wal.c`. `wal_checkpoint` and the WAL hook would report other counts than a local file, which the differential test compares. Each commit would also clear 32 KiB |
| A private index with the true frame count, and only the connection's own frames | Chosen, and the only implementation |

## What it relies on in `wal.c`

The source that was read is that of 3.55.0. The older versions were only run.

| Function | Behaviour | Use |
|---|---|---|
| `walTryBeginRead` | Compares the header again after the read lock, and retries | The lock claims the head and rewrites the header. The claim lasts across the retry, so there is at most one |
| `walIndexTryHdr` | Any change of the header discards the page cache | The header's counter is private and only rises |
| `walFindFrame` | Ignores the frames up to `nBackfill`, and reads a page without an entry from the main file | Between transactions `nBackfill` equals the frame count |
| `walRestartLog` | Tries a restart whenever all frames are backfilled, and accepts `SQLITE_BUSY` | The glue refuses it unless the real counts allow it |
| `sqlite3WalBeginWriteTransaction` | Returns the code of `xShmLock` | The glue answers `SQLITE_BUSY_SNAPSHOT` |
| `walIteratorNext` | Skips page number 0 | A checkpoint of a cleared index copies nothing |
| `walIndexAppend` | Takes more collisions than frames for corruption | Another connection's restart clears the index |

A statement that outlasts its connection's commit still finds that commit's frames. The glue takes their page numbers from the index, and reads the main file.
`wal_checkpoint(NOOP)` takes no lock, so it reports the connection's last view. With more than four distinct snapshots a local file shares read marks, and its checkpoint can stop earlier.

## One versioned store

The volume has the last durable commit. `pagestore.Versions` has layers of replaced 4 KiB blocks, each for a range of commit numbers. A snapshot takes a block from the
first later layer that has it, and otherwise from the volume. A layer that no snapshot needs is merged into the one before it, so a long reader costs one version of each changed block.
The glue reads the block cache unless the block's class has changed since its snapshot.

Two other uses were designed with it. [Group commit](group-commit.md) has since been built, with some changes:

- **Group commit** adds layers on the other side of the volume, with new content. It needs a second head, the last pending commit. The holder of the write lock claims that one, and all others the durable one.
  A submitted transaction raises its classes and adds a pending layer. A snapshot above the durable head searches the pending layers from its own number down, and the glue compares classes with the lower of the two numbers.
  Sending a record saves the replaced blocks, as a commit does now, and its success drops its pending layers. A failure drops them all and publishes a durable head with a higher number,
  so no number is reused and every page cache is discarded. Heads then no longer rise by 1, so `Heads` needs an index of its own. The rollback modes must claim snapshots too.
- **A cache for all `mode=ro` connections** is one following volume whose `followLog` saves each block before it applies a delta. The keys are blocks rather than pages for this reason.
  That would fetch each changed block that is not cached, and a gap in the log has no list of blocks. In both cases it is cheaper to leave the old volume and its pins to the running transactions.

## Results

`TestWALMatchesLocalFile` runs 6,000 random calls per seed on four connections to a local file and to Picket, with pages of 512 bytes to 64 KiB. It compares rows, extended codes, `data_version`, each reset of a page cache,
and the counts of checkpoints and of the hook, with savepoints, spills, open cursors and `sqlite3_serialize`. A seed has about 430 commits and 100 stale snapshots. `TestDifferential` adds changes of the journal mode and kills.

| Check | Result |
|---|---|
| 64 seeds each on 3.39.2, 3.40.1, 3.55.0, and 3.55.0 with `SQLITE_DEBUG`, snapshots and blocking locks | No difference |
| `TestFailureAtEveryCall -sweep-stride 1`, the four settings with WAL mode | Passed |
| Calls to Go for a small commit, a cached read and a cold read | 1, 0 and 3, as in 0.2.1 |
| Calls for an open, a commit and a close | 3 with a rollback journal, as in 0.2.1. In WAL mode 7 instead of 14 |

Client CPU per commit in µs, from three alternating runs of `fleet run server --databases 32 --rate 200` on tmpfs. The load average was 40, so they decide nothing. The ratio to the nodes' CPU cancels most of that noise.

| Mode | 0.2.1 | `79d77b6` | Ratio in 0.2.1 | Ratio in `79d77b6` |
|---|---|---|---|---|
| DELETE | 284, 199, 167 | 160, 192, 235 | 2.49, 2.31, 2.25 | 2.36, 2.25, 2.27 |
| WAL | 246, 239, 202 | 135, 147, 264 | 2.40, 2.32, 2.21 | 2.22, 2.15, 2.33 |

On an idle VM both took 117 µs in a closed loop, at 118,000 to 122,000 commits/s against 119,000 to 128,000. `cold` was about 4% slower there, and `reopen` 8%, with overlapping ranges.
That build had other changes too, and the cause is not known.

## Wrong guesses

- **That 8 bytes per frame need no attention.** Overlapping readers prevent a restart, and every connection has its own index. A model that tested the change found 32 writers growing from 93 to 343 MiB in 1.2 million frames.
  SQLite keeps the regions' addresses, so they can be neither freed nor reused. Their pages are now released: 47 to 54 MiB. Address space and page tables still grew, until [a commit restarted the WAL](bugs/bug-wal-never-restarts.md).
- **That the misses of the page cache can be compared.** SQLite 3.55 reads the overflow pages of a local file past its cache. The test compares the pager's data version instead. Seed 54 then differed by one frame, also with 0.2.1: the guard of `sqlite3_serialize` empties the page cache, which moves a spill. The test now empties both caches there.
- **That the C code would shrink.** With the lock queue it has grown from 4,390 to 4,740 lines. Claiming a snapshot and writing the header must be C, or else each read after another connection's commit would cost a hand-off.

## A checkpoint within a read

The glue assumed that a connection holds no read slot during its checkpoint. But SQLite opens a closed WAL for a checkpoint with `PRAGMA table_list`, after it has checked for a transaction.
After `BEGIN`, that read lasts. The checkpoint then released its snapshot, and the transaction saw parts of later commits. Seed 105 of the differential test showed this as a wrong frame count.
Keeping the snapshot while a read slot is held did not suffice, because the checkpoint's unlock of the same slot cleared its bit. Shared and exclusive locks now have separate bits.
