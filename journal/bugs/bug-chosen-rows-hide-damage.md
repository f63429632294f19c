# Chosen rows hid a lost write

The model that fixed [the uses of equal checksums](bug-equal-checksums.md) left two cases, and showed the first in a unit test.

| How it showed | Cause | Fix |
|---|---|---|
| A disk lost the write of a block whose change kept the checksum. Reads returned the older content | The block was written over that content | A fold that finds such a block freezes the file, as a snapshot does, and starts again. The block goes to a run file or to a new file, where a lost write leaves zeros |
| Every peer had lost a changed block, and a replica that had missed the change kept its own | The peer sent the expected checksum, and the older block matched it | The replica stores zeros and no checksum. Clearing only the checksum would let a later delta validate the block again |

## Cost

- A fold reads the table of a window in which every block has changed, and reads a block again if its checksum stays. A shard with a collision has frozen files, and needs free space like one with a snapshot.
- If two replicas lose the same block, the third loses it too when it catches up and they list it as changed. A rebuilt peer lists every block, so the third copy may have been right.

Neither was measured.

## What remains

A lost write still goes unnoticed if it has a chosen change and an ordinary one, and a later commit overwrites the ordinary one before any read or scrub. The block then has the later commit's checksum.
The fold also writes in place on a full disk. `TestKnownBugLaterDeltaHidesLostWriteOfChosenRows` and `TestKnownBugFullDiskHidesLostWriteOfChosenRows` show the two cases. Both need a disk that has acknowledged a flush falsely, which is outside the fault model.

These designs were examined, and not built:

| Design | Why it fails |
|---|---|
| A keyed hash in the table | A block with deltas is checked only after they are applied. Its stored bytes match no hash after an interrupted fold, so one power loss could lose the block on every replica |
| A mask over the stored bytes | A torn write leaves sectors with two masks. A mask over one word is lost under the next delta that covers it |
| A secret seed for every checksum | Each client and node, and every stored checksum, would have to change together |

## Tests

`TestLostWriteWithEqualChecksumIsDetected` and `TestOlderBlockDoesNotStandInForOneThatThePeerHasLost`.
