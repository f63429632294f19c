# The documented restore of disks deleted commits that were in the snapshots

Found by a model that tested the operator's tools. It took snapshots of ten nodes, drained five, restored all ten and kept the monitors. After `accept-old-disk`, 2 to 7 of 100 databases
opened without acknowledged commits, and the command had listed none of them.

## Cause

A node that was no member of a group in its first map deleted that group's logs at once. The finished member change was its evidence that the successors had them, but those had been
restored to a time before they joined. The merge of a recovery also read only the nodes that the map named.

## Fix

A node deletes a group's logs only on evidence about the present members: it has voted in the group in this process, or a majority of them answers as voters. The recovery's survey
finds every node with logs of an affected group, and the merge reads them all. That also makes the predicted damage agree with the merge, because the prediction had always counted those logs.
Shards needed no change: a former holder keeps them until three replicas have them, and offers them meanwhile.

The first attempt still lost the commits, although it now reported the damage. The merge omitted each record that three *sources* held, and took the three former members for copies.
A merge now omits nothing beside a source that is no member.

A model that tested the fix then found that it revived deleted databases: a node that had been down and drained before the deletion still had their logs, and with three disks lost, too few members
were left to prove the purge. A name that only former members have, and that any member's floors deny, is now left out of the merge and listed as damaged. One denial cannot prove a purge, so it is not dropped silently.

Refusing the start of such a node was the other option. It would have stopped every node that returns after its replacement.

## Cost

A returning former member sends one request to each member of each group that it has left, and keeps those logs while that group has no majority. `MergeLogs` and `DiskSurvey` gain a field in
`picket/5`. A recovery is refused while a running node has release 0.3.0.

## Tests

`TestRestoredFormerMembersKeepTheirCommits` and `TestFormerMemberRevivesNoPurgedDatabase`.
