# A shard file from a node's earlier disk passed as current

## How it showed

A model that tested the stripe store backed up a node, committed an update, replaced the node's disk, waited for `healthy`, and then restored only `shards/files`.
A new owner read 9,932 rows from before the update and 68 from after it, without an error and under `healthy`.

## Cause

A file was current if its generation, a counter of its writes, was at least the one in the shard log. The counter started at the end of that log, which starts again on an empty disk.
The earlier disk's file had a higher count, the same name, and valid checksums.

## Fix

Each write of a shard file now draws a random generation, and stores the log's previous one beside it as its base. A file is valid only if the log has its generation, or its base,
which is the state after an interrupted write. Frozen files have the same check.

Run files and images needed no change. The log has the checksum of an image, and the size and index checksum of a run file, whose pages are bound to its name and their offsets.

## Options that fail

- A random identity for each file or disk does not separate two histories of one file: restore an older backup of the whole disk, catch up, and then restore the files of a newer backup.
- The version as the generation: two files of one version can differ in the deltas that their logs and run files hold.
- The time as the generation depends on the clock.

## Cost

- The shard file has format version 2, and its log entries version 3. Release 0.2.0 refuses to start on them, where it would otherwise delete the files. A file of version 1 keeps the old check until its next write.
- If the log loses the entries of two or more writes of a file, the whole replica is copied again. Before, only the newer blocks were.

## Test

`TestFileFromAnotherHistoryIsStale` in `internal/node/shardstore`, with an empty disk and with an older backup.
