# Nodes exited on a full XFS disk after a reflink copy

Found by a model that read the fix of [sparse copies](bug-sparse-copy-loses-reserve.md). After `cp -a` of the data directories, three of five nodes exited when the disk filled, and `db delete` failed.

## Cause

The copy shares the written blocks, so an overwrite needs new space. A plain `fallocate` does not end that, and a failed flush stopped the log.

## Options

| Option | Copy of a stopped node | Copy of a running node, or a start on a full disk |
|---|---|---|
| `FALLOC_FL_UNSHARE_RANGE` at the start | Restores the reserve | Exits |
| A flush waits for space | Stays up, but cannot store a delete | The same, and a start cannot write its manifest |
| A file that is allocated and never written, which XFS does not share | Stores a limited number of deletes | The same |

## Fix

All three. After an overwrite has found no space, the log frees its headroom in steps of 256 KiB, because other writers take what a step leaves.
It refuses ordinary appends and compaction until it has restored the file. The witness, the watermark and the shard files reserve nothing, and already outlast a failed write.

## Cost

12 MiB for each of four logs, only on XFS and Btrfs. The first start after a copy rewrites the logs.

## What remains

A flush that is larger than the headroom waits for space, and deletes wait behind it. A start without headroom fails on a full disk. Btrfs and ZFS were not tried.

## Tests

`TestSharedBlocksOnFullDiskAllowDeletesAndRestarts` and `TestFlushWithoutHeadroomWaitsForSpace` use a simulated disk. No test mounts XFS.
