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

## Very slow disks

A model that tested the fix delayed each write by 8 to 10 s. Each finished write let a heartbeat out, which restarted the promote timeout, so the node kept most of its roles. With two such nodes of five,
4 or 5 of 12 takeovers took 33 to 44 s, against 21 s with hung disks.

After a stall of 5 s, which makes it count as down, a node now stays silent until a write to a probe file takes less than 2 s. Clients avoid a node that is down, so its own writes could not show a recovery.
It still serves requests, so between two probes it fetches the map and reports its disk's position to its witnesses.
If half of the active nodes are down, it sends heartbeats as before: the monitors would replace nobody, and an overload of all disks must not keep all nodes down.

With the finder's script, and a delay of 9 s or 4 s on two nodes, all 12 takeovers ended within 17 s. With 2 s on all five they took 32 s, against 28 s before, in one run each.
With 6 s on all five, no open succeeds before or after the fix.

Keeping the promote timer across short returns in the monitors was not built. A node that is up and votes regains its role, so that would also need a delay of the restoration.

## Cost

A standby is promoted 2 s later than after a crash, counted from the first write that hangs. A node that was down for a stall returns one probe write later. Each write takes a mutex twice; its effect on speed is not measured.

## Tests

`TestRegressionStandbyReplacesReplicaWithStalledDisk`, `TestRegressionCheckAndReadsWorkBesideStalledDisk`, `TestRegressionStandbyReplacesReplicaWithVerySlowDisk`,
`TestNodesSendHeartbeatsIfAllDisksAreVerySlow` and `TestDirectWritesExcuseOnlyOtherSlowOperations`.
