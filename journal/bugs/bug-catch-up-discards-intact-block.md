# A catch-up can discard the last intact copy of a block (open)

**Found by** a model that read the fix for [chosen rows](bug-chosen-rows-hide-damage.md). It shows in the shard store alone, and no run of the programs has shown it.

**Cause.** A replica that is behind stores zeros for a block that its source lists as changed and has lost. A source that was rebuilt since the replica's version lists every block, so the replica's copy may have been right.

**Extent.** Repair accepts a lost block only from its second source, after the first has also listed a lost block and the hints have not helped. So both other replicas must be damaged, which is outside the fault model,
and the second must have been rebuilt or lost its table meanwhile. These runs, each with one stopped replica, kept the block:

- One peer had the bad block, and the other was rebuilt from it, with 3 and 5 nodes, and with the first paused or not.
- Both peers had the bad block, after an update and after a restore of a snapshot.

**Why it stays.** The replica gets the same page whether the block is unchanged, or has a change that keeps its checksum. Keeping the block would return older rows in the second case.
Staying behind would keep bytes that no read can use, and leave every later change of the shard with two copies. A fix needs each block's original stamp in a transfer, and so in the shard log, which has one stamp for each entry.

**Attempt.** Keeping the replica's block if it has the expected checksum was built. It passes the test below, and fails `TestOlderBlockDoesNotStandInForOneThatThePeerHasLost` with a read of older rows, so it was undone.

**No fix exists in this format.** Take one history in which the block is unchanged, and one in which a commit has changed it and kept its checksum. Once both peers have been rebuilt and have lost the block, and the hints lack that commit,
every replica has the same block, checksum and stamp in both. A rule that serves the block in the first history so serves older rows in the second.
Bytes that are kept under a cleared checksum become valid with a later delta, in both histories. A copy in a separate file would be outside the erasure of deleted rows, and no command could read it.

**Cost.** None, because nothing has changed. The bug costs one block for each that both peers have lost, and reads of it fail.

**Test.** `TestKnownBugCatchUpDiscardsUnchangedBlockThatThePeerHasLost`.
