# A `mode=ro` open discarded the cached blocks of a closed database

Found by a model that reviewed the core. After a close, an open with `mode=ro` and another open for writing, a scan fetched every block again.

A reader's volume took the record of the closed volume's cache, which it can never use. It now starts with an empty namespace, and leaves that record. The fix has no cost.

`TestCachedBlocksAfterAnOpenWithoutWrite` shows it.

## What remains

Another process's open for writing has the same effect although it writes nothing, because its checkpoint trims the record that the cache belongs to. That case of the test is expected to fail.
Equal shard versions would not prove equal content after a restore of disks. A proof needs the checksum of the last record with a payload in the checkpoint, which changes a stored format. Neither was built.
