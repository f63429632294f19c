# A debug build of SQLite aborted at a failed commit

A known issue of release 0.3.0. A `SQLITE_DEBUG` build aborted when an outage failed a commit in WAL mode, beside write locks on two other databases in a rollback mode.

## Cause

That commit was stored at the deletion of Picket's super-journal. After a failure there, SQLite's rollback undoes the commit's frames, and asserts that none is of page 1.

## Fix

On a build that reports `SQLITE_DEBUG`, no rollback follows a commit frame that is not stored. Such a build stores this commit at its frame, as every build does beside a local super-journal. Other builds are unchanged.

A first attempt left the failed commit in the WAL index and revoked it, on all builds. It passed the test, but was dropped: the rollback then never reloads page 1, which an open cursor keeps.

## Cost

On a debug build, that transaction has [the limits of one beside a local super-journal](bug-failed-commit-is-stored.md#what-remains). A build with `SQLITE_OMIT_COMPILEOPTION_DIAGS` is not recognized.

## Test

`TestDebugBuildRollsBackRevokedCommit` aborted before.
