# The gap after a large transaction stayed open for minutes

A model that read the journal listed this. A transaction in chunks is not forwarded, and the passes of a database were 16 s apart for each GiB, or 13 minutes at 50 GiB.

A database now pauses only for as long as its last increment has taken, and not at all after a base. So a gap lasts at most about three passes.
With 0.6 GiB on `file://` and a loaded machine, five consecutive transactions of 5 MB had a point after 8.9 to 9.3 s before the change, and after 1.0 to 1.6 s with it.

A pass still reads the whole database on the nodes, so the gap of a large one exceeds seconds. Two ways to avoid that were compared on paper only:

- Forwarding the chunks needs fragments and a new kind of run, and the owner's 32 MiB would only move the limit from 3 MiB. [An attempt without fragments was undone](bug-backup-log-lacks-chunks.md).
- A pass of only the changed blocks needs the list of them from every owner since the last point, and still downloads the digests of the whole parent.

A restore to a time in a gap gives the state before it, and prints that state's time. Failing instead would end `--at` for backups that only `create` writes, in which every time between two points is in a gap.

**Cost.** While a database repeats large transactions, the nodes read it for up to half of the time, instead of at 64 MiB/s, and it gets more points.

**Tests.** `TestGapOfALargeDatabaseWaitsOnlyAsLongAsItsLastIncrement`. `TestKnownBugLogLacksTransactionsInChunks` shows the gap.
