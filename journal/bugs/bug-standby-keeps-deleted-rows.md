# A standby kept the rows of a deleted database

A model that tested storage stopped a replica, and changed a database until the standby replaced its hints by a copy of the shard. Two minutes after the deletion, that copy still had every row.

A node that is no holder dropped a copy only once all three replicas had answered, and did not ask the home group while the running replicas listed the shard, even as empty.

It now drops a copy as soon as a peer lists a later version that is empty, or a member has later hints that start at version 0. The second case covers a name that is used again before the next round.
A pinned copy stays until its pins end.

The test is `TestStandbyErasesItsCopyOfADeletedDatabase`.

## Cost

A node that is no holder passes over its peers' lists once more in each round, and sends no further request. The first version could [drop a third copy](bug-standbys-drop-copies-for-each-other.md).
