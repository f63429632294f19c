# An owner or a reader continued a history that a restore of all servers had lost

Found by a model that tested the monitors. All servers booted from disk snapshots while a client process survived. The status was `healthy`, and then:

- The earlier owner overwrote the confirmed commits of a new owner, whose reused epoch was lower.
- Its next record followed a gap, so that the database no longer opened.
- A `mode=ro` connection returned the lost rows, and missed the new ones.

## Cause

Only [the map](bug-process-keeps-map-after-restore.md) showed a restore. The restarts can lift the restored map above the client's, and the comparison runs in the background.
Meanwhile the nodes adopted the owner's higher epoch, as they must for a member that has missed a grant. A reader took an empty tail as proof that its position was current.

## Fix

Such a restore replaces every node's process. So each lease has a set of *verified* processes. Only those get a deadline, which every record, chunk, checkpoint, batch and hint needs.
Only they may adopt its claim in a renewal, and only their grants extend the lease.

A renewal by a verified majority verifies the processes that the client knew before it. If there is no such majority, the owner probes a majority of the home group, and of its last record's group if necessary.
The lease fails unless they show its epoch, its last stored checkpoint and its last commit. A reacquisition makes the same check before it requests an epoch.

A restore can also lose only chunks or batches, which the first version of this fix missed. A commit therefore sends a chunk again if all its holders have restarted.
The first checkpoint after the probes requires a replica with each of its new shard versions.

A reader that finds no new commit requires a member whose log ends with its last record, or with that record's successor. Otherwise it reads the log from the checkpoint.

Two designs were rejected by reasoning. A node cannot check the owner's last commit alone, because two of five members normally lack it. A check at reacquisitions only misses an owner whose epoch no node refuses.

## Cost

- A write to a restarted node is refused until the owner's next renewal, which that write requests, unless a renewal has verified the process already.
- Without a verified majority, as after a power loss, each lease needs one or two rounds of probes and another renewal. Until the group of its last record has a majority, the owner then cannot read either.
- A large transaction that spans a restart of all holders of its chunks sends them again.
- A renewal has 9 more bytes in `picket/3`. A node of release 0.2.0 still adopts the claim of a renewal, which can delay a new owner. It gets no write.
- A reader whose last record is a move between two groups other than the home group probes both in each transaction.

The latency was not measured.

## Two holes in the first fix

A model that tested the fix found both.

- A new owner that took the survivor's epoch wrote an identical barrier, so the survivor passed its verification, and both renewed their leases. The verification now compares the lock's token too (`TestSurvivingOwnerNeedsItsToken`).
- A reader kept a checkpoint that the restore had lost, because its last record still existed, and no pin succeeded again. A reader that cannot pin even one replica now compares its checkpoint with the home group's (`TestSurvivingReaderForgetsLostCheckpoint`).

## Two more, found by reading

A model then showed both in the simulation.

- The snapshot had the owner's last record, and the restore fell between the last check of a large commit's chunks, or of an import's shards, and that commit's record. The commit succeeded without its content.
  Such a record now gets no deadline once the lease has verified new processes, until the owner has found its chunks on a majority, or each shard on a replica. Otherwise the lease fails (`TestRecordNeedsItsStagedContent`).
  A commit that meets a restart of a majority so needs one more round trip, or one for each shard. Failing it at every such restart was rejected, because a power loss loses nothing.
  A takeover and a settlement rewrite such a record without the check: they have read it under a grant that the snapshot must have.
- With an old map, the check of a checkpoint's batches asked members that had been drained, and failed the lease although nothing was lost. A reply with a later map version now proves no loss (`TestStaleMapProvesNoLossOfBatches`).

## Reads before the verification

An owner reads without a request while its lease runs. The restored nodes may have a released lock, or none, so they do not wait for that lease, and the owner could read lost commits beside a new owner.

It now stops reading as soon as a majority of the home group has answered a renewal with unverified processes. They answer before they vote, and an owner whose renewal has failed repeats it every 250 ms.
After any restart of a majority, reads therefore wait until the members vote again. They used to continue until the end of the lease.
At first they failed after 3 s, as for any lapsed lease, and a model that tested the fix hit that in 4 of 4 restarts whose monitors were 2.5 s late. They now wait for 10 s from the end of the term, as a request does (`TestReadWaitsForRestartedNodesAsLongAsARequest`). Those restarts then delay a read by 3.3 to 3.8 s.

Watching the connections was rejected. A machine that loses power closes none, and the renewals already repeat 3 to 4.4 s after an outage begins.

## Reads beside a new owner

An owner whose renewals did not reach the restored nodes still read the lost commits beside a new owner, for at most one lease.

This page claimed that no fix exists. The servers are in the same state after a power loss and after a restore to before an open, and the owner cannot tell the latter from a partition.
That proves only that both cases must wait. The wrong guess was that an open must not wait after a power loss, which nothing promises.

A member that catches up from too few voters now refuses every new owner, of any name, until one lease after the start of its process. The survivor's lease rests on a majority of earlier processes,
each of which ended before its successor started, and a new owner needs one of those nodes.

| Variant | Outcome |
|---|---|
| Count from the end of the catch-up, as for unreleased locks | Longer than necessary. From the start, the registration and the catch-up overlap the wait |
| Only the members without enough voters wait | Wrong: a rolling restart within the lease forgets the wait. The lists of a catch-up now carry it |
| Exempt every proven disk | Wrong, by reasoning: a second restart of all processes proves the restored disks. The exemption also needs one voter to inherit from |
| Exempt none | A restart beside two stopped members delayed opens for no reason |
| Refuse only the request for an epoch | Members without the wait granted an epoch at each poll: 55 in one open. Probes now report the wait |
| Poll without reading the log | In the simulation, goodput was 85% at 15 s after a restart of all nodes. With the prefetch that a dead owner's log gets, it is 97 to 100% in 12 seeds, against 97 to 103% without the wait |

A node's first process is exempt, so a new cluster does not wait. Owners that survive a power loss renew as before.

[Readers and earlier owners](bug-survivor-reads-beside-restored-state.md) wait too.

## Tests

`TestSurvivingOwnerNeedsItsLastCommit`, `TestSurvivingOwnerNeedsItsGrant` and `TestSurvivingReaderFollowsTheRestoredLog` fail without the fix, and each has a mutation.
`TestSurvivingOwnerNeedsTheBatchesOfItsCheckpoint` and `TestSurvivingOwnerSendsLostChunksAgain` cover batches and chunks.
`TestSurvivingOwnerContinuesIfNothingIsLost` covers a power loss. `TestSurvivingOwnerStopsReadingBeforeRestoredNodesVote` covers reads. `TestOpenAfterRestoreWaitsForSurvivingOwner` and `TestOpenWaitsForNoLeaseInNewClusterOrAfterRollingRestart` cover the wait, with three mutations.
