# A new member that lost its disk lost acknowledged commits

Found by a model that tested the core. Release 0.2.0 does not have it: [the fix for the loss of a host during a swap](bug-host-loss-during-a-swap.md) introduced it.

## How it showed

A drain swapped a node for a successor, which caught up and voted before the monitors could end the change. Commits went to it and two other members.
The successor returned with an empty disk while those two answered late. An open then succeeded without the commits.

## Cause

The successor still counted as new, so it caught up from the swapped-out node and the other two members. Those three intersect every quorum only as long as the successor has never voted.

## Fix

The swapped-out node counts as a voter's copy only for the process that was registered when its successor joined. No earlier process can have voted, and that process keeps its own disk.
Any later one treats it as restarted, as release 0.2.0 does, and so needs four copies or an answer from every node.

A model that tested this fix found that the fourth copy could be on the successor's own host. Such a copy was counted and then not read, because a restored host lacks the same commits on all its disks. It is no longer counted.

The same holds after `node abandon`, whose count of sources is the number of members that remain. The swapped-out node could have replaced one of them.

## Cost

A successor that restarts during a swap waits while two other members are down, as in release 0.2.0.

## Tests

`TestRuleSuccessorThatHasVotedTrustsNoFormerVoter` fails without the fix, and has a mutation. `TestQuorum` has the copy on the same host.
