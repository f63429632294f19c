# A running majority does not vote

Found by a model that reproduced the documented limits. **This is open.** No data is lost: opens fail until another server returns.

## A power loss beside two stopped members

D and E are down, and C restarts without a [watermark](watermark.md). Take two histories. In the first, C has only lost power. In the second, C, D and E have acknowledged one more commit,
all three have stopped before any other message, and C boots from a snapshot taken just before that commit. A, B, C and the monitors are in the same state in both.
Voting in the first means losing the commit in the second, with one restored disk. So no rule keeps both the takeover limit and the promise about an old disk. Picket keeps the data.

## Restarts while every monitor is down

A restarted process needs a registration, and only the monitors can make one. Three such restarts stop a group.

Since [replies are tied to the registered process](bug-replaced-process-keeps-voting.md), a process could continue under its predecessor's boot ID, as if that had paused. This was not built or tried.

- It is unsafe with the watermark in the data directory, and so after a reboot. Two processes can start from one snapshot under the same boot ID, and the second lacks what the first has acknowledged.
- With the watermark in memory it may be safe. The process would need a map at least as new as its predecessor's, which the backup does not guarantee. No new generation would then separate
  the replies of the two processes, so every reply that rests on memory needs a new proof: pins, unflushed grants, and the fences of dropped shards.

## Four members on three hosts

A group has four members on three hosts only if two of the hosts have one node each. Without the third host, two nodes remain. A commit needs three copies outside a cluster of three nodes, so failing is the only correct result.

## Tests

`TestKnownBugPowerLossBesideTwoStoppedMembersWaits` and `TestKnownBugRestartsWithoutMonitorsWait` are expected to fail.
