# Another local user could disable `takeover=1`

Found by the model that introduced [claims](bug-agent-misses-lost-takeover.md), as a cost of that fix. No release has it.
With `share=host`, a user who can read the parent of the agent's directory, `/dev/shm` by default, could lock its bytes. An open with `takeover=1` then asked for no handover, and gave `SQLITE_BUSY` while another server owned the database. No data was lost or exposed.

## Cause

A claim was a read lock on a byte of the directory and of its parent. Such a lock needs only read permission, and `F_OFD_GETLK` does not name its holder.

## Fix

Each worker has one file of mode 0600 in the agent's directory, which it keeps locked, and in which the agents store its claims. They ignore a file of another owner or mode.

The parent had served to outlast a deletion of the directory. The next agent now finds the file by a hard link beside the directory, or among the descriptors in `/proc`.
Either alone was rejected: the parent can be read-only or be emptied too, and `/proc` hides a worker that has changed its user.

## Cost

- Each start of an agent reads all descriptors in `/proc` that it may see.
- The claims of an idle worker are lost if its file and the link are both deleted, and `/proc` hides that worker, as it does one of another PID namespace. They return with its next call.
- A worker with a read-only mount of the directory uses a memory file, which a later agent finds only in `/proc`.
- A link stays until an agent runs after the worker's exit.

## Bugs of the fix

A model that tested the fix found these:

- A new agent compared only the text of a descriptor's path, and so adopted the claims of another server with its own `/dev/shm` on the same kernel. It now also requires that the path leads to the same directory for that process (`TestAgentIgnoresWorkersWithAnotherMountAtItsPath`).
- A full `/dev/shm` failed each new worker's open with `takeover=1`. A worker that finds no free block now uses a memory file (`TestNewWorkerUsesTakeoverBesideAFullDirectory`). An earlier worker can still need space there. Allocating the first page instead ended a host under `ulimit -f 0`.
- With a memory file, a restart of the agent suffices to lose the claims of a hidden worker. This is open (`TestKnownBugRestartLosesTheMemoryFileOfAHiddenWorker`). The agent would have to create the file and pass it to the worker.

It also found [an older bug](bug-close-ends-claim-of-idle-connection.md).

## Test

`TestLockOnTheParentDirectoryLeavesTakeoverIntact` failed before. `TestNextAgentFindsTheClaimsOfRunningWorkers` and `TestFileThatOtherUsersCanOpenHasNoClaims` cover the files. `TestKnownBugDeletionLosesTheClaimsOfAHiddenWorker` is expected to fail.
