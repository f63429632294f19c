# An owner read lost commits beside clients of the restored state

Found by a model that reviewed [the wait of new owners](bug-process-continues-lost-history.md#reads-beside-a-new-owner), and shown in the simulation.

## How it showed

All servers were restored from snapshots within one lease. An owner that could not reach them read its lost commits until its lease ended. Meanwhile `mode=ro` connections showed the restored state,
and an earlier owner whose lock was in the snapshots committed.

## Cause

Only a request for a new lease waited for the leases that the nodes may have forgotten. The wrong guess was that a reader or a renewal must not wait after a power loss, which looks the same. Nothing promises that.

## Fix

No client uses the content of restarted nodes while a forgotten owner can still read. Probes already report that time.

- A reader waits for the longest time that a majority of the home group reports in the probes that start its transaction. It also waits before it reports that a name does not exist.
- An owner does not verify the restarted processes before that time, so it neither reads nor writes. It is exempt if its own term has lasted until their start, because no other owner can then have followed it.

## Cost

After a restart of most nodes, a read-only transaction, an export, a clone and a backup wait until one lease after the nodes' start. So does an owner after an outage that is longer than its lease.

## Tests

`TestReaderAfterRestoreWaitsForSurvivingOwner` and `TestPredecessorAfterRestoreWaitsForSurvivingOwner` were expected to fail. `TestOwnerWithValidTermWaitsForNoUnknownLease` covers the exemption, and `TestKnownBugReaderAndLapsedOwnerWaitAfterPowerLoss` shows the cost.
