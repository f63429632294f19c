# Restored disks hid commits

Found by a model that reproduced the documented limits. **Part of it is open.**

## How it showed

After two or three holders of a commit were restored from snapshots, an open succeeded without that commit, and the status was `healthy`. A disk is [known to be old](../old-disks.md) only if something remembers a later position.

## Fixed

| Case | Cause | Fix |
|---|---|---|
| No monitor ran between the snapshot and the stop | Witnesses learned positions only from the leading monitor | While its heartbeats fail, a node sends its position to its witnesses itself. It uses the heartbeat message, which a node of release 0.2.0 refuses harmlessly |
| A disk was restored without a reboot, and lacked only unreported writes | The watermark showed that, but only kept the node from resuming | A disk behind its watermark is old |

The cost is up to eight small messages for each failed heartbeat. A whole cluster that is restored in place, without reboots, now waits for `picket node accept-old-disk`.

## No fix exists

**The last writes.** Let A, B and C acknowledge a commit, and stop with its owner before any further message. C stays down, and A and B boot from snapshots taken just before the commit.
Every running machine is then in the same state as if the commit had never been sent, C had died, and A and B had lost power. Picket must continue unattended in that history, so it continues in this one.
Two changes would tell them apart, and each breaks another promise:

- A node without a watermark could wait for every other member. A power loss with one dead node would then need an operator, and three restored disks would still lose the commit.
- A commit could wait until a fourth machine has stored its position. It would then fail with two of five nodes down and no monitor, and one more restored disk would hide it again.

**Every machine.** If the nodes and the monitors all return to one moment, the cluster is in a state that it has really had, and in which it had to answer. The same holds for the running machines while every witness with a current disk is down.

**A snapshot with memory.** Only [the hypervisor](bug-resumed-node-votes.md) can tell the restore from a pause.

## A holder that returns

A holder that has witnessed the lost positions [is refused, or exposes the old disks](bug-returning-node-overrides-restored-cluster.md), with [exceptions](bug-returning-node-overrides-restored-cluster.md#what-remains). Any other [compares its logs](bug-returning-node-with-unreported-writes.md) with what the restarted members have found, and otherwise can only report the loss.

A record with a successor was committed. If a catch-up or an anti-entropy pass finds another record chosen at its LSN, the node logs the database's name, counts `diverged_logs`, and `picket status` warns.
That needs two lost records, since a single one cannot be told from a commit that failed. It also needs the log: a later checkpoint removes the evidence.

## Tests

`TestPromiseWitnessesLearnPositionsWithoutMonitors` and `TestPromiseWatermarksExposeRestoredDisks` each have a mutation. `TestKnownBugRestoredDisksHideLastWrites`, which also checks the
returning holder, and `TestKnownBugRestoreOfAllMachinesHidesCommits` are expected to fail.
