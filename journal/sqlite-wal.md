# WAL mode

[A private WAL index](private-wal-index.md) has replaced the shared WAL and its folding. The rule for a sole connection remains.

## Problem

A WAL commit must be durable when its commit frame is written, so the volume is ahead of the main file that older
readers expect. The first plan kept each page's pre-image until SQLite backfills it. With SQLite's checkpoint every 1,000
frames that is up to 4 MB of frames and 4 MB of pre-images per database: 1 GB for 133 databases, or a system call per
page once it spills.

## Decision: fold whenever nobody holds an older snapshot

SQLite reads only the latest frame of a page within its snapshot. Once no other connection holds a snapshot, that
frame has the same bytes as the volume. The WAL then drops frame contents and pre-images and keeps only each frame's
page number. An idle or small writer uses one 64 KiB chunk. Only overlapping readers make it grow, up to 8 MiB per
store and 64 MiB per process, and then into an unlinked file. The unfolded design was not built.

- A sole connection takes no pre-images; a connection that opens meanwhile waits for that commit. Otherwise a 5 GB
  VACUUM would download and spill the old database.
- A checkpoint reads no data for folded frames, so it never touches the network.
- A shrinking commit leaves the volume's size alone while older snapshots exist, rather than copying the tail.
- Nothing recovers this WAL, so frame headers and checksums are not stored.

## What the differential test found

| Failure | Cause |
|---|---|
| A reader saw a newer freelist page | Every release of the write lock folded. A connection with a stale snapshot also takes that lock, only to get `SQLITE_BUSY_SNAPSHOT`. Now only one that wrote folds |
| `CREATE INDEX` gave an I/O error, once in 72 seeds | With `auto_vacuum`, SQLite reads the stale frame of a truncated page. Folded, that was a short read, which the WAL code does not accept |
| Three differences in lock and checkpoint results | No WAL file exists outside its connections. None affects data, and the test avoids them (`assumptions.md`). Answering `xAccess` for `-wal` would remove two, for an undocumented use of `sqlite3_database_file_object` |

After these fixes, 1,296 seeds of 1,600 statements and two kills passed on a stand-in volume (720 on SQLite 3.54.1,
576 on 3.40.1). The long run on a real cluster is
`go test ./test/sqlite -run Differential -timeout 2h -differential.duration 1h`. At `9f2c9a9` it passed all 1,794 seeds from 1000, in 3,658 s, on 3.54.1.
That generator entered exclusive mode only without other connections, and the run precedes the fixes in `assumptions.md`.

## Measurements

All on a shared 32-core VM at load average 40 to 130, so the times are only rough.

`go test ./test/sqlite -run LargeTransactions -v -timeout 30m -large.mib 5000`, from Python, five nodes on the same
disk. The test reads the peak resident size; it sets no cgroup limit. The 5,000 MiB runs had SQLite's own temporary
files in a tmpfs, to save disk space. The epoch stayed 1 in every run.

| | 1,200 MiB DELETE | 1,200 MiB WAL | 5,000 MiB DELETE | 5,000 MiB WAL |
|---|---|---|---|---|
| Bulk load | 14 s | 15 s | 49 s | 101 s |
| CREATE INDEX | 12 s | 8 s | 30 s | 26 s |
| VACUUM | 24 s | 24 s | 95 s | 112 s |
| Peak resident size | 438 MiB | 441 MiB | 419 MiB | 450 MiB |
| Kill after VACUUM to first read, with the 10 s lease | 9.0 s | 8.3 s | 10.1 s | 8.3 s |

One `picket bench` process with 133 databases peaks at 630 MiB in DELETE mode and 657 MiB in WAL mode. SQLite's own
page caches may take 2 MB each of that.

`speedtest1 --verify` from Debian's 3.40.1 source, one run each; the verification hashes are equal in every pair:

| Test set | Local file | Picket |
|---|---|---|
| main, DELETE | 8.5 s | 6.4 s |
| main, WAL | 6.9 s | 6.7 s |
| cte | 1.9 s | 1.7 s |
| orm | 1.6 s | 7.8 s |
| fp | 4.0 s | 4.8 s |
| rtree | 286 s | 249 s |

The `trigger` set fails on a local file too. In a second run of `orm` the difference was all in its 25,000 random
reads after one bulk commit (1.0 s against 13.8 s). The volume does not cache a commit that spilled, so these were
network reads; see [client-cache.md](client-cache.md) for the fix.
