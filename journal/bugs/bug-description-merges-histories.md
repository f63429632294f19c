# After a restore of the servers, a database was reported as missing

Found by a simulation seed, and then shown on real processes by a model. A node that had missed the restore answered the first attempt of a reader's open with a tombstone. The client then
changed to the restored history, whose majority had the database, and the open gave `database does not exist`.

## Cause

`DescribeDatabase` merged the replies of all its attempts, and the tombstone had the higher LSN.

## Fix

A query about the catalog uses replies of one history only. Each attempt starts with nothing, and counts only if the client is still in the history in which it began. The lists of all groups, for
`db list` and `db check`, start again if the history has changed between two groups. A model that tested the operator's tools showed that second route: `db list` gave 53 of 100 databases.

## Cost

None outside a restore.

## Test

`TestDescriptionCombinesNoHistories` and `TestListCombinesNoHistories`.
