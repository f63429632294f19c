# The backup's log: how owners find the service, and how a restore stays exact

## Problem

[Block passes](backup.md) alone give 40,000 busy databases a point every 17 minutes, for 600 to 4,000 uploads/s. The targets are a loss of 10 s, a state for every second, and 200 uploads/s.
Options without figures were compared on paper only.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where to copy a record | After the volume's commit. That misses barriers and moves, so each would break the checksum chain | In the log writer, after each quorum |
| How to find the service | Polling a known lock name costs requests without a service. The reply to an activity report comes after 2 s, so a short process would forward nothing. A field in the map needs an admin certificate | Services announce themselves to the nodes, and one byte in each reply says so. A client knows before its first record |
| How to trust it | A new role needs new certificates | Its client certificate, whose identity the node lists. It gets only what it could read anyway |
| Whose clock | With a slow clock on an app server, a restore to just before a mistake would include it | Ages, converted to the service's clock, so that a time is late but never early |
| When to acknowledge | After the upload. Each close would wait a second | On receipt. The owner [retains the records](bugs/bug-backup-gap-after-kill.md) until the upload, if it has the memory |
| Which database a record belongs to | A stored identity changes the checkpoint's format | The checksum chain. Deletions and bulk loads are not forwarded, so no chain spans two databases of one name |
| Where a regrouping reads | A local journal needs a second path for the bundles of a dead service | Always from the bucket |
| A lost object or a gap | A flag that a run's predecessor was stored misses the loss of the last object | A marker for each object, which doubles the uploads |
| Replay | A read and a write for each change. A mapped file turns a full disk into SIGBUS | Sort 96 MiB of changes by block, and write each block once |

## Wrong guesses

- `list` first joined two runs if their LSNs overlapped. The first run of the history test showed one interval across an accepted loss, because the new history reused those LSNs. It now reads that run, and compares the checksum.
  The service had the same flaw, but keeps no checksum inside a chain. It therefore distrusts a chain that starts below a point's LSN and after its time.
- Finding gaps in the periodic listing seemed enough. The history test then reached only 4 to 7 of 24 states, and 40,000 databases would wait 40 s. A record that does not follow now starts the pass.
- The checksum chain seemed to exclude lost commits. But after a rollback to exactly a point's state, the lost records still follow it. A run therefore names its timeline.
- The service seemed to learn revocations like any process, but nodes send those of clients only to servers. The answer to an announcement now has them.
- A pass that finds unchanged content added no point, and so would close no gap.

## Measurements

All processes shared four cores of a 32-core VM with a load average of 17 to 52, and the files were in tmpfs. `bench/backup_load.sh` ran the loads, and [the manual](../docs/backup.md#speed) has their flags. The times decide nothing.

| Target | Result |
|---|---|
| Lose at most 10 s | A bundle is sealed each second. With 4,000 databases the samples of the lag, an upper bound, were 1.5 to 5.8 s after the first points |
| A state for every second | Every commit. 1.7 million commits of 4,000 databases needed no pass after the first |
| 200 uploads/s | 4,000 databases: 2/s for bundles, and 8,000 objects for each regrouping, at 101/s. That is 29/s on average |
| Restore 1 GB and 1.44 million commits within three imports | 1.3 GiB with 1.30 million commits: 7.6, 7.8 and 7.5 s, or 1.7, 1.9 and 1.8 imports |
| `--all` | 4,000 databases with 1.7 million commits in 8.5 s. Its repetition skipped them all in 3.7 s |

Extrapolated, 40,000 databases are regrouped every 1,000 s, at 80 uploads/s. Bytes then decide, because an object holds about 57,000 records of 470 bytes.
At 50 commits/s each, the bundles add 70/s, which gives 150. At 400, bundles and segments take about 560/s each, and **miss the target**. That needs objects of 200 MB, and so multipart uploads.

Three pairs of 7 s, without and with a service on the same cores:

| Load | Storage CPU per commit, µs | Client CPU, µs | p99, ms |
|---|---|---|---|
| `large --databases 16 --rows 150000 --memory-budget-mib 16 --write-buffer-mib 1 --rate 200` | 212, 227; 161, 161; 216, 220 | 292, 305; 234, 232; 309, 301 | 1.97, 2.21; 1.26, 1.30; 1.99, 2.21 |
| `slice --databases 266 --processes 2 --rate 25` | 128, 108; 127, 135; 127, 109 | 209, 178; 208, 224; 207, 184 | 1.48, 1.25; 1.49, 1.87; 1.48, 2.36 |

CPU was at most 1.08 times as high. The p99 was 0.84 to 1.60 times as high, and above 1.1 in four of six pairs, so that limit needs an idle machine with cores for the service.

## What remains

A transaction in chunks is always [a gap](bugs/bug-backup-gap-after-large-transaction.md), which only a pass closes.
A service trusts no log that it has not received itself, so after its start each changed database gets a point, at 40 a second.
