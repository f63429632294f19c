# An open failed just after the search of an earlier release's loss

Found by a model that fixed another bug, as a test that failed in about a third of its runs. `TestLossOfAnEarlierReleaseStaysVisible` also failed in 3 of 8 runs on release 0.3.0.

## Cause

After an upgrade, no database of a group with an unsearched loss opens until the leading monitor has run its search. Nodes learn of the result with their next heartbeat. A new client that took
its map from a node in that interval refused the open at once, although another client had already read the database.

## Fix

The open waits for a map in which the group is searched, for as long as any other operation waits for the cluster, and then starts again. Readers already did so.

The first guess was one of the day's changes to the recovery. Running the test on the release ruled that out.

## Cost

While the search cannot run, such an open fails after about 10 s instead of at once.

## Test

`TestOpenWaitsForTheSearchOfAnEarlierLoss`. The test that had failed passed 16 of 16 runs.
