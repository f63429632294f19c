# A quick second restart or a delayed heartbeat stopped every group

Found by a model that tested leases and commit logs, and by one that reproduced the documented limits.

## How it showed

With two nodes of five down, a third stopped voting although its disk was intact:

- It was stopped again just after a start.
- A heartbeat of its dead previous process arrived late, and it was restarted afterwards.
- A late heartbeat reported the old disk on which a dead process had run.

## Cause

The monitors registered any boot ID other than the current one. A [watermark](../watermark.md) must be that of the previous registration, and a process wrote one only when it learned of its own, and only once.

## Fix

- A heartbeat without the current registration in its map [changes nothing](bug-replaced-process-keeps-voting.md). A dead process cannot send another.
- Before a process can be registered, it adds its boot ID to the watermark as a *successor*. It removes it before it votes. If the next process finds a successor registered directly after the watermark's
  process, it moves the watermark to that registration. Each process sees the current registration before its own, so a crash loop of any length keeps the proof.

The script of the first case still failed after that, in three runs of three. The one whose log was kept showed another cause: the new process could not lock the file in `/dev/shm`, although its killed
predecessor had been reaped. A mapping keeps the `flock` of its descriptor, and can outlive the process. The lock now has a descriptor of its own, as that of the data directory has.
The script then passed 120 double restarts with `SIGKILL` and 60 with `SIGTERM`.

Recognizing a successor by a boot ID that is derived from the watermark would need no new field. It was not built: such a process may have voted and then lost its own watermark in a power loss.

## Cost

The watermark has format version 2. The file of version 1 is still read. The memory of version 1 is not, so a process of release 0.2.0 that is killed instead of stopped for the upgrade leaves no proof.

## Tests

`TestPromiseCrashLoopKeepsWatermark` and `TestPromiseDelayedHeartbeatChangesNothing` in the simulation, each with a mutation, and `TestMappingOfAnEndedProcessHoldsNoLock`.
