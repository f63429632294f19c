# Full disks had no way out

**Found by** models that tested the commit log and the stripes, and one that reproduced the journal's known limits.

A delete is the way to free space, and it needs an open, which needs a voting majority. Four things broke that.

| Symptom | Cause |
|---|---|
| A crashed owner's database did not open, and a failed commit was not settled | The last record is written again under the new epoch, with its payload, and only entries without one could use the log's reserve |
| Restarted nodes never voted | A catch-up had to store each record with fewer than three other copies, and every chunk |
| After about 3,000 opens, none worked | A shard whose fold needs space kept the oldest segment of the shard log, and so all later dead fences |
| Disks of 300 MiB stayed degraded without load | The three logs held 250 to 270 MiB, and checkpoints were refused because the free space was below the reserve for logs |

## Fix

**The last record.**

- A full member that has the record stores only its new epoch, in a small entry. That entry is dead at once, like a tombstone: it outlives the record's entry, and compaction puts the epoch into the copy.
- If a majority lacks the record and too few members have space, recovery reads only that majority, and so discards the record. Those members could have been the first to answer, so no quorum is weaker.
- In the remaining cases, such as two copies beside a stopped member, the copy may use 1¼ segments of the reserve, and leaves ½ for fences and checkpoints.

The reserve alone would not do. Disks fill unevenly, so each busy database can end with up to 3 MiB on two members, and the reserve has 5 MiB for all of them.

**The catch-up.** A node whose watermark proves its disk complete skips what does not fit, and resumes as a paused process would. Any other restarted member omits
the chunks that three others hold, and stores the rest in the reserves. A node with an empty disk still needs space for everything.

**The shard log.** When a fold finds no space, compaction copies the shard's parts in the oldest segment to the end of the log. A copy has the part's number, and a replay sorts by that.
Logging the shard's merged deltas instead would need no new format. But those of many shards span many segments, and would take the whole reserve before the first segment is free.

**Small disks.** Below the reserve, a log compacts as on a full disk, and returns its spare segments even under load. Live commits count as part of the reserve when a replica admits a batch, because only that batch frees them.

A wrong guess: a refused batch first woke the log's maintenance to check the space. That prepared a further segment, which took the space that a delete had just freed.

Replicas now reach their limits at different batches. `TestPromiseDeleteFreesFullDisks` then failed in 5 of 30 runs: two full replicas beside a third that was current or behind
gave `SQLITE_IOERR` instead of `SQLITE_FULL`, because the error counted the nodes of another step. A batch now reports a full disk whenever two replicas are full.

**A reader.** A full replica ended a pin at the first change of a pinned block, so a `mode=ro` transaction beside a writer failed. It now keeps up to 64 MiB of such blocks in memory.
On five full tmpfs disks, 6 of 6 transactions failed across a checkpoint before, and none does now.
Beyond that the largest pins end, and so do the pins of freed chunks after one lease. Refusing the writer instead was rejected: one stuck reader could then fill every disk and keep it full.

## Other places

- A reader's confirmation copies the last record too, and now uses the reserve.
- Under a quota that `statfs` does not show, stripes can take all space. The logs then work from their prepared segments, as with any other full disk.
- A replica refuses changes to a shard with a snapshot, because that needs a copy of the old blocks. That is a failed commit.
- A start needs space only on a new disk, or one that has lost files.

## What remains

A member that has lost power cannot prove that it did not acknowledge a record or a chunk with only one or two other copies. It must store that, or else not vote. If those exceed the reserves,
5 MiB of records and 10 MiB of chunks, it waits for space, and a group with three such members is unavailable.
A marker without the payload would let it vote. But the marker counts as a copy in a catch-up's omission and a reader's confirmation, and keeps a recovery from discarding the record. I did not build that.
Voting for all other databases was examined too, and not built. The first vote ends the evidence that a disk is old, so a later catch-up would count this one as complete although it lacks the record.

A last record also needs the reserve if no majority has it and none lacks it, as beside a stopped member or in a group of four. A model that tested the fix filled two disks first under 32 writers of 1 MB rows,
and 17 to 25 of the 32 opens then failed. The record may be committed, with its third copy on the stopped member or on a disk that has lost it, so it cannot be discarded.
A delete needs no payload, so one version let full members store only the record's header, and it deleted all 47 such databases. A model that tested it then killed the delete beside a record with one copy, and emptied that disk.
No majority had the payload or lacked the record, so nodes could not catch up, and two of eight groups stayed unavailable. That is worse than the bug, so it was undone. Requiring two copies first would leave the same trap for the loss of one host.
Appending the deletion without the rewrite fails too: if it reaches only a minority, a later owner can miss it, and its log breaks when that record reappears. Deleting another database frees the space.
`TestKnownBugRecordOnHalfOfFullMembersBlocksOpen` shows it.

## Cost

Two new entry formats, which only a full disk writes. An open beside full disks can wait 250 ms for the last members. On a nearly full disk the logs copy more, and pins take up to 64 MiB of memory.

## Tests

`test/simulation/full_disk_test.go`, `TestFullDiskRaisesEpochOfStoredRecord`, `TestRecoveredRecordsLeaveSpaceForCheckpoints`, `TestFencesOnFullDiskPassShardsThatCannotFold`,
`TestPinSurvivesFullDisk`, `TestMemoryLimitEndsPinOnFullDisk` and `TestLogReturnsDeadSpaceWhenSpaceIsLow`.
The tests of `test/fault` that mount a tmpfs now fail in CI if they may not.
