# The fault tests could not see a missing flush

A model that recorded histories found that no test of real processes lost an unflushed write. None had a backup service, zones, limits, the disk cache or the Go driver either, and none ran the programs of an earlier release.
Killing a process keeps its writes in the kernel. A shutdown of ext4 drops the page cache, but keeps the log's writes with `O_DIRECT`.

`test/fault/volatiledisk` puts ext4 on a loop device whose file the test serves through FUSE. It keeps the old content of each sector until the next flush, and a power loss writes that back. The node's memory in `/dev/shm` is deleted too.

With `O_DSYNC` removed from the log's file, `TestPowerLossOfAllServersKeepsEveryCommit` lost an acknowledged row in two of three runs. A flush by ext4 itself can hide the loss, so the test now repeats that round three times.
`TestFeaturesTogetherUnderFaults` uses those disks under a recorded history, and `TestRollingUpgradeFromPreviousRelease` records one with the programs of 0.3.0.

## Failed attempts

- A FUSE file as the root of its mount: the library needs a directory.
- One FUSE file for the life of a disk. Reads arrived after the unmount, probably from a copy of the mount in another process's namespace. A new mount would share that file system's memory, so each power loss now starts a new file.

## Cost

The three tests took 135 s on a loaded machine. The tests depend on `github.com/hanwen/go-fuse`; the product does not link it.
