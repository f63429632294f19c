# Nodes from a sparse copy exited on full disks

Found by a model that tested the core. The data directories had been copied with `cp --sparse=always`. When the disks filled, all five nodes exited at a flush, and again after each restart, so no delete could free space.

## Cause

A log allocates a segment file only when it creates it. The copy turned the unwritten parts into holes.

## Fix

A log allocates each segment again when it opens it, which changes nothing in a file without holes. If the disk is full already, the log opens without that space, as before.
The manifests were already allocated at each start. The other files reserve no space.

## Cost

One system call for each segment at a start.

## What remains

A model that tested the fix started nodes with only 20 MiB free, and they still exited once the disk had filled. Refusing such a start would keep a cluster with full disks from deleting anything.
A log accepts an append before it writes, and a failed flush ends the node. Without the reserved space it could only refuse every append, deletes included, until an allocation succeeds. That was not built.

## Tests

`TestSparseCopyKeepsItsReservedSpace`. `TestKnownBugSparseCopyOnFullDiskFailsItsFlush` shows what remains.
