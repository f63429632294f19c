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

## Test

`TestCommandsAgreeWithNextOpenOnDeletionOfMinority`.

## A dead opener failed the whole list

A model that tested the fix killed a `db delete`, and then an opener of that name during its takeover. Nobody can decide the last record until that opener's lease has ended, which is no sooner than a read's timeout, so `db list` and `backup create` failed for all databases. The read now continues for one lease. `TestListWaitsForTheLeaseOfADeadOpener` failed without that.

## A record on full disks failed the whole list

A model that recorded histories filled all disks and stopped one node. The last record of a new database was on two members and could not be copied, so `db list` and `backup create` failed for all databases.
That record decides nothing if its committed predecessor has the database too, so its error is now ignored. `TestListNeedsNoCopyOfARecordThatFollowsACreation` failed without that.
A creation or a deletion that cannot be decided still fails the list of the backup.

## The size, the LSN and a new database

The first fix decided only whether a database exists. A list still showed the size and LSN of a record on a minority, and a new database whose creator had died within a lease.

`db list`, `db info` and `snapshot list` now decide each record above a checkpoint. A majority confirms the listed record, as it does for a reader, and they read the log only if that fails.
Reading each log was rejected, because a busy database has up to a minute of commits in it. Comparing the members' lists was rejected, because only three of five members get a record, and a list is not durable.

A name that cannot be decided fails no `db list`. It is shown at its last certain commit, with the cause. Names with another prefix are not decided.
The backup's list is unchanged: it reads each database that it copies as a reader does.

**Cost.** Two round trips for each database with a record above its checkpoint. Beside `picket bench --databases 1000 --rate 2` on nine nodes of one overloaded machine, a list took 0.55 to 0.74 s,
against 0.29 to 0.65 s for release 0.3.0, in three runs each. It was not measured with 40,000 busy databases. A dead opener delays a list until its lease ends.

**Tests.** `TestListShowsNoCommitThatTheNextOpenDiscards` was expected to fail. `TestListConfirmsACommitWithoutReadingTheLog` covers the cost.

## What remains

A model that tested that change filled all disks, killed one node and paused another. A list of 1,600 databases took 20 to 28 s, against 1.5 to 3.4 s before the change.
The members that lack a record refuse its copy, and the paused one could still complete the majority. So the confirmation uses each attempt's whole timeout, the read of the log starts
with an expired context, and its error does not name the full disks. The name is then retried for 10 s. `TestKnownBugListOnFullDisksAwaitsUnresponsiveMember` shows it.

**A failed attempt.** Treating `StatusOverloaded`, which a full disk gives during a compaction, as final after 1 s left the list at 20 and 32 s. With only one node out, it reported 37 names as undecided, where the unchanged program reported none.
A shorter wait for the copy was not tried: it would also leave names undecided on a cluster that is only slow.
