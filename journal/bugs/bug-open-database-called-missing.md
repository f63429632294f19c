# After a failed delete, an open database was called missing

Found by a model that tested the commit log under partitions. A deletion reached two of five members, and the next owner's open missed those. `db list`, `db export` and `mode=ro` then
reported the database as missing in 25 to 80% of their attempts.

## Cause

The discarded deletion and the new owner's barrier have the same LSN. A takeover compares their epochs, but `MergeStates` had only the LSNs, so the first answer won.

## Fix

`LockState` has the epoch of its last record, in wire version 3, and `MergeStates` prefers the higher one. A checkpoint outranks every record at its LSN.
That also corrects the size that `db info` shows, and the group to which a description follows the log.

A reader had the same mistake before any open had settled the deletion: it took a record on one member for committed. It now decides that record as it does any last one.
Until the deletion is settled, `db list` names the database as an interrupted delete if a member with the record answers.

The cost is up to 10 bytes in each lock state. A node of release 0.2.0 sends no epoch, so the fix needs upgraded nodes.

## Tests

`TestFailedDeleteHidesNoDatabase` and `TestReaderIgnoresDeletionThatMajorityLacks`.
