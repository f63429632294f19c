# An early `node abandon` reported success, and the groups kept waiting

A model that checked recorded histories lost four disks, started one node empty, and ran `abandon` with all four names before the other three had reported. The command said that the groups continue, and the status stayed `unavailable`.
A second `abandon` ended the wait. No data is lost, and release 0.2.0 has it too. **This is open.**

`AbandonDisks` subtracts a named node only if a member has reported that it waits for it. The only reporter does not wait for itself, so its empty disk counts as a source.

Subtracting every named node that waits was rejected without a build. A restarted node with an intact disk reports the same, and if it was named by mistake, the group could then continue without its commits.
A fix needs the report to say whether its own disk is a source.

`TestKnownBugEarlyAbandonCountsAnEmptiedDisk` shows it.
