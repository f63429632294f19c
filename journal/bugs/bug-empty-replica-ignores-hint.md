# An empty replica accepted a lost block beside an intact hint

A model that tested leads from reading created databases while one replica was down, and damaged one block on both others. The replica returned while the standby with its hint was paused.
The row then stayed unreadable, although the hint had it, and the status said that every database was available.

An empty replica was exempt from the wait for all members' hints, and no replica used hints once it had their version. The status rightly counted a hint from version 0 as a copy.

- An empty replica now waits for the hints of each peer that is not lost. Waiting for every peer would be wrong: beside a dead node, the shard's other blocks would stay on one disk. A group of three has no hints, and does not wait.
- If no peer can patch a block, and hints lead from version 0 to the replica's version, the replica builds the block from them. This also repairs what release 0.3.0 has left.

The cost is that such a shard stays on two replicas until the silent peer answers or is lost.

The tests are `TestEmptyReplicaWaitsForSilentHolderOfHint` and `TestHintsPatchABlockThatEveryReplicaHasLost`.
