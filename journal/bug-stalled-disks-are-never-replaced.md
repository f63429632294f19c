# Nodes with stalled disks were never replaced

Found by a model that tested the core under faults. It froze the file systems of two nodes of five. For all 330 s of its run, 5 of 12 takeovers and a live owner's commits failed,
and `picket status` said that every database was available.

## Cause

A heartbeat needs no disk, so the monitors promoted no standby. Fences and batches need two of a shard's three replicas.

## Fix

A node measures every call that changes its disk. While one has waited for 2 s, it sends no heartbeat, and the monitors' usual timeouts make it down, demoted and lost.
After 3 s more it also refuses status reports and its peers' lists of shards, so the status shows it as `down` and no repair chooses it as a source. It continues once the call returns.
The first version refused those lists to everyone, which failed `picket db check` beside one stalled disk.

A log write counts for its whole duration. Any other call, such as the flush of a large shard file, counts only since the last log write has ended, because it can be slow on a working disk.

| Option | Verdict |
|---|---|
| Measure only the commit log's flush | A fence or a batch waits for the shard log, or for the creation of a file |
| Write a probe file every second | An idle node would write for ever, and a stall matters only once something waits |
| Report the stall in the heartbeat | It needs a protocol change, and a second path through the failure detector |
| End the process | A process cannot end while a thread waits in the kernel, and the stall may pass |

## What remains

A model that tested the fix delayed each write by 8 to 10 s. Each finished write lets a heartbeat out, which restarts the promote timeout, so the node keeps most of its roles. With two such nodes of five,
4 or 5 of 12 takeovers took 33 to 44 s, against 21 s with hung disks. No fix has been tried; withholding heartbeats until a write is fast again is the likely one. `TestKnownBugReplicaWithVerySlowDiskKeepsItsRole` shows it.

## Cost

A standby is promoted 2 s later than after a crash, counted from the first write that hangs. Each write takes a mutex twice; its effect on speed is not measured.

## Tests

`TestRegressionStandbyReplacesReplicaWithStalledDisk`, `TestRegressionCheckAndReadsWorkBesideStalledDisk` and `TestDirectWritesExcuseOnlyOtherSlowOperations`.
