# An early `node abandon` reported success, and the groups kept waiting

A model that checked recorded histories lost four disks, started one node empty, and ran `abandon` with all four names before the other three had reported. The command said that the groups continue, and the status stayed `unavailable`.
A second `abandon` ended the wait. No data is lost, and release 0.2.0 has it too.

## Cause

`AbandonDisks` subtracts a named node only if a member has reported that it waits for it. The only reporter did not wait for itself, so its empty disk counted as a source.

## Fix

A waiting member now lists itself too, if its own disk is empty or old. The status omits that entry. No message changes, and a node of release 0.2.0 still needs the second command.

Subtracting every named node that waits was rejected. A restarted node with an intact disk reports the same, and if it was named by mistake, the group could then continue without its commits.

## Tests

`TestEarlyAbandonCountsOnlyIntactDisks` has both cases.
