# `backup create` reported "unchanged" after an undo

A model that tested backups undid a `DELETE` with `restore --overwrite` while no service ran. `create` said `unchanged`, and a restore returned the deleted state.

The pass compared the content with the newest point, but the backup's newest state is that point and the log after it. A pass now adds a point whenever the position differs.
Comparing with the end of the stored log was rejected, because a service can still have the mistake in memory.

`create` also built on damaged layers and succeeded. It now downloads the newest state first, and writes a base if that is damaged.

**Cost.** A database that was only opened gets a manifest and a summary, and counts as an increment of 0 bytes. Each `create` takes as long as a `verify` of the newest states in addition.

**Tests.** `TestCreateAfterAnUndoAddsAPoint` and `TestCreateAndPruneDoNotRelyOnADamagedLayer`.
