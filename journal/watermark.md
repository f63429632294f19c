# A third member that restarts

## Problem

A restarted member read three of the other four before it voted. With two of eight nodes dead, the restart of a third left 51 of 256 groups unavailable for all 400 s
of a test, although spares existed: a swap needs three voters. After three crashes, opens needed a fourth node.

## What a proof needs

Let D and E be down and C restart. A commit may be on C, D and E alone, and nobody can tell a dead node from one that is cut off. So A and B prove nothing.
C's disk must be shown to hold everything that C has acknowledged.

My first guess was that the [reported positions](old-disks.md) show that. They are a lower bound: a disk behind them is old, but one that has reached them can still lack the last
writes. One restored disk and two stopped nodes would then lose a commit, where today one old disk is always harmless. A proof needs an upper bound on what was acknowledged.

| Option | Outcome |
|---|---|
| Trust a disk that has reached its reported position | Rejected. The mutation "position check of a watermark" does that after a crash, and an open succeeds without the commits |
| Report each position before the acknowledgement | Not built. It adds a round trip to each commit |
| Reserve positions at the monitors in advance | Not built. After a crash an intact disk is below its reservation too |
| Fence the two silent members with a new generation, and let the other three catch up | Not built. It covers a later power loss of the third, but not three crashes at once. It also takes the vote from a node that has only lost the monitors. The swap after the lost timeout has the same effect |
| Recognize a restore by inode numbers and change times | Not built. A block-level rollback keeps both |
| Store the position in shared memory after each flush, before any acknowledgement | Chosen for a crash of the process. It costs two stores for each flush and no system call |
| Write the final position to the disk at an orderly stop | Chosen for a reboot. A snapshot that has this file is from after the last acknowledgement, and the position exposes one whose logs are older |

Both are a *watermark*. It proves a group's copy under three conditions, each of which has a mutation:

1. Both logs have reached its position.
2. It is from the previous registered process. The map has the versions of the last two registrations. Boot IDs would not do, because a process that has never voted can be registered again. [Such a process](bugs/bug-restart-voids-watermark.md) does not break the chain.
   Restored monitors can have forgotten a process. A comparison with the sources' maps did not suffice for that, and [was replaced](purge-and-watermark-review.md#restored-monitors).
3. The group's last catch-up is not older than the unbroken chain of proofs. Otherwise a second restart would make an old disk valid: the first process on it writes a correct watermark without ever voting.

## Resuming is no catch-up

A member with a proven copy equals a process that has paused, so it keeps its stored catch-up generation. A removal still waits for its real catch-up.
It has only lost its leases and its unflushed grants. It therefore copies two other members, which with itself intersect every majority, and assumes a full lease.

A normal catch-up comes first wherever it is possible, because it learns when leases end. A disk that is behind its watermark [is recorded as old](bugs/bug-restored-disks-hide-commits.md).

## Result

With eight real nodes, 256 groups and a lost timeout of 30 s, two nodes were killed, and a third 10 s later. 1.5 s after its start no group was waiting or unavailable.
The cluster was healthy 22 s after that start, without the two nodes.

## What still waits

A third member that loses power, or whose kernel crashes, has neither watermark. Its disk cannot be told from a snapshot of a moment earlier.
`TestRuleUnprovenDiskDoesNotResume` has that history, in which voting would lose five commits.
