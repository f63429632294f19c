# A failed read was taken for bad content

## How it showed

A model that reviewed the code, and one that followed its leads, injected errors into the system calls of real nodes.

- One second of `EIO` on the shard files made every replica unlink its intact file.
- One failed read of a table page during a fold zeroed 237 checksums, without a log line.
- `EMFILE` at the open of a frozen file passed as a lost block, and a checkpoint then wrote the lost marker to every replica.
- The opposite mistake: a file whose open failed with `EUCLEAN` was never repaired, and kept all of its node's replicas from counting.

## Cause

The shard store read through one function that returned zeros for a short file and for an error alike, and left both to the checksums.
A checksum over zeros proves damage only if the read has succeeded.

## Fix

An open or a read now has four results:

| Result | Effect |
|---|---|
| Wrong content, or a missing file | As before: the block is lost, or the replica is emptied |
| A shortage of descriptors or memory | The operation fails. Nothing is marked |
| Any other error on a block, table page or run page | The operation fails, with a status other than `StatusCorrupt`. Repair patches those blocks from a peer |
| Any other error on an open, header or run index | The replica counts as damaged, and refuses deltas, which the owner then stores as hints |

A fold fails while it needs an unreadable byte, and a page of changes ends before an unreadable block. A patch supplies whole blocks, so the next fold needs no read.
A replica whose file stays unreadable for 10 s is emptied only after two peers have each sent all of its blocks at its version. A damaged inode can
also refuse its removal, so a replica whose file cannot be created takes another name.

Other places that were checked and changed: the merge of run files, padding blocks, the copy of a frozen window, the size check, the blocks that are saved for a pin, the shared scrub,
and the image at a start, where a failed read also emptied the replica. A drop of a shard already needed the answers of three replicas or of a home majority.

The logs had the same mistake: a failed read of an entry counted as a wrong checksum. A compaction then replaced a commit record or a chunk by a lost marker, a read dropped a hint,
and a start dropped a shard's unfolded deltas. An unreadable record or chunk now counts as no copy, so repair replaces it, but later reads try it again and a compaction waits for it.

The first version of the fix accepted one peer after 10 minutes, so that two damaged inodes would heal. A model that tested it failed the reads of two nodes for 630 s. Both unlinked their intact files on the
strength of the same peer, could not write a new copy while the errors lasted, and the loss of that peer's disk lost the database. No time limit tells a lasting error from a passing one, so that rule is gone.

## Options that were not built

- Copying into a second replica beside the unreadable one would save the transfers that only verify. It needs two headers for one shard.
- Freezing the unreadable file would let patches replace it window by window. That does not work for a run file, whose unreadable index names the affected blocks.

## A drain of two unreadable replicas

A model that tested the drain failed every read of a shard file on two replicas. The first drain made a second good copy, but its move ended only when every replica had its shards, which the second node never did.
That node's own role could not move during another move.

A move now also ends without one replica, if that is up, draining and not the successor (`canReleaseLeaving`). The successor and the third replica then have every shard and fence, and are a majority.
The former replica still deletes a shard only when three replicas have it intact, so the first drain returns together with the second. With the finder's script on five and seven nodes, the second drain took 2.5 s.

Letting the second role move during the first move was rejected. The map names one leaving node, so the second would stop being a shard holder without a handover.
A draining successor is not skipped either: that would release a complete replica for an empty one. If its disk cannot copy, stopping it moves its role.

The planner's model test required that every replica is complete at the end of a move. It now allows exactly this exception.

## Cost

- If two replicas of a shard stay unreadable, the status stays `degraded` or `unavailable` until the operator drains one of the nodes (both if new files are unreadable too), or removes the file that its log names.
- Replacing an unreadable file transfers the shard three times.
- A node does not start while an image file is unreadable: without it, the node cannot tell which frozen files are in use. The error names the file, and removing it lets the node copy that shard.
- A block that is unreadable on every current replica stops the copying of its shard, and a checkpoint that needs its content, until a disk returns it.
- An unreadable record or chunk that no other member has delays the compaction of its log and the catch-ups of its group, until it is readable or trimmed, or its node stops.

## Tests

`TestFailedReadDestroysNothing` fails each open, read and size check of a start, two reads and a fold in turn. `TestShortageReportsNoDamage`, `TestBadSectorFailsFoldsUntilPatched`,
`TestUnopenableFileIsReplacedFromPeers` and `TestUnreadableReplicasStayWithoutTwoReadablePeers` cover the other files.
`TestFailedReadsKeepRecordAndChunk` and `TestFailedReadKeepsHint` cover the logs. `TestDrainOfTwoReplicasThatCannotCopyEnds` and `TestMoveKeepsLeavingNodeForIncompleteReplicas` cover the drain.
