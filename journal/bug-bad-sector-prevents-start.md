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
That is the [known limit](log-recovery.md#limits) of a corrupt last batch, which the watermark and the merge cover.

A manifest is now read only as far as its header claims, because no write would replace a bad sector in a page that a larger manifest has left.
The files `map`, `witness` and `watermark` were already optional.

## A sector among the entries

Treating such a sector as a wrong checksum at once was rejected. An error that passes, on three nodes of a group, would lose commits that all three disks still have,
and [no time limit tells it from a lasting one](bug-failed-read-taken-for-bad-content.md). A second log beside the unchanged one would have needed a merge of the two.

The node asks the cluster instead. After such a failure it stops voting, and checks that every other member of every group votes and has no stale shard.
Only then does it start again, mark the log as damaged and zero the page, or empty the replica with the unreadable image file. The rest is the repair of a corrupt disk.
Two nodes with read errors each wait for the other, and change nothing.

## What remains

The start still fails while another node is down or behind, or without a leading monitor, and so does one with more than 64 bad pages in a log.

## Cost

A start that fails for this reason takes 15 s longer. One transient read error can make a node catch up as after corruption.

## Tests

`TestOpenPassesOnlyBadPagesBeyondTheEnd`, `TestOpenKeepsBadPageAfterCorruptEntry`, `TestFailedReadsOfOpenLoseNothing`, `TestOpenReplacesOneUnreadableManifest`,
`TestUnreadableIdentityIsReplacedOnlyBesideItsMarker`, `TestOpenDiscardsBadPageAmongEntries`, `TestNodeStartsWithBadSector` and `TestNodesWithTransientReadErrorsDiscardNothing`.
