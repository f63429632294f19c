# Retiring a node discarded the last copy of acknowledged commits

Found by a model that tested the [retirement of drained nodes](bug-drain-disables-loss-search.md). After `node abandon`, a stopped standby had the only copy of a checkpoint. Its drain began, and its disk then returned.
The database stayed unreadable, `db check` listed nothing, and the drain could not be canceled.

## Cause

The monitors retired a node as soon as it had left its groups, although the status still called it `draining` because it might have a last copy.

## Fix

The monitors retire only a node that the status calls `drained`, with an audit that began after the node had stopped and the groups had last changed.

## Cost

A drain does not replace a dead node in the search while a database is damaged, or while a restarted node verifies its blocks. Starting the node on an empty directory does.

## Test

`TestNoNodeIsRetiredWhileADatabaseIsDamaged`.
