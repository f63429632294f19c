# A drain alternated between two nearly full nodes

A model that reviewed [the planner's fixes](bug-planner-has-no-way-out.md) suspected this, and the planner's model confirmed it: it had not converged after 2,000 versions.

## Cause

A full successor passed its role to the node with the lowest load. That one filled too, while the first freed the shards that three replicas now had, and so received the role again. A node with enough space but a higher load was never chosen.

## Fix

If a drain or a lost node waits for the move, the role goes to a node that can hold an average group, in the best failure domain, and then to the one with the most free space.

## Cost

That node can exceed its share until rebalancing follows. If no permitted node can hold the group, the role still alternates until the operator adds one, as the status advises.

## Test

`TestDrainEndsBesideNearlyFullNodes`.
