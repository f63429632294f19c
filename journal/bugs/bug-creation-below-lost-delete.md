# A database that was created after a lost delete lost all its commits

Found by a model that tested the search after a loss. The log that survived `node abandon` ended in a killed import, and the lost commits had created, used and deleted that name.
The application created it again. Its commits succeeded, and every later read failed. Before the creation the status reported damage, and `db check` listed nothing.

## Cause

The searches ignored an empty replica of a name without a database, because a new database skips the earlier LSNs. [A log with records does not skip](bug-creation-after-loss-reuses-lsns.md).
The replicas had a higher version than the new checkpoint, and acknowledged its batch without applying it.

## Fix

An empty replica beyond a log with records is a trace of lost commits for the open, `db check` and the monitors' search. The audit already counted it. The open fails until `db delete` has replaced the log.
An open still completes an interrupted skip, which reuses no LSN.

Skipping after any record was rejected. The records of an unfinished import or delete say which shards still have to be emptied.

## Test

`TestEmptyShardAheadOfAnUnfinishedCreationIsDamage`.
