# Review of the purge, the erasure and the watermark

## Problem

[The purge](deleted-names.md), [the erasure](erasure.md) and [the watermark](watermark.md) can destroy or hide acknowledged data. A model that had not written them read them against the fault model.
Each fault below was found by reading. Its test failed before the fix, except where noted.

## Faults

| Fault | Test | Fix |
|---|---|---|
| Monitors that were restored with a stopped node confirmed its old watermark. An open then said that a database with five commits did not exist. A stale page in `/dev/shm` did the same | `TestRuleRestoredMonitorsProveNothing` | See below |
| Restored monitors use a version again. A forgotten process's watermark or catch-up could then pass as current | `TestVersionsOfRestoredMonitorsProveNothing`, which needs the new fields | A watermark has the boot ID too, and a new chain of proofs starts above every stored generation |
| After `node abandon` or `node accept-old-disk`, the floors denied a lost lock object, and all six shard replicas were dropped | `TestRuleLostLockObjectDeletesNoShard` | See below |
| A new database with the name of a lost one started at the same LSNs. The old shards acknowledged its batches without applying them, and it then read the lost database's pages | `TestRuleNewDatabaseOutranksLostOne` | Each loss raises the group's epoch floor by 2^38, which is 21 years of 400 commits/s. That covers 512 losses |
| A corrupt chunk was listed only in memory, and its entry was erased. After a restart the log was intact, and the node denied a chunk that it had acknowledged. A resumption does not copy it back | `TestCorruptChunkStaysListedAfterRestart` | The entry stays live, and compaction replaces it with a marker, as for a record |
| A verdict on an obsolete shard was the maximum of its epoch and version. Where epochs exceed LSNs, it dropped a live database's hints, which are a third copy | `TestVerdictCoversNoLaterVersion` | Two numbers |
| A restart between the replacement of a shard and its erasure kept the old deltas | `TestReplacedContentIsErasedAfterFaultAtEveryOperation` | The log entries of the last part and of the fold record both steps |
| Released pages stayed in the undo file while any other pin used it | `TestReleasedBlocksLeaveUndoFileWhileAnotherPinUsesIt` | They become holes after 20 s |
| A starting node deleted the watermark of a crashed one whose directory it could not see, as in another container. That cost only availability | `TestWatermarkMemoryOutlivesItsMapping` | It keeps those of its own cluster |

## Restored monitors

Let A and B be stopped while a process of C resumes from D and E, and commits. After a restore of C and the monitors, every disk but those of D and E is as it was before that process.
So nothing on a disk can tell this history from one in which C may resume.

| Option | Outcome |
|---|---|
| Compare the map's version with those of the sources | Removed. A and B have no later map, and a version can be used twice |
| Sources store which process has read them | Not built. Two pairs of four sources need not intersect |
| Keep only the watermark in memory | Not built. It gives up the orderly reboot, and the page is stale once the node has run elsewhere |
| Name a predecessor only if the monitor's present process has received a heartbeat from it | Chosen. A restore ends that process, so its map has every later registration |

A leader often shares its machine with the node that reboots. Each node therefore sends one heartbeat to every follower each 10 s. By calculation, a follower of 1,000 nodes gets 100 a second.
The cost is availability: if all monitors restart while C is stopped, C waits for a fourth member, as in 0.1.0.

## Lost lock objects

A denial proves a purge only while no majority has lost data, and only an operator's command continues after such a loss. The map now marks the group, and its denials then drop no shard, hint or moved log.
A later deletion still needs a proof, or an old disk would spread the deleted shards again. So such a group keeps its tombstones, as every group of 0.1.0 did.
My first floor came only from the map of the member that catches up. The test failed when an accepted disk answered an earlier request, so sources now report it too.
I rejected "most replicas lack the shard" as the proof, because the disks that lost the lock object can be those replicas.

## No fault

- **A dropped shard keeps its fence for at most one lease.** An old owner's batch has only LSNs below the checkpoint or the floor that made the shard obsolete. Every later read needs a higher version, and the next batch has base 0.
  `TestRuleBatchOfPurgedDatabaseIsNeverRead` sends such batches with valid deadlines before and after a new creation.
- **Members flush before they answer a purge.** `TestRulePurgeNeedsDurableTombstones` shows why: without that, a crashed member resumes from two that have purged, with the deleted database.
  My first version passed without the flush, because a killed process keeps the write that it has begun.
- **Zeroing a sector that a live entry shares** rewrites that entry's bytes unchanged, so any mix of old and new content is valid. A repeated fold already assumes as much of a torn write.

## Remaining limits

- Corruption that turns exactly the highest size byte of an entry into `0xe5` passes as an erasure. That takes five flipped bits in one byte, and none in the rest of the size, link and tag.
- A restore that no monitor or witness detects marks no group. If it restores the lock objects but not the shards, later purges can still drop the shards of a database that it has lost.
- After a loss, the shards of a name that was purged before it stay on a node that still has them, and return to the other replicas, until the name is used again.
- A catch-up still drops a lock object that half of the members deny, also from an abandoned disk that returns.

## Tests that had become less strict

| Test | Change |
|---|---|
| The quorum audit skipped a commit once one member had a later tombstone | It skips only a member without a checkpoint whose purged floor covers the commit |
| Every fifth seed had a 2 s lease, and anti-entropy at least every second | Those seeds have their earlier settings. Purge seeds are additional, from 1,000,000,000 on |
| Any operation could lose a pin | Only readers, clones and restores can |
| The log store's tests waited two minutes for free space | They wait one again. Only the check of idle counters waits for the erasure |
| The health check's waiting node had an empty disk | It has its disk again, and a restarted monitor |
| The test of silent sources used a power loss instead of a crash | That is as strict. A second test has the crash |
