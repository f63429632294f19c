# Group commit

## Problem

A database had one commit in flight, under its write lock. With 3.9 ms per commit, as between zones, a pool of eight made 255 commits/s, and the customer needs 400.

## Decision

The write lock passes on before the commit is durable, and the commits that finish meanwhile share the next record. One record stays in flight, so the protocol, the recovery and the settlement are unchanged.
It is off by default, because a writer then reads rows that may never be stored. [The design](../docs/design/vfs.md#group-commit) has the steps.

| Question | Chosen | Not built |
|---|---|---|
| Where does the commit wait? | In the one call that a serial commit makes. The engine releases the lock words itself, which a private WAL index allows | Waiting in `SQLITE_FCNTL_COMMIT_PHASETWO` after SQLite's own unlock takes three calls in WAL mode |
| Where does a transaction start? SQLite takes its snapshot before the VFS learns that it will write | At the head. Without the write lock, a read of a pending page waits | At the last durable commit. Every writer would first get `SQLITE_BUSY_SNAPSHOT`, the VFS would have to guess that its retry writes, and a deferred transaction could write only after a drain. A connection without the parameter gives readers that behavior anyway |
| Who sends the record? | The call of the group's first commit | A goroutine for each database adds two wake-ups to a commit that finds nothing pending |
| When are replaced blocks saved? | For each commit, before it becomes the head | For each record, as [first designed](private-wal-index.md). A snapshot within a group would lose its versions |
| How does the next writer read pending pages? | From a namespace of the block cache, and after an eviction from the engine | Only from the engine: a hand-off for each hot page, under the write lock |
| What about the schema, truncations and large commits? | They drain the pipeline | A discarded schema would stay in a connection once a later commit repeats its cookie |

The first design also had snapshots for the rollback modes. They need none: a shared lock keeps the head still, and storing a group changes no content that a connection can read.
But the committer must give up its shared lock too, so a commit beside another running statement stays serial.

SQLite ignores the errors of a rollback. A nested statement could force `SQLITE_NOMEM` there, but that relies on undocumented behavior. A rollback only waits, so that no pending page outlasts its write transaction in the page cache.

## The counters of page 1

SQLite reads page 1 before it takes the write lock, so that read cannot wait. At first `page_count`, `freelist_count` and `data_version` therefore showed commits that later failed.
`OP_Pagecount` and `OP_MaxPgcnt` use `BtShared.nPage`, which `lockBtree` sets at the start of a transaction. `OP_ReadCookie` uses the pinned page 1, or `Pager.iDataVersion`. None of them calls the VFS.

The rule: **a read transaction that can run such a `PRAGMA` waits until its snapshot is durable.** The statement either exists at the transaction's first lock, where `sqlite3_next_stmt` finds it by its column name,
or is prepared later, which sends `SQLITE_FCNTL_PRAGMA`. The table-valued functions and `sqlite3_serialize` prepare the same statements. A transaction that starts with a write does not wait, unless it could be writing to `TEMP` only.
`user_version`, `schema_version` and `application_id` need nothing, because a commit that changes them is never pending.

| Not built | Why |
|---|---|
| Waiting only in `SQLITE_FCNTL_PRAGMA` | `freelist_count` and `data_version` are reusable statements, which connectors cache |
| Giving readers the durable page 1 | SQLite keeps that page and `nPage` when it takes the write lock, and would allocate a page twice |
| A serial commit for each change of the page counts | Inserts would lose their groups, and `data_version` would remain |
| A wait in every read transaction | In a rollback mode its shared lock would drain the pipeline |

`data_version` can still change after a failed group, as after any error that discards the page cache.

## Measurements

All are from four cores of a VM with a load average of about 40, so only the large differences count. One database has eight connections.

| Commits/s in a closed loop | Serial | Group commit |
|---|---|---|
| `fleet run pool --rate 0` on a disk, DELETE, three alternating runs | 1,500, 1,770, 2,490 | 6,200, 7,660, 9,900 |
| The same in WAL mode | 1,790, 1,830, 2,680 | 6,420, 7,700, 11,060 |
| On tmpfs, DELETE and WAL, one run | 3,700, 4,170 | 9,090, 9,180; through the agent 8,790, 9,200 |
| `BenchmarkDistantPool`, DELETE and WAL, one run | 257, 254 | 1,116, 1,150 |

| `BenchmarkDistantPool` at 400 commits/s | p50, p99 in ms | Retries per commit |
|---|---|---|
| `BEGIN IMMEDIATE`, DELETE | 5.5, 8.4 | 0 |
| `BEGIN IMMEDIATE`, WAL | 5.7, 8.4 | 0 |
| `BEGIN` and a read, DELETE | 5.9, 11.8 | 0.64 |
| `BEGIN` and a read, WAL | 5.7, 12.7 | 0.25 |

Those retries follow each other without a pause, so one conflict counts several times.

## Wrong guesses

That a `COMMIT` without changes needs no exclusive lock. SQLite takes it in a rollback mode, so it waits for the readers that wait for a pending page, and new readers wait for it. That made the first test fail in one of five runs.

That such a `COMMIT` can always report a failed pending commit in its second phase. After an `ATTACH` within the transaction it can have a super-journal, and SQLite then ignores that phase's errors.
It succeeded, and stored a copy of a discarded row in the attached file. The sync of the super-journal now waits for the pending commits.

## What remains

- A definite failure of a group, such as `SQLITE_FULL` from the nodes, also ends the read transactions that have seen nothing pending. [The manual](../docs/sqlite.md#group-commit) promises that for every failed pending commit, so only a new size limit is a known issue. A size limit that the client knows fails only its own commit.
- `SQLITE_FCNTL_DATA_VERSION` can [change for a pending commit](bugs/bug-first-page-shows-pending-commit.md#what-remains).
- In a rollback mode, a rollback keeps the write lock while it waits.
