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

## A bad sector among the entries

Treating such a sector as a wrong checksum at once was rejected. An error that passes, on three nodes of a group, would lose commits that all three disks still have,
and [no time limit tells it from a lasting one](bug-failed-read-taken-for-bad-content.md). So the log stays unchanged until the peers have shown that it is not needed, and only then counts as corrupt.

| Option | Result |
|---|---|
| Skip the page in memory, keep its segment, and replay it at a later start | Rejected on paper. The entries of a partial catch-up would override the hidden ones, while the old catch-up generations became valid again. The log could also release nothing while one group waited |
| Move the log aside, and vote from an empty one | Rejected on paper. After the first vote in one group, the old log can return only as an old disk, and that needs an operator |
| Catch up every group into a scratch store, without a vote | Chosen for the commit log and the chunk log. It reads the peers' payloads, and a restart at any time finds the old log unchanged. It copies the logs twice |
| Ask for an audit | Chosen for the shard log and the hint log. The node cannot list what it has lost, but the audit compares the other replicas with every checkpoint |

`TestBadCommitLogIsKeptWhilePeersLackItsCommits` and `TestBadShardLogIsKeptWhilePeersLackItsCheckpoint` have the passing error on three nodes. Three of 19 seeds add bad sectors to all four logs.

## What remains

An unreadable image file still fails the start, and so do more than 64 bad pages, two unreadable manifests, and a sector that refuses the write. The error names the file.
One group that cannot catch up keeps a node with a bad commit log from voting in all others. The audit reads no blocks, so a peer's unknown damage can still be the only other copy of a checkpoint.

## Cost

None.

## Tests

`TestOpenPassesOnlyBadPagesBeyondTheEnd`, `TestOpenKeepsBadPageAfterCorruptEntry`, `TestFailedReadsOfOpenLoseNothing`, `TestOpenReplacesOneUnreadableManifest` and
`TestUnreadableIdentityIsReplacedOnlyBesideItsMarker`. `TestOpenDiscardsBadPageOnlyOnRequest` has the pages among the entries.

## A fix that was undone

A node discarded an unreadable page among its entries, or an image file, once every other member of every group voted and had no stale shard.
A model that tested it lost an acknowledged commit in two of two runs. One of three nodes had missed the commit and still voted, another's copy had a flipped bit, and the third started during a read error that later passed. It zeroed the only intact copy.

A member's vote does not show that it has each record, and no peer's copy was read. A fix has to keep the page's bytes until the node has caught up in every group.
