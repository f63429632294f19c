# A creation after a loss reused LSNs without the full search

Found by a model that tested the operator's commands. The log that survived `node abandon` ended in a killed import, and the lost disks had a database of that name. With one node down, the application created the database again.
Two such databases later lacked 5 of 30 new commits, under `healthy`.

## Cause

[The first open after a loss](bug-use-after-accepted-loss.md) skipped stopped nodes if the name had no database, because a new database starts above all earlier LSNs. But `SkipPurgedLSNs` does that only for a log without records.

## Fix

The open skips stopped nodes only if the log has no records either, and no node that answers has one. The second condition covers a record on a minority, which a later seal could read after the epoch has recorded the search.

A stopped node may have the only record. So an open that has skipped stopped nodes does not record its search in the epoch. If it fails before it has skipped the LSNs, the next open searches again.
Otherwise the log's LSN is in the range of the loss, which proves that it reuses none (`IsLogVerified`).

Readers and the monitors' search make no such exception for a name with a log.

## Cost

Until the monitors have searched its group, a name with an unfinished import or delete needs every node for its next open. The first owner of a new database keeps its log out of groups with a loss.

## Test

`TestCreationAfterALossWaitsIfItReusesLSNs`, which also creates a new name beside the stopped node, and `TestCreationBesideAStoppedNodeRecordsNoSearch`.
