# `db check` listed a conflicting commit that had failed

Found by a model that tested `db resolve`, and shown in the simulation.

## Cause

`db resolve` and `db export --commit` compare a commit with the shards, and refuse one that those contradict. `db check` listed every record of the dispute.

## Fix

It makes the same comparison, and omits a commit that the shards prove to have failed. If the comparison itself fails, the commit stays in the list.

`picket status` said of such a database that no node has a copy of its data, as a model that tested the commands noticed. It now names both kinds of damage.

## Cost

`db check` reads the log and the last batches of each database with conflicting commits.

## Tests

`TestCheckOmitsFailedCommit` was expected to fail. The tests of the batches now also compare the list with the commits that can be selected.
