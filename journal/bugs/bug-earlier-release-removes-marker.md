# One start of release 0.2.1 made a node refuse its directory

**Found by** a model that tested the operator's tools. A node created its directory during an upgrade, and release 0.2.1 then ran on it once. Later releases exited with `shards/files/ and another part of it are from different disks`.

**Cause.** Release 0.2.1 removes every unknown file and empty directory in `shards/files/`, and so both [markers](bug-partly-restored-directory.md). The store then counted as one of an earlier disk.

**Fix.** `recovery-marked/` holds a directory, so its removal fails with a warning. The store then counts as one that has lost its marker file.

**A bug of the fix.** A model that tested it found that an upgraded node did not start on a full disk, which has no block for the new directory. That error is now ignored (`TestDirectoryOfRelease030OpensOnFullDisk`).

**What remains.** A directory that only release 0.3.0 has used lacks that entry until a later release starts on it.

**Cost.** Five more empty directories.

**Test.** `TestDirectoryOpensAfterStartOfRelease021`.
