# A monitor that could not serve the nodes kept the leadership

Found by a model that tested the core under faults and by one that tested the operator's tools. The nodes could not reach the leader, did not know its new
address, or the leader ran release 0.1.0. No failed node was replaced and no restarted node voted, although two other monitors worked.

## Cause

The leadership was Raft's alone, and Raft sees only the links between the monitors. A node read the monitors' addresses once.

## Fix

Each follower asks Raft's leader for its report every second, and takes the leadership after 3 s, plus a second for each earlier monitor in the list, if:

- the leader says that it does not lead the cluster, or
- more nodes search for a leader at this follower, unheard by the leader, than would lose their leader. A leader that does not answer counts as hearing the nodes that are up in the map and do not search.

A node that searches sends a follower a heartbeat every few seconds, and any other node one in 10 s, so the heartbeat needed no new field.
A node now reads `monitors` from its file every 2 s. The takeover alone would not have helped once every monitor has moved.

A leader that yields by itself was rejected: release 0.1.0 cannot learn that, and a leader that hears no node cannot tell a partition from a power loss of the nodes.
The first rule counted the heartbeats that a monitor had received as the previous leader. By reading, two monitors that could not reach each other's port would have alternated, so a search counts only from the start of the term.
It also took a leader that did not answer for one that hears no node. A model that tested the fix cut one follower off from the others' ports, with one node on its side. That node outweighed the four that were served,
the leadership alternated every 10 s, and each term restarted the promote timeout. The map, which Raft still delivers, now stands in for the missing report.

## Cost

The report has four more fields. By the timeouts, a takeover comes 8 to 11 s after the nodes have lost the leader.
A leader of release 0.2.0 does not say which nodes it hears, and so stays for as long as it answers the other monitors. A minority of nodes that reaches only a follower still has no leader.

## Tests

`TestLeaderThatNodesCannotReachIsReplaced`, `TestRunningNodesFindAMonitorAtANewAddress`, `TestFollowerTakesOverOnlyIfMoreNodesReachIt`.
