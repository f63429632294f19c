# The loss of one host while groups changed their size lost commits

Found by a model that tested the core. Release 0.2.0 has it too.

## How it showed

A host with two nodes lost its disks while a drain shrank groups from five members to four. Those groups waited for ever. `node abandon` then lost commits that the draining node still had, and `db check` listed nothing.

Two outages had the same origin. A member that died during such a drain was never replaced. And the loss of a host while groups grew from four members to five stopped them until an `abandon`.

## Cause

After a removal each member needs three sources, because a record can be on the removed node and any two others. But it asked only the three other members, so one missing disk stopped every catch-up.
An added member needed three sources too, although two intersect every quorum of four.

## Fix

The removed node stays in `Group.Replaced` until the change ends, and every member asks it. Any three of the former five intersect the old quorums, and they include two of the present four, which intersect the new ones.
After `node abandon`, a member reads it in addition to the remaining members. A removal from four members needs no such source.

An added member accepts two voters if every member has answered and it [cannot have voted](bug-successor-loses-its-disk.md). Until it votes, every quorum is one of the group of four.

`Replaced` alone could not mark the source. If a successor is removed again, it holds the node that was swapped out before, which lacks what the successor has acknowledged. `Group.HasRemovedSource` tells the two apart.

The first version ignored the removed node after an `abandon`, because it could then replace a member that remains. That still lost its commits when three disks were gone, so it now counts as a further source.

A model that tested the fix lost commits in two more ways. An `abandon` of two members also gave up a removed node that was only stopped. The group now waits for that node unless the command names it.
And an `abandon` ignored the node that was swapped out before a removed successor, although it had the last copies. It is now a further source too, once the command has lowered the count.

## What remained

Three outages, which lost no commit: a host that stayed down during a change between four and five members, a member that died while a group shrank to three,
and the loss of a host while a group removed an unfinished successor. [One rule](../member-changes.md) has ended them, and replaced the special cases above.

## Cost

One byte in each group's row. A drain that shrinks the groups ends only when the other four members have caught up, so it waits for one that is down.
Monitors of release 0.2.0 do not set the field, and its nodes do not ask the removed node.

## Tests

`test/simulation/resize_test.go`. Its `TestPromise` tests fail without the fix, and each `TestRule` test has a mutation.
