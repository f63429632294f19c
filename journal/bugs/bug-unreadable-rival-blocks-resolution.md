# An unreadable commit blocked the resolution of its rival

Found by a model that read the check of [conflicting commits](bug-cloned-owner-and-lost-disk.md) against the shards, and shown in the simulation. **Part of it is open.**

## How it showed

A checkpoint had begun, and no member had a chunk of the failed commit. `db export --commit` and `db resolve` failed for the successful commit too, so the database stayed unavailable.

## Cause

The check read the other commit, in order to find its blocks in the shards, and returned the error of that read.

## Fix

If that read fails, the other commit may have written any block. The selected commit is accepted if its own log explains every block that the batches have changed.

The first attempt compared all listed blocks, and still refused: a replica that was copied after the lost disk lists unchanged blocks too. A block that a complete batch of its shard omits now counts as unchanged.

## Cost

No further request.

## What remains

The commands still refuse if every replica with a complete batch of a shard has lost its stamps since. An ordinary copy [now keeps them](../positions.md#stamps), but not one from a snapshot's files.

## Tests

`TestRegressionUnreadableRivalBlocksNoResolution`.
