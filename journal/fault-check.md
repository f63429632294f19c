# The fault check on real processes

## Problem

The simulation runs the protocol without SQLite, sockets, etcd or a real disk. The promises are about what an application sees, so
they also need a check from outside, by someone who did not write the product, that scales to ten million commits.

## Design

**Where to record.** A writer that records itself loses its last events to SIGKILL, or needs a write before every operation. The
recorder instead sends statements to a child process over a pipe, and takes the times. An operation then looks longer than it was, which
never causes a false violation.

**How to check.** A search for a linearization, as in Porcupine, has to branch on every commit of unknown outcome. I did not try it.
Each transaction instead writes a unique ID, and the recorder notes the ID it was built on. The last read then fixes the whole
sequence, and every check is a lookup. A head row alone would miss a stale page elsewhere, so each transaction also adds a known amount
to `sum(id * value)`, and each read validates every payload and runs `integrity_check`.

**Clocks.** P1, the digests and the main test of P2 use none. Recorders take the wall clock once and the monotonic clock afterwards, so
clock changes during a run do not reach the history.

**One bad disk at a time.** Damage that nothing has read would still be there at the next wipe, which makes two bad disks. The damage fault
therefore ends by replacing the disk. Separate tests prove the repair: they delete the other two replicas' stripes afterwards, and read
everything from the repaired one.

## A corruption that the other tests missed

In one of the first six runs on VMs, about 40 s in, a database failed `integrity_check` for good with "Rowid 184 out of order". A node had just
restarted with two holes in its shard log. It had lowered the version of four shards of that database, but all the bad pages were in a fifth,
for which it logged no loss.

Recovery detects lost runs by counting them. A replica that was dropped and created again numbered its runs from 1 again. If a hole took
the tombstone and the new replica's first runs, the old replica's runs had the right numbers and the count matched. Their blocks were stale,
with valid checksums. SQLite then wrote on top of them, so one bad disk damaged all three copies.

The node's groups had been moved away and back seconds before, which fits, but drops are not logged, so that step is inferred. A unit test with
that sequence returns a stale block, and passes since serials start at the end of the log. The existing test flipped single bits, which never
takes three consecutive entries. My first version of the new test passed without the fix too, because its hole was too small.

## An open that failed on a healthy database

One of 64 runs (6.6 million commits) had an open return `SQLITE_CANTOPEN` with "commit log is not a chain: LSN 965 follows LSN 957". The contender
had its epoch when its links were cut. Two later owners committed meanwhile, and later opens found the log intact. It must have read the members' logs
at different times, so that their union had a gap. No data was at risk, but P4 allows only `SQLITE_BUSY` and `SQLITE_IOERR`, and the message claimed data loss.
Such a gap needs an entry of a higher epoch, so the open now retries when it sees one. A unit test covers the rule; nothing reproduces the timing.

## Mistakes in the test

- `integrity_check` reports a failed read as a row, "unable to get the page. error code=266". The first recorder took that for damage, and failed
  five of six runs and the first run on separate machines. It now records `SQLITE_IOERR` if that is the check's first finding. Any other first
  finding is still a violation.
- The recorder assumed that SQLite ends a transaction after every error. After `SQLITE_CORRUPT` it does not. It now rolls back itself.
- The first one-full-disk test gave the node 200 MB for 100 MB of logs and a share of 150 MB, so its repair could never end. The disk is now 400 MB,
  and as full as before.
- Two runs with the race detector had 828 and 0 commits. I had replaced `libpicket.so` under them with a build whose map encoding had changed, which is the
  likely cause: I did not capture the error text. The traffic minimum failed both. With matching builds two runs passed.

## Review of the changes to the tests

By someone who wrote neither the tests nor the changes.

| Change | Verdict |
|---|---|
| A read error in `integrity_check` counts as `SQLITE_IOERR` | **Less strict, now fixed.** The reason is right, but the recorder also dropped the statement's row validation, transaction and digest, which SQLite had returned as results. They are checked again. Only the rest of that `integrity_check` is excused, and the final read needs a complete one. "failed to get page" has no error code, so lasting damage of that kind shows as a missing final read |
| `ROLLBACK` after an error | As strict. No promise says that an error ends the transaction, and the read still follows |
| A tmpfs of 400 MB instead of 200 | As strict. The filler still has to end with `ENOSPC`, and the workload and the test with all disks full are unchanged |
| Simulation: the quorum audit ignores chunks once a run has corrupted a disk | **Loosened after a failure.** The old check was wrong for the corrupt node, but the new one excuses every node for the rest of the run. Runs without corruption and all reads still check chunks. Not narrowed |
| Simulation: the audit takes a record's chunks from its payload | As strict, and it adds early uploads. It searches for checksums as bytes, so a change of that encoding would empty it silently |
| Simulation: fewer fault types per run, fewer permanent drains, a default of at least 200 seeds instead of 400, a tenth of them under the race detector | Same commit as two new faults, for coverage and time. I saw no sign that it hid a failure: seed 228 failed afterwards, and the product was fixed |

## Does it find bugs

The checker's unit test has 30 invalid histories. I also ran the one-minute test on nodes with one mechanism removed:

| Removed | Runs that failed | With |
|---|---|---|
| The minimum version of a read | 3 of 3 | P3 in two; the third never became healthy |
| The epoch and deadline checks of the commit log | 3 of 3 | 51 and 137 violations, P1 among them; the third never became healthy |
| The merge of a restarted node's logs | **0 of 3** | |

A missing merge shows only when the next majority has no other copy of a record. With one fault at a time, the other copies are there, and
checkpoints soon make the record unnecessary. The simulation has a scenario for it, and so has `TestTakeoverFindsCommitOnMergedNode` on real
processes. It commits on one replica and both standbys, wipes or rolls back the replica, and takes over without the standbys. The commit is on the standbys because an
open needs two replicas of each shard. The test also builds a node without the merge, and expects that one to lose the commit.

One round with `-nodes 3`, on a tmpfs, had 28,981 commits, 56 takeovers, 27 sessions with two-copy commits and no violation.

## Cost

One 8-core VM runs the whole cluster, 16 writers and the recorder typically at 400 to 1,100 commits/s. More databases lowered the total: 8 gave 69,000 to 89,000
commits in a run, and 24 gave 22,000 to 56,000, because the reads after each open took a second. The long run therefore uses many
VMs with 8 databases each. With the race detector on two cores of a machine at load 110, the test failed its traffic minimum with 626 commits.
On an idle 2-core VM it had 2,512, so the minimum stayed at 1,000.
