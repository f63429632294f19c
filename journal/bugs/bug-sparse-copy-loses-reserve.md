# Nodes from a sparse copy exited on full disks

Found by a model that tested the core. The data directories had been copied with `cp --sparse=always`. When the disks filled, all five nodes exited at a flush, and again after each restart, so no delete could free space.

## Cause

A log allocates a segment file only when it creates it. The copy turned the unwritten parts into holes.

## Fix

A log allocates each segment again when it opens it, which changes nothing in a file without holes.
The manifests were already allocated at each start. The other files reserve no space.

A model that tested this started nodes with only 20 MiB free, and they still exited once the disk had filled. Refusing such a start would keep a cluster with full disks from deleting anything.
So a log now remembers the segments that it could not allocate, and allocates before it accepts an append into one. If that fails, the append is refused as on any full disk.
An ordinary append also needs the space of the reserve, and a reserved one only its own.

## Cost

One system call for each segment at a start, and up to one for each append until the holes are filled. With no free page at all, such a node also refuses deletes.

## Tests

`TestSparseCopyKeepsItsReservedSpace` and `TestSparseCopyOnFullDiskRefusesAppends`.
