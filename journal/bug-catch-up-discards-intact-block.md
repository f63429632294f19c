# A catch-up can discard the last intact copy of a block (open)

**Found by** a model that read the fix for [chosen rows](bug-chosen-rows-hide-damage.md). It shows in the shard store alone, and no run of the programs has shown it.

**Cause.** A replica that is behind stores zeros for a block that its source lists as changed and has lost. A source that was rebuilt since the replica's version lists every block, so the replica's copy may have been right.

**Extent.** Repair accepts a lost block only from its second source, after the first has also listed a lost block and the hints have not helped. So both other replicas must be damaged, which is outside the fault model,
and the second must have been rebuilt or lost its table meanwhile. These runs, each with one stopped replica, kept the block:

- One peer had the bad block, and the other was rebuilt from it, with 3 and 5 nodes, and with the first paused or not.
- Both peers had the bad block, after an update and after a restore of a snapshot.

**Why it stays.** The replica gets the same page whether the block is unchanged, or has a change that keeps its checksum. Keeping the block would return older rows in the second case.
Staying behind would keep bytes that no read can use, and leave every later change of the shard with two copies. A fix needs each block's original stamp in a transfer, and so in the shard log, which has one stamp for each entry.

**Test.** `TestKnownBugCatchUpDiscardsUnchangedBlockThatThePeerHasLost`.
