# One bad sector kept deleted rows in a node's log

Found by a model that read the handling of failed reads, and shown in a unit test. It was not tried on the programs.

## Cause

An erasure reads each piece of the log before it writes it back. A failed read failed the erasure, which was repeated forever and blocked all later ones of that log,
until ordinary compaction released the segment. In a quiet log that never happens.

## Fix

A piece that is zeroed entirely needs no read, and the write replaces the sector. An erasure in place that still cannot read after 80 s compacts the log instead.
Zeroing a payload whose mark could not be written was rejected: replay would take that for damage.

## Cost

After lasting read errors, one compaction of the whole log. That compaction still waits for a live entry that is unreadable, until repair or a checkpoint replaces it.

## Tests

`TestBadSectorInFreedEntryBlocksNoErasure`.
