# A monitor that lost power just after it had caught up kept its old store

Found by a model that tested the core. A replaced monitor that lost power within seconds of joining panicked at every start with `failed to update; member unknown`.
The regression test showed a second form: a monitor that had only been behind started without an error, and read an old map as the current one. Both forms have one cause, and the panic was also seen in 0.2.0.

## Cause

A member that lacks entries which the leader has discarded receives the leader's database as `INDEX.snap.db`. A new member does so once the cluster has about 100 entries.
etcd 3.7.4 records the snapshot in its log, renames the file to `db` without a flush of the directory, and closes the replaced database.
That close commits the applied index, which both databases share, so the replaced file now has the snapshot's index and none of its data.

A power loss undoes the rename. At its start etcd repeats the rename only if the index of `db` is below the snapshot's, so it keeps the replaced file and skips every entry up to that index.
In four failed runs, `INDEX.snap.db` was still there, beside a `db` with that index.

## Fix

Before etcd starts, the monitor renames the file of the log's latest snapshot to `db`, if it exists, and flushes the directory.
That file has the state at the index from which Raft replays its log, so nothing is lost, and the log and the votes stay as they are. It needs no other monitor.
A monitor that already panics starts again after the upgrade.

Giving up the store and joining again was rejected: it needs a quorum of the others, and nothing detects the second form.

## Cost

One more read of Raft's log at each start. An earlier release that ran on in the second form may have deleted the file since; such a monitor must be replaced.

## Tests

`TestPowerLossUndoesTheRenameOfASnapshot`, `TestSnapshotThatRaftHasNotAcceptedIsIgnored`.
With real processes on ext4, each of four runs failed within 24 replacements with a power loss. With the fix, all 105 passed; of the 75 that were inspected, 33 had the file.
