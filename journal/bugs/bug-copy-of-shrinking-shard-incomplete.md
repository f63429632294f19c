# The copy of a shrinking shard was incomplete

## How it showed

A model that followed up suspected losses slowed a standby's copy of a shard, and shrank the database meanwhile. The standby dropped its hints for that copy.
After both current replicas had lost their disks, the returning third could not restore the shard, and every read failed. Replicas also logged lost blocks without any damage.

## Cause

A transfer ends at the source's current size, but gave the receiver the version and the size of its first page. The blocks between the two sizes were missing, and nothing marked them.
Repair refuses a source with lost blocks, so the standby's copy was of no use, and the hints that it had replaced were gone.

## Fix

If the last page is of a smaller shard than the first, the receiver keeps its old version. The transfer continues with a pass over the changes since the first page's version, and ends at a later one.
That also covers a source that was emptied or deleted during the copy.

Failing the transfer instead would repeat the whole copy, and never end for a database that keeps shrinking.

## Cost

One further pass, over the changed blocks, for each pass during which the shard has shrunk.

## Test

`TestTransferFromShrinkingSourceEndsAtCompleteVersion` in `internal/node/shardstore`.
