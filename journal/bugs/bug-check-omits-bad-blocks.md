# `db check` listed nothing for a block that every replica had lost

Found by a model that tested the operator's commands. With one block bad on all three replicas, `status` said `unavailable` and referred to `db check`, which found no damage and exited with 0.

## Cause

The audit does not count a replica with a block that no peer can supply. `db check` compared only versions.

## Fix

A node's shard list now names those replicas (`UnpatchableShards`), and `db check` does not count them either. It lists the shard as lost if no other replica or hint reaches the checkpoint.
The existing `DamagedShards` would not do: it includes replicas that repair is about to patch, or that are only unverified, and an operator deletes what the command lists.

## Cost

One more list in a reply of `picket/3`. The command still reads no block, so it lists only what the nodes have found. Nodes of 0.2.0 do not report it.

## Test

`TestCheckListsABlockThatEveryReplicaHasLost`, with two and with three bad copies.
