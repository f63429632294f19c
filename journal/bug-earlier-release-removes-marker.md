# One start of release 0.2.1 made a node refuse its directory

**Found by** a model that tested the operator's tools. A node created its directory during an upgrade, and release 0.2.1 then ran on it once. Later releases exited with `shards/files/ and another part of it are from different disks`.

**Cause.** Release 0.2.1 removes every unknown file and empty directory in `shards/files/`, and so both [markers](bug-partly-restored-directory.md). The store then counted as one of an earlier disk.

**Fix.** `recovery-marked/` holds a directory, so its removal fails with a warning. The store then counts as one that has lost its marker file.

**What remains.** A directory that only release 0.3.0 has used lacks that entry until a later release starts on it.

**Cost.** Five more empty directories.

**Test.** `TestDirectoryOpensAfterStartOfRelease021`.
