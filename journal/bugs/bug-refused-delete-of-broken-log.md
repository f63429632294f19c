# A refused delete had deleted a database with a broken log

Found by a model that followed leads from a review. `picket db delete` exited with `the database has snapshots`, but the database was gone.

## Cause

A broken log cannot be opened, so the delete's open replaced it with a deletion record. The check for snapshots ran under the lease, and so after that open.

## Fix

The delete first opens the database as any owner would. If that reports a broken log, no owner can exist, so the check needs no lease. Only after the check does a second open commit the deletion.
No other caller sets `DeletesBrokenLog`. The cost is one more open for such a delete.

## Test

`TestRefusedDeleteKeepsADatabaseWithABrokenLog`.
