# `restore-map` took the map of a node that had missed a restore

Found by a model that tested restores.

## How it showed

The monitors and four nodes were restored from snapshots, and the fifth node was not. The monitors later started empty. `monitor restore-map` installed the fifth node's map, and so brought back the discarded history.

## Cause

The command took the highest map version. Restored monitors use versions again, so the highest can be of the lost history.

## Fix

The command reads the map of every node, and refuses if the newest map does not descend from two or more of them. A node's map shows that in two ways:
the newest map has a registration that it would know and lacks, or it registers the running process and the newest map does not.

One such node is no evidence, because it may have registered with the empty monitors.

## What remains

The command accepts the lost map if all restored nodes but one have restarted both late in the lost history and since the monitors stopped. A row keeps only its last two registrations, so nothing then tells the two maps from an older and a newer one.

## Cost

One more request to each node.

## Tests

`TestMapOfANodeThatMissedARestoreIsNotRestored` fails without either comparison. `TestKnownBugRestartsHideALostMapFromRestoreMap` is expected to fail.
