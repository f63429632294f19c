# A node accepted a store of a lost history

Found by a model that tested [partly restored directories](bug-partly-restored-directory.md), and shown in the simulation.

## How it showed

All servers were restored without `accept-old-disk`. One node's `shards/` was then replaced by a copy from before the restore. The node started, and reads returned lost rows.

## Cause

Only the position file and the commit log had the history position. A store's marker had the recovery ID, which a restore without that command does not change.

## Fix

Each store's directory has an empty file whose name is the position. The node renames it after each tick, once the rest of the disk has that position. It joins only a history that covers every marker, and otherwise exits before it serves anything.

An ID for each process was rejected by reasoning. It would refuse an older `shards/` of the same history, which repair handles, and miss a restore that omits `shards/`.

## Cost

Five renames and five flushes of directories after each tick, in the background. No write waits for them, so a copy of a store that was taken before the first lost tick reached its marker passes. The effect on latency was not measured.

## Test

`TestPartOfADirectoryFromALostHistoryIsRefused` was expected to fail. It now also covers `shards/files/` and `locks/`.
