# The planner waited for nodes that could never finish

Two models found these, one that tested the redundancy of shards and one that tested failure domains.

| How it showed | Cause | Fix |
|---|---|---|
| Five nodes were added beside two full ones, which kept all their replicas. Inserts kept failing | Balancing skipped each group with a stale replica, and a full replica stays stale | A full replica moves although it is stale, and a move does not wait for another full one |
| The drain of a node that had filled during a move never returned | The move waited for that successor, and no other could start | The role returns to the leaving node, or goes to a third one |
| Two stopped nodes, each alone in its zone, kept their shards unavailable | The silence of a whole zone counted for neither timeout | It counts for the promote timeout. A standby still takes a role only if fewer than two holders accept batches |
| A spare without a zone made `node drain --zone` endless | It counted as a third zone | Only nodes that can receive groups count, also for the size of a group and the refusal of a drain |
| From reading: the drain of a zone's last running node was accepted and could not end | A lost node counted as remaining | The drain is refused |

A leaving node keeps its shards until three replicas have them, so none of these steps deletes a copy.

## Rejected

Ending the move without its full successor is simpler. But the leaving node then receives no batches, so the group falls from three current copies to two.

Reversing every move to a full node would loop: the node frees its partial copy, and then is the least loaded again. So such a move stays while the leaving node is the third copy, until a drain or a lower weight needs it ended.

## Cost

A move can end with one current replica, if the other two are full. That shard then takes no checkpoint until the next move has ended. A replaced successor has copied in vain.
Nodes in a zone that is down can lend their roles to standbys, which copies their shards. None of this was measured.

## The planner's model

Two of its invariants held for every node before, and cannot for a full one. `TestThreeFullReplicasAreDrained` needs a move that ends without two full replicas, and `TestFullSuccessorIsReplaced` a successor that hands nothing over.
The model now exempts a full node only while it is up and incomplete, and a successor only if the leaving node stays and all three replicas are up.

## Tests

`plan_full_disk_test.go` has the two cases with full disks, and random histories of full disks, drains, zones and weights after which every drain must end.
`TestRandomFullDisksHaveAWayOut` in the simulation does what the status advises for a full disk, and requires `healthy`. The others are `TestRegressionOnlyNodeOfAZoneIsOverdue`,
`TestNodeWithoutZoneDoesNotDelayTheDrainOfAZone` and `TestLostNodeDoesNotPermitTheDrainOfItsZone`.
