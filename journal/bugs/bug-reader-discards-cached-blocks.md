# A `mode=ro` open discarded the cached blocks of a closed database

Found by a model that reviewed the core. After a close, an open with `mode=ro` and another open for writing, a scan fetched every block again.

A reader's volume took the record of the closed volume's cache, which it can never use. It now starts with an empty namespace, and leaves that record. The fix has no cost.

`TestCachedBlocksAfterAnOpenWithoutWrite` shows it.

## Another process's open for writing

That had the same effect although it wrote nothing, because its checkpoint trims the record that the cache belongs to. Equal shard versions would not prove equal content after a restore of disks, and a further checksum in the checkpoint would change a stored format.

The only unknown field of a barrier is its epoch. So the next open rebuilds the trimmed barriers, and keeps the blocks if their checksum chain ends at the checkpoint. A record that changes the size now discards them too.

The cost is at most 16,384 checksums of 40 bytes for an open. The blocks are still discarded after more than 1,024 such opens, or if many failed contenders have left gaps among the epochs.

The case `other-process` of that test failed before. `TestClosedVolumeIsUnchangedOnlyAfterBarriers` checks that each kind of change discards the blocks.
