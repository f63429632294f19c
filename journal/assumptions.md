# Assumptions about SQLite, the kernel and etcd

A review by a model that did not write the code. Sources: the amalgamation of SQLite 3.54.1, Debian 12's man pages, and
etcd 3.7.4. "Source" and "man" mean that the text was read for this review; "reasoned" means from knowledge of it only.
A later review, [below](#the-review-against-both-sources), also read Debian's SQLite 3.40.1. No power was cut.

## Faults found

Each has a regression test. "Reproduced" means that the test was seen to fail before the fix.

| Assumption | What happens instead | Evidence | Fix |
|---|---|---|---|
| The exit destructor can call Go | `exit` in a signal handler waited forever for the commit that it had interrupted | Reproduced, `TestCHostExitsFromSignalHandler` | No release on the signal stack; the lease expires. A per-thread flag would keep the release for an idle host, but not cover an interrupted `malloc` |
| A new connection calls `xOpen` | With `cache=shared` it joins the failed connection's file, and keeps that alive | Reproduced, `TestPoolReplacesFailedConnections` | [No lookup finds a cache](bugs/bug-shared-cache-ignores-uri.md) |
| Nobody else writes to a spill file | In a host with a closed stdout it gets that descriptor, where a print changes pages before their checksums exist | Descriptor reproduced, `TestSpillFileAvoidsStandardDescriptors` | Descriptors from 3, as in SQLite |
| A delete ends with its checkpoint | After a crash the stripes stayed, and a second delete failed | Reproduced, `TestDeleteFinishesAnInterruptedDelete` | A delete opens a missing database whose log is not trimmed |
| Only SQLite's threads and the volume panic | Pollers, completions, renewals, reacquisition, fences and log readers ended the host | Injected panics in `transport` and `quorum` | Package `panics` |
| Every snapshot holds a read lock | `sqlite3_snapshot_open` revives one whose frames are folded, and would read newer pages | Source; unit test only, since neither SQLite here has the API | Declined at its shared `WAL_CKPT_LOCK`, which nothing else takes |
| Nothing fails after a WAL commit frame | `walRewriteChecksums` reads the WAL afterwards, and that checked the lease. In exclusive mode, reads would mix two states until the next write | Source; unit test only | Those reads do not check the lease |

A second model reproduced and fixed four faults that this review had left open:

| Fault | Test, seen to fail first | Fix |
|---|---|---|
| In exclusive mode, `journal_mode=MEMORY` after a failed rollback closed the journal, and the next commit included 50 of 100 updated rows. A failed journal write alone is harmless, because the rollback still runs; the journal must also fail a read. SQLite 3.40.1 is not affected | `TestFailureInExclusiveModeLeavesWholeTransactions` | Closing a journal discards its database's uncommitted writes |
| In exclusive mode, SQLite ran out of memory in `walIndexAppend` and rolled back a durable commit. Reads continued. So did writes, if that commit was the WAL's first, since the next one restarts the WAL | The same | A page read, lock or WAL restart before `SQLITE_FCNTL_COMMIT_PHASETWO` fails the database. That costs one call into Go per WAL commit. It also fails an exclusive connection whose attached local database fails its part of the commit, since a private index does not show the difference |
| The pool kept a connection whose attached database had failed | `TestPoolReplacesConnectionsWithFailedAttachedDatabase` | After any failure in the process, each connection runs `PRAGMA picket_check_connection` once. Otherwise the check is an atomic load |
| A power loss undid a shard file's truncation | `TestTruncationSurvivesPowerLoss` | A flush before the header records the extent |

## SQLite: confirmed

| Assumption | Checked in |
|---|---|
| `SQLITE_FCNTL_SYNC` arrives at every `synchronous` level, and its error is returned | Source, `sqlite3PagerSync` |
| The truncation of a shrinking commit follows the sync and precedes `COMMIT_PHASETWO` | Source, `pager_end_transaction` |
| After a failed rollback SQLite unlocks, which discards the writes. In exclusive mode it replays its open journal, without `xAccess` | Source, `pager_unlock`, `sqlite3PagerSharedLock` |
| A failed page write ends the whole transaction, in a cache spill and in `ROLLBACK TO` too | Source, `pagerStress`, `sqlite3VdbeHalt` |
| `SQLITE_BUSY` comes only from locks, and a commit takes all of them before its first sync | `getResultCode`; source, `vdbeCommit` |
| A commit frame is appended last, never rewritten, and published afterwards. Only uncommitted frames are rewritten | Source, `walFrames` |
| The WAL header is written exactly when frame numbers restart | Source, `walFrames` |
| Leaving exclusive mode takes a shared slot before it unlocks the file, which ends `blocksOpens` | Source, `sqlite3WalExclusiveMode` |
| The WAL is closed before its database, and stays open during the last checkpoint | Source, `sqlite3WalClose` |
| Leaving WAL mode needs the exclusive lock, even if `xAccess` denies that a WAL exists | Source, `sqlite3PagerCloseWal`; the header write reasoned |
| A backup between page sizes syncs once, after its own writes | Source, `sqlite3_backup_step` |

## SQLite: open

- A panic inside one of the few critical sections without a deferred unlock leaves that mutex locked.

## The differential test's exclusions

The commit "Keep two benign differences out of the differential test" made the test less strict. It added a read before each
`journal_mode`, and it stopped generating `locking_mode=EXCLUSIVE` beside other connections, which is far more than the
differences needed. They were not in `docs/sqlite.md`.

With that statement restored, seed 1061 failed: a connection that could not open the WAL answered `journal_mode=DELETE` with
`delete`, where a local file gives `SQLITE_BUSY`. The cause is `pagerOpenWalIfPresent`, which finds no WAL file. The database stays in WAL mode
and the next successful read opens the WAL, so no data or durability depends on the answer. The checkpoint counts were not reproduced; they describe a
local buffer. Both are harmless, and are now documented. Answering `xAccess` would need the file behind a name, which SQLite
promises only for `xOpen`, and a wrong "exists" would open a WAL on a database in a rollback mode.

The test then entered exclusive mode beside other connections again, between two reads. 330 seeds passed on 3.54.1.

**Verdict of a second model: still less strict.** The first read excluded every connection that enters exclusive mode before it has opened the WAL,
or while it is blocked, and the second excluded a write as the first statement. The original generator is back. The test now skips only `journal_mode`, on an
exclusive connection whose read has just failed, which is the documented difference. Seeds 1058 to 1099 pass, 1061 among them. The read before each `journal_mode` remains.

Seed 20064 fails, also at `408b33b`: `wal_checkpoint` counts 368 frames where a local file has 454. Its history fits the documented restart of the counts.
An exclusive connection that could not open the WAL keeps its shared lock while the others close, so a local WAL file outlives them.
The comparison was wrong, and `5d51430` corrects it; see [fault-check.md](fault-check.md#review-of-the-changes-for-speed-and-scale).

## Memory of a 5 GB transaction

Read, not run. Pages spill to files. What grows with the transaction is one bit per block, a reference per chunk, and in WAL mode 12
bytes per frame, plus a map entry per pre-image if another connection is open: some tens of MB. But the figure in `sqlite-wal.md`
is a peak resident size of 419 to 450 MiB without a limit, and with SQLite's temporary files in a tmpfs that a cgroup would charge.
Nothing sets a Go memory limit. "Runs in a process limited to 512 MB" is plausible with a disk for `TMPDIR`, and not shown.

## Kernel

| Assumption | Checked in | Result |
|---|---|---|
| An `O_DSYNC` write is durable with its extents and size, with or without `O_DIRECT` | man, open(2) | Holds |
| `EINVAL` at open means no direct I/O | man, open(2) | Holds; the fallback keeps `O_DSYNC` |
| No `fork` during direct I/O from the heap | man, open(2) | Holds; a node starts no process |
| `fdatasync` covers a changed size | man, fsync(2) | Holds |
| A new or renamed file needs a directory sync | man, fsync(2) | Done for segments, manifests, shard files, the identity, the map and exports. Removals are repeated at the next start |
| `fsync` reports a write-back error, and may drop the pages | man, fsync(2) | A fold syncs the descriptor that wrote, an error is fatal, and the repeated fold writes every block again |
| A write into an allocated range cannot fail for space | man, fallocate(2) | Reasoned: not on btrfs or ZFS, where a full disk stops the node. Without `fallocate` a node does not start |
| A write leaves other physical sectors intact, and those have at most 4 KiB | Reasoned | A property of the drive; checksums detect a violation |
| A torn write leaves each byte old or new | Reasoned | A repeated fold and the erasure of a log entry in place rely on it; checksums detect a violation |
| A shard file's truncation is durable | `truncateFile` | Holds since the flush was added |
| Hole punching | Reasoned | Used for shared shard files and the undo file. The latter gets zeros if it fails |

## etcd

| Assumption | Checked in | Result |
|---|---|---|
| A transaction without operations is served locally, and one `Get` makes it linearizable | Source, `EtcdServer.Txn`, `IsTxnSerializable` | Holds |
| `Leader` and `Term` identify a leadership | Source, `setLead`, `setTerm` | `Term` is that of the last applied entry, so it lags after an election. The compare-and-swap keeps that safe |
| A dead member can be removed under the strict reconfiguration check | Source, `mayRemoveMember` | Holds; other refusals are retried |
| The range that a whole map deletes excludes its own key, and versions only grow | `SaveMap`, `restoreMap` | Holds |
| A blank majority may form a new cluster | Reasoned | It gets the old cluster's IDs, so a third monitor that returns with its old disk joins with a foreign log. `docs/operations.md` therefore empties all of them |

## The changes for speed and scale

Checked by a model that wrote none of them, against Debian 12's man pages and the source of Go 1.26.8.

| Assumption | Checked in | Result |
|---|---|---|
| An untouched `MAP_NORESERVE` mapping is free | man, mmap(2) and proc(5) | **Not in overcommit mode 2**, nor under `RLIMIT_AS` (reasoned). A refusal of the cache's 1 GiB failed every open. The cache now keeps its initial size |
| `MADV_POPULATE_WRITE` does not change bytes that another thread is writing | man, madvise(2) | Holds: it faults without the access. Before Linux 5.14 it fails, which is ignored |
| `RWF_NOWAIT` returns correct bytes or fewer | man, preadv2(2) | Holds. Linux 5.9 and 5.10 can return 0; the block then fails its checksum, and the blocking read follows |
| `RWF_DONTCACHE` is refused by older kernels | Reasoned | Any error repeats the read without the flag |
| An open shard file reveals its removal or replacement | man, unlink(2); `TestOpenFileDetectsRemovalAndReplacement` | The link count is 0. A file that is renamed away stays linked and correct, until the next fold raises the expected generation |
| One epoll instance can watch another | man, epoll_ctl(2) | Holds up to a depth of 5; `idleWaiter` makes it 3 |
| A borrowed socket can be closed during `ppoll` | man, poll(2); `closeDescriptor` | The shutdown ends the wait, and reads check the descriptor under a lock. `POLLNVAL` can make the caller spin until its hedge delay |
| A keep-alive time of 300 s does not delay failures | man, tcp(7) | The client's check of `TCP_INFO` and `TCP_USER_TIMEOUT` bound unacknowledged data. A middlebox that drops a connection sooner costs one request its timeout (reasoned) |
| `time.Since` measures the age of a lease check | man, clock_gettime(2) | It does not count a suspend, so up to 1 ms of reads after one are unchecked. They belong to a transaction that began under the lease, or to an exclusive connection, which SQLite also serves from its own cache. Commits always check |
| `TryLock` alone cannot leave a `sync.Mutex` in starvation mode | Source, `internal/sync/mutex.go` | Holds: only `Lock` enters it |
| No holder of a `spin.Mutex` blocks | All six uses read | Holds, apart from short mutexes, non-blocking system calls and the cache's page faults |
| The cleanup of an object with a pointer runs once it is unreachable | Source, the comment of `runtime.AddCleanup` | Holds; only tiny pointer-free objects are batched |
| `GOMAXPROCS` can be raised at any time | Source, `runtime.GOMAXPROCS` | It stops the world, and ends the runtime's tracking of the cgroup's CPU limit |
| SQLite writes a commit's pages whole and in ascending order | `streamSegment` read | Only speed depends on it: any other write ends the stream |

## The review against both sources

A model that wrote none of `sqlitevfs` read the commit, rollback, savepoint, journal mode, WAL and checkpoint functions of `pager.c` and `wal.c`,
`sqlite3_backup_step`, `sqlite3RunVacuum`, `vdbeCommit` and `sqlite3VdbeHalt` in 3.54.1, and listed every file control that the core sends. It compared
the main ones with Debian's 3.40.1-2+deb12u2. Neither source has `wal2` or `BEGIN CONCURRENT`.

| Assumption | What happens instead | Test, seen to fail first | Fix |
|---|---|---|---|
| A checkpoint's index header belongs to the current WAL | 3.54.1 compares the salts in `walCheckpoint`; 3.40.1 does not. A commit that restarts the WAL just after the header is read leaves a backfill count from the old WAL, and readers skip new frames. Of 8 increments, 7 remained. The race is SQLite's, and lasts a few instructions; the test widens it with `xUnfetch` | `TestWALRestartDuringCheckpointLosesNoUpdate` | The locks of a restart and of another connection's checkpoint refuse each other. SQLite then appends, or reports a busy checkpoint |
| `xAccess` can tell a rollback's question about a super-journal from the search for a name | It guessed from the open databases' names. If one had the local main database's path, `pager_playback` skipped the rollback of a failed commit | `TestFailedLocalCommitUndoesPicketCommit` | The journal blanks the magic that follows the name, so SQLite never asks |
| `sqlite3_database_file_object` returns Picket's file | Under a wrapping VFS it is the wrapper's, and opening the WAL aborted the host | `TestWALUnderWrapperVFSIsDeclined` | `SQLITE_CANTOPEN` with a message |
| `sqlite3_log` passes a whole message | 3.40.1 cuts it at 209 bytes, usually before the cause | `TestNewClientOnOldNodesNamesTheUpgrade`; the cut was seen in the shell | A long message is logged in parts |

| Confirmed | Checked in |
|---|---|
| `SQLITE_FULL` rolls back only the statement if it has a statement journal. After a failed spill that rollback fails too, since the pager is in its error state, and so ends the transaction. The same holds after `sqlite3_db_cacheflush` | `sqlite3VdbeHalt`, `pagerStress`, `sqlite3PagerFlush` |
| No commit is repeated without a rollback, except after `SQLITE_BUSY` from a lock | `sqlite3VdbeHalt`, `sqlite3_backup_step` |
| An interrupt rolls back a writing statement's transaction, and an interrupted checkpoint still sends `CKPT_DONE` | `sqlite3VdbeHalt`, `walCheckpoint` |
| With `SAFE_APPEND` a journal's length gives its record count, and the checksum stops at an earlier transaction's records | `pager_playback` |
| After `ROLLBACK TO` in WAL mode, the commit's last frame is always appended | `sqlite3WalSavepointUndo`, `walFrames` |
| A connection that reads page 1 before it opens the WAL reads it again afterwards | `walIndexReadHdr`; `lockBtree` reasoned |
| `VACUUM INTO` only reads the source, and commits its target with one sync | `sqlite3RunVacuum` |
| A checkpoint calls `xUnfetch` only from version 3 of the methods, and `PRAGMA mmap_size` returns no row | `sqlite3WalCheckpoint`; run in the shell |
| One monitor alone acknowledges an entry only after its flush | etcd 3.7.4, `raftNode.start`; raft 3.7.0, `appendEntry` |

Reading cannot cover the combinations of error paths, so `TestFailureAtEveryCall` runs them. It fails the Nth call into the volume, as an I/O error or a full
disk, or SQLite's Nth allocation, once or from then on. Its 7 scripts have spills, savepoints, `sqlite3_db_cacheflush`, checkpoints, and page size changes by
`VACUUM` and by a backup, in 8 modes and both versions. With `-sweep-stride 1` it made 184,243 trials with pages of 512 and 1,024 bytes, and 137,837 with 4,096 and 1,024 after
the WAL stream was added. It found no fault. A build without the discards and pre-images fails 10 of its 48 cases. It does not fail the journal's spill file, nor attach a database.

etcd logs "missing term information" as an error if a new member looks for its storage version before its first term is stored (`UnsafeDetectSchemaVersion`), and
tries again after 4 s. That failed `TestDataOfEveryReleaseOpens` on two cores. The monitor now logs it as information.

The kernel's table above was compared again with `disk`, `durable`, and the log's manifest and flush, from knowledge of the man pages only. One gap is left:
`durable.WriteFile` does not sync the parent of a directory that it creates, which concerns the output of `cluster init`.

## The durability calls, against the man pages

A model read fsync(2), fallocate(2), rename(2), write(2), close(2) and the sections of open(2) on synchronized and direct I/O, in man-pages 6.03. It compared them with every call in `disk`, `durable`, `wal`, `shardstore`,
`node` and the export. No power was cut, and no real flush failed. The gap above is closed: `WriteFile` syncs the parent of a directory that it creates.

| Assumption | The page says | Result |
|---|---|---|
| An entry that exists at a start is durable | fsync(2): only after a sync of its directory | **Mismatch.** A start that was killed after the rename of the identity file, or between two nested `mkdir` calls, left an entry in the data directory that the next start did not sync. Every start now syncs it. `TestRestartMakesTheEntriesOfAnInterruptedStartDurable` failed first |
| A full disk is `ENOSPC` | fsync(2), close(2): or `EDQUOT` | **Mismatch** in the shard store and the VFS. All now use `wire.IsDiskFull`. `statfs` need not show a quota (reasoned), so the space reserved for logs may not exist under one |
| A replayed entry is durable after `fdatasync` | fsync(2): an error goes to the descriptors that were open at the time | Holds with `O_DIRECT`, which reads the disk. **Mismatch** in the fallback without it: a failed write can leave a clean page in the cache (reasoned), which the next process replays. The fallback now drops the file's cached pages. That has no test |
| An `O_DSYNC` write flushes the data and the metadata needed to read it | open(2) | Holds. `O_DIRECT` is never used without it |
| A failed direct write changes nothing | write(2): it may be partial, and the range is inconsistent | Not assumed: the log stops, and the manifest's other copy is valid |
| Direct I/O aligned to the physical sector is valid | open(2): usually the logical block size; misaligned I/O fails or becomes buffered | Holds up to 4 KiB. Buffered I/O keeps `O_DSYNC`, and a failure stops the log. `STATX_DIOALIGN` is not queried |
| Direct and buffered I/O are not mixed on a file | open(2) advises against it | Holds: segments and manifests are only opened with `OpenDirect` |
| `fdatasync` covers a truncation, and flushes the disk's cache | fsync(2) | Holds, except on "lesser used filesystems", which is outside the fault model |
| A failed flush is not retried | fsync(2) | Holds for data: it stops the node. A new segment whose flush fails for space is deleted, and only `EINTR` is repeated |
| A flush does not fail for space | fsync(2): it can, where `write` does not allocate, such as NFS | Not assumed for safety. On such a file system a full disk stops the node at a shard file's flush |
| Writes into an allocated range do not fail for space | fallocate(2) guarantees it for mode 0 | Holds as documented; see the table above for btrfs and ZFS. A file whose allocation fails is deleted |
| A rename replaces its target atomically | rename(2), for running processes; it says nothing of crashes | Each caller syncs the file before and the directory after, and renames within one directory |
| An error of `close` can be ignored after a flush | close(2), write(2): only `fsync` is certain | Holds: a shard file is closed unsynced only after a failed fold, which is repeated |
