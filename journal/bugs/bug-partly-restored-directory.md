# A part of a directory from before a recovery

Found by a model that tested the recovery on the real programs. Release 0.2.1 has it too.

## How it shows

Five nodes are restored, `accept-old-disk` runs, and a new owner reuses the lost LSNs. One node then gets its `shards/` from before the restore.
Those shards have a high version, so they pass for current ones, and exports mix lost and current rows under `healthy`. The recovery's ID was only in the position file.

## Options

| Option | Verdict |
|---|---|
| Store each log's position with the recovery ID | Not built. The shard log replays while the node already serves, a damaged log has no position, and `shards/files/` has none at all |
| An entry with the ID in each log | Not built, for the same reasons. Each compaction would also have to copy it |
| A marker file in each directory | Chosen. The check precedes every store's open, and the stores do not know of it |

## Details

- The ID is in the file's name, so a full disk can change it, and a snapshot that is copied over a directory leaves both markers.
- Six names cannot change atomically. The markers first get both IDs, then the position file changes, and then the markers drop the previous ID. A start requires one ID that all share.
- The first draft omitted the last step. Everything but `locks/` could then be restored: its markers still had the previous ID, and its log had a position after the recovery.
- The first draft also gave an empty disk the ID 0. The shards of the disk that `node abandon` had given up had the same. An empty disk now draws its ID.
- A store of release 0.2.1 has no marker, and counts as ID 0. The seeds also delete single files, which must cause no refusal. An empty directory beside the marker tells the two apart.

## Limits

A restore of selected files, without their directory's marker, is left to the checks of that store. So is a store of release 0.2.1 that is copied over a later one without deleting it.
A part of the same disk with no recovery in between still starts, and counts as [an old disk](../old-disks.md).
A store of a history that a restore has lost [is refused](bug-store-of-lost-history.md).
A new ID at each start would catch only the directories that are separated by a restart, and would refuse those of the same history too.
