# A running majority does not vote

Found by a model that reproduced the documented limits. **This is open.** No data is lost: opens fail until another server returns.

## A power loss beside two stopped members

D and E are down, and C restarts without a [watermark](../watermark.md). Take two histories. In the first, C has only lost power. In the second, C, D and E have acknowledged one more commit,
all three have stopped before any other message, and C boots from a snapshot taken just before that commit. A, B, C and the monitors are in the same state in both.
Voting in the first means losing the commit in the second, with one restored disk. So no rule keeps both the takeover limit and the promise about an old disk. Picket keeps the data.

## Restarts while every monitor is down

A restarted process needs a registration, and only the monitors can make one. Three such restarts stop a group.

Since [replies are tied to the registered process](bug-replaced-process-keeps-voting.md), a process could continue under its predecessor's boot ID, as if that had paused.
With the watermark in the data directory, and so after a reboot, that is unsafe. Two processes can start from one snapshot under the same boot ID, and the second lacks what the first has acknowledged.

A model built it for the watermark in memory: a process whose disk has reached that watermark took its boot ID, and started from the backup of the map.
`TestKnownBugRestartsWithoutMonitorsWait` then opened the database, and 200 seeds passed. But `TestRuleRestoredMonitorsProveNothing` lost a database without an error, and two tests of registrations failed. The attempt was discarded.

That test is a counterexample for any rule that lets three such members vote alone. In one history, A, B and C are killed and restart. In the other, C has meanwhile been registered on another machine,
has acknowledged a commit with D and E, and returns to its first machine on a snapshot of its disk. A, B and C have the same disks and memory in both. Only the monitors, D or E know the difference.

So a restarted member needs a fourth member even with such a rule, and it would help only where processes restart without a reboot. That narrower rule was not built. Without a new generation, nothing separates the replies of the two processes:

- The predecessor may have refused a generation for another member's catch-up, and the backup of the map can be older than that. The successor could then complete a quorum that the catch-up has missed.
- Clients take an unchanged boot ID as proof that a node has lost nothing, such as the chunks of a running transaction.

### One restart beside two voters

A still narrower rule would admit a single restarted member whose disk has reached the watermark in memory, if two members that have never restarted confirm its map. That is unsafe too.
A and B are cut off. C stops in order, starts on another machine, resumes beside D and E, and acknowledges commits with them. Those three and the monitors stop, and C returns to its first machine
on a snapshot from before the stop. Its disk matches that machine's watermark, and A and B have the old map, exactly as after a plain crash of C. A vote would lose the commits with one restored disk.
`TestRuleProvenDiskAndTwoVotersReplaceNoRegistration` runs this history, and requires that the open fails.

## Four members on three hosts

A group has four members on three hosts only if two of the hosts have one node each. Without the third host, two nodes remain. A commit needs three copies outside a cluster of three nodes, so failing is the only correct result.

## Tests

`TestKnownBugPowerLossBesideTwoStoppedMembersWaits` and `TestKnownBugRestartsWithoutMonitorsWait` are expected to fail.
