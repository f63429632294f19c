# Chosen rows made a block unreadable after a crash

A model that reviewed [the fix for equal checksums](bug-equal-checksums.md) suspected a wrong answer in `buildBlock`. A unit test with the real encoder showed a refusal instead.

## How it showed

One commit shifted some bytes of a block and changed two chosen fields, and the next shifted the bytes back. The block then had its first checksum. On a replica with an unfinished batch, as a crash
of the owner leaves it, the first content passed for both versions, and the read failed.

## Cause

During a batch, a replica's block can have any of several versions, and a delta with copies must be applied exactly once. A version was a candidate if the block had its checksum and the values of its last delta.
The true version is always a candidate, and all must give the same bytes, so no answer was wrong.

## Fix

A candidate must have every byte that any earlier delta has determined, followed through the copies.

## Cost

A read from a replica with an unfinished batch applies the block's deltas twice more, if they have copies. It was not measured.

## What remains

If only copies have moved the chosen fields, no byte tells the versions apart. The read fails on each replica with that unfinished batch, and so does a checkpoint that must read the block.
`TestKnownBugChosenRowsMakeABlockUnreadable` shows the read with a constructed delta. A block's stamp would not decide it, since it is only an upper bound after a repair.

## Test

`TestBlockOfAnUnfinishedBatchIsIdentifiedByEarlierValues`.
