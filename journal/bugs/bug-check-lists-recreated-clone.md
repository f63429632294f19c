# `db check` listed a name that was being cloned again

Found by a model that tested the operator's tools. A clone was deleted and created again while the check waited for a stopped node. The check said that it had lost shards, and the manual's next step is to delete such a database.

## Cause

The check reads the checkpoints and then the shards, and assumed that a shard's version never falls. A fork sets it to 0, and a purge drops the shard.

## Fix

Before it reports a shard, the check reads the name's lock again. Both events follow a later checkpoint, so the shard counts as lost only if the current checkpoint needs the same version.
The monitor's audit was left as it is: it reads a missing copy again, and its next run replaces the result.

## Cost

One probe for each damaged database.

## Tests

`TestCheckListsNoNameThatIsBeingClonedAgain`.
