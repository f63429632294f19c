# A large commit succeeded with most rows on one disk

Found by a model that tested the operator's tools. Two nodes lost their disks while a transaction of 80 MB was open. `COMMIT` then succeeded, and 14,983 of 20,000 rows were on one node.

## Cause

The record indexed each early chunk on the strength of acknowledgements of any age. The chunks of a long upload at the commit had the same fault.

## Fix

The writer keeps the holders of each chunk. If the oldest acknowledgement is more than a second old, it probes the members just before the record.
A holder that votes has its chunks, since a catch-up copies them. Chunks with too few such holders are sent again, in a second pass that skips the others by their checksums.

I took a bulk load for unaffected, because repair copies its shards. A model that tested the fix showed an import that committed on two copies, since repair starts only after the promote timeout.
An import or a clone now asks the members for its shards' versions before its commit, and writes a shard again that lacks a copy.

The first version required as many holders as members had answered. In a group of three, a member with a full disk answers but stores nothing, so every pass would have failed. It is now a majority.
Keeping each chunk's block list, to avoid the second encoding, would take 200 MB for the largest transaction.

## Cost

One round trip for a chunked commit that took more than a second. With a silent holder, up to a second more, and the upload of its chunks. A commit fails if that happens in five passes in a row.

## Tests

`TestRegressionCommitRestoresCopiesOfEarlyChunks`, `TestImportRestoresCopiesBeforeItsCommit`.
