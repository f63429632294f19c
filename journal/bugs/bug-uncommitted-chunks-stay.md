# The chunks of a transaction without a commit filled the disks

**Found by** a model that tested heavy use by several tenants. After a large `INSERT` and a `ROLLBACK` or a kill, each node kept 360 MiB for a database of 8 KiB, and another tenant got `SQLITE_FULL`.

**Cause.** Members free a chunk when a checkpoint reaches its LSN. Without a later commit or open, no record had that LSN.

**Fix.** That rule stays, so no chunk of a stored commit can be freed early. Two parties now provide the record and the checkpoint:

- The owner appends an empty record, within a lease after the rollback or at its close. That record is sent again until it has its quorum, so its outcome is never unknown.
- The members list the LSN of their last chunk. The reclaimer of killed imports opens and closes a database that has chunks above its checkpoint and no lease.

**Rejected.** A member cannot drop chunks alone, because a record that it lacks may index them. A fence without a barrier leaves that record adoptable, and a returning owner of 0.3.0 would index the dropped chunks.
A barrier that a returning owner adopts as its own would avoid the cost below. It was not built: readers, snapshots, the agent and the backup all take a foreign barrier for another owner.

**Cost.** One record and one checkpoint after such a rollback, and 8 bytes for each entry of a list of locks. The nodes cannot tell a killed owner from one that is paused, cut off, or idle after a failed commit.
The reclaimer's open ends such an owner's connections, as any open does. So it waits for an hour, unless a disk with the chunks is nearly full. It does not open a database [while a member is down](bug-reclaimer-opens-too-early.md). An open with `lock_timeout=0` can meet the reclaimer's lease.

**What remains.** A model filled three disks with another file, to 10 MiB, beside a killed owner with 60 MB of chunks. The reclaimer freed them if the database had no earlier commit above its checkpoint. With one, the replicas refused that batch in every pass, so no checkpoint reached the chunks.
Admitting such a batch would let any tenant's checkpoints use up the logs' reserve. Freeing chunks without a checkpoint needs a second rule for their lifetime in the replay and the catch-up, where a mistake loses a commit. Neither was built.

**Tests.** `TestKnownBugReclaimerNeedsSpaceForEarlierCommits` shows that. `TestRollbackFreesItsChunks`, `TestReclaimerFreesChunksOfKilledOwner`, and the other tests of their file for chunks that must stay. `TestKnownBugReclaimerEndsSessionOfDisconnectedOwner` shows the cost.
