# The erasure of one database's snapshot failed the restores of others

A model that tested the operator's tools ran two services on one URL, with different prefixes and retentions. After one had erased a snapshot, a restore under the other prefix replaced its database, and then reported a time before the retention.

[The record of erasures](bug-backup-restore-omits-snapshots.md) had one time for all snapshots. The series of a database now has its own, which a prune deletes with the last earlier point. `--all` still uses the common one.

**Cost.** The erasure of a snapshot takes two more listings and one more object.

**Test.** `TestRestoreToATimeOfErasedDatabasesFails`.
