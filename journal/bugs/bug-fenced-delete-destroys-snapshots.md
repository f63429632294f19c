# A fenced `db delete --with-snapshots` destroyed later snapshots

Found by a model that tested the lease fixes. The command was paused for more than one lease before it listed the snapshots. An application took the database over, and a snapshot was created.
The command then deleted that snapshot, and only afterwards failed as fenced. Release 0.2.0 has the bug too.

## Cause

Each snapshot is deleted under its own lease, and nothing checked the database's lease again.

## Fix

While it holds a snapshot's lease, the command checks that of the database. A check after the listing alone would miss a label that is deleted and created again.
The two paths without a lease check that the database is still missing, or that its broken log has not been replaced.

The test for the broken log found a second case. A delete that paused after an empty list checked nothing more, and its next open deleted a database that had been created since, whose snapshot remained.
That open now compares the checkpoint in its grant with the end of the broken log, and fails if another delete has replaced the log. A check before the open would leave the same gap.

A restore and an import write only under the lease of the name that they change, and a clone does not change its source.

## Cost

None with a lease. Otherwise one probe for each snapshot.

## Tests

`TestFencedDeleteKeepsLaterSnapshot`, and `TestPausedDeleteOfBrokenLogKeepsLaterSnapshot` with a mutation for each of its two checks.
