# One bad sector in a table page filled a node's disk

Found by a model that ran a node on a loop device whose sectors fail reads until they are written. Repair patched the blocks of the bad table page, and the status
was `healthy`. Every fold of that shard failed, so the shard log released no segment: it had 1,856 MiB against 160 MiB on the other nodes.

## Cause

A fold wrote only the table entries from its first delta to the end of the shard. The kernel reads a page before it changes a part of it, so the write failed and never replaced the sector.
The unit test's disk let any write heal a sector. The log's compaction passed a shard that cannot fold only if the disk was full.

## Fix

- A fold loads each window from its first slot, and writes the whole table page. An unreadable page therefore has all of its blocks patched.
- An append that skips the log must keep the entries beyond it, so it still writes a part of the page. If that fails with `EIO`, its blocks go to the log.
- A fold that keeps the older run file cannot write a block that has a delta there, patched or not. After a failed read, it is repeated as a merge of both run files.
- After any failed fold, compaction copies the shard's entries to the end of the log.

Other writes that were checked: blocks, saved blocks, the witness file and the logs write whole pages or sectors. Run files and images are new files. A shard file's header is read at each open,
and a failure there marks the replica. The temporary file of `identity.json`, `map` and `watermark` could be left by a crash, and is now emptied before it is written.

Replacing a replica whose writes keep failing was rejected. Such a replica still serves as a source, so three of them could each verify the other two and then all discard their files.
Its deltas stay in the log and in memory, where they count against the write buffer. [A reserve keeps the other shards going](bug-small-patch-blocks-fold.md).

## Cost

A fold that fails a read runs a second time. With the finder's script all five shard logs stayed at 160 MiB, and the sector was replaced.

## Tests

`TestFoldReplacesBadTablePage`, `TestFoldReplacesBadTablePageBelowRunFiles`, `TestAppendPassesBadTablePage` and `TestFailingFoldDoesNotGrowLog`. Their disk now fails a partial write of a bad page.
