# One bad sector kept a node from starting

Found by a model that ran a node on a loop device whose sectors fail reads until they are written. A bad sector in a spare log segment, in one copy of a manifest or in `identity.json`
ended every start with `input/output error`. Nothing reads those sectors while a node runs, so the status was `healthy` until the restart.

## Cause

A start failed on any read error, also where it did not need the bytes.

## Fix

A start continues only where other evidence shows that the unreadable bytes hold nothing that it needs. So it does not matter whether the error lasts.

| Unreadable | Evidence | Action |
|---|---|---|
| Up to 64 pages of a log | The manifest's end and the last entry lie before them, the position of the next entry is readable and has none, and no later entry exists | The pages are zeroed |
| One copy of a manifest | The other copy is valid. A revision takes effect only when both have it | Both are written again |
| `identity.json` | The marker directory names this node and cluster | The file is written again |

A batch is written only when the previous one is durable, so a bad page can hide entries only if all batches between it and the apparent end are corrupt, and no later one exists.
That is the [known limit](../log-recovery.md#limits) of a corrupt last batch, which the watermark and the merge cover.

A manifest is now read only as far as its header claims, because no write would replace a bad sector in a page that a larger manifest has left.
The files `map`, `witness` and `watermark` were already optional.

## What remains

A bad sector in the written part of a log, or in the page where its next entry would begin, still fails the start, as an unreadable image file does. The error names the file.
The node's data is then rebuilt from its peers by starting it on an empty directory.

Treating such a sector as a wrong checksum was rejected. The start would drop the entries and mark the disk as no source, for good. An error that passes, on three nodes of a group,
would then lose commits that all three disks still have, and [no time limit tells it from a lasting one](bug-failed-read-taken-for-bad-content.md).
A safe version would keep the log unchanged until the peers have supplied everything, which needs a second log beside it.

## Cost

None.

## Tests

`TestOpenPassesOnlyBadPagesBeyondTheEnd`, `TestOpenKeepsBadPageAfterCorruptEntry`, `TestFailedReadsOfOpenLoseNothing`, `TestOpenReplacesOneUnreadableManifest` and
`TestUnreadableIdentityIsReplacedOnlyBesideItsMarker`. `TestOpenPassesBadPageAmongEntries` is an expected failure.

## A fix that was undone

A node discarded an unreadable page among its entries, or an image file, once every other member of every group voted and had no stale shard.
A model that tested it lost an acknowledged commit in two of two runs. One of three nodes had missed the commit and still voted, another's copy had a flipped bit, and the third started during a read error that later passed. It zeroed the only intact copy.

A member's vote does not show that it has each record, and no peer's copy was read. A fix has to keep the page's bytes until the node has caught up in every group.
