# A node of a zone that was down could be replaced

A model that compared the manual with that of release 0.3.0 found a new exception to "while all nodes of a zone are down, none of them is replaced". The planner's model showed that it went further than needed.

## Cause

Since [an earlier fix](bug-planner-has-no-way-out.md), such a node becomes overdue, so that two stopped nodes in two zones do not keep a shard unavailable. The planner then treated it like any other.
It moved that node's role even where the role of the second failed node could have moved, and could give it to a new member.

## Fix

A node in a zone outage comes last among those that can lose a role. Only a standby takes its replica role, so it stays a member, keeps its shards, and regains the role when it returns.

One swap remains, while a cluster gains zones: in a group whose three running members share a zone, a commit needs a member in another, and a standby that is down must make room.

## Cost

None was measured. The planner scans the nodes for each replica that is down.

## Test

`TestSecondFailureReplacesNoNodeOfAZoneThatIsDown`.
