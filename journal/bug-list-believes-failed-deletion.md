# `db list` and `db info` believed a deletion that had failed

Suspected by a model that read the code, and shown in the simulation.

## How it showed

A deletion reached one member, and its process ended. `db list`, `db info` and the backup's list omitted the database. The next open missed that member, and the database was back.

## Cause

They took the highest record of any member in their majority, which need not be committed.

## Fix

If a record above the checkpoint leaves a name without a database, they read the log as a `mode=ro` connection does, which returns no record that a takeover can discard. So does `snapshot list`.
They do the same for a new database without a checkpoint and without an owner.

## Cost

One read of the log for each such name, which fails if the record's group has no majority.

## What remains

The size and the LSN in a list can still be those of a commit with an unknown outcome, and so can the existence of a new database while its owner has the lease.
`TestKnownBugListShowsFailedCommit` shows both. No fix was attempted: deciding them needs a read of the log of each database with a record above its checkpoint.

## Test

`TestCommandsAgreeWithNextOpenOnDeletionOfMinority`.

## A dead opener failed the whole list

A model that tested the fix killed a `db delete`, and then an opener of that name during its takeover. Nobody can decide the last record until that opener's lease has ended, which is no sooner than a read's timeout, so `db list` and `backup create` failed for all databases. The read now continues for one lease. `TestListWaitsForTheLeaseOfADeadOpener` failed without that. Such a name still delays a list with another prefix for that long.

## A record on full disks failed the whole list

A model that recorded histories filled all disks and stopped one node. The last record of a new database was on two members and could not be copied, so `db list` and `backup create` failed for all databases.
That record decides nothing if its committed predecessor has the database too, so its error is now ignored. `TestListNeedsNoCopyOfARecordThatFollowsACreation` failed without that.
A creation or a deletion that cannot be decided still fails the list.
