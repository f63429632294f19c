# Proving a position, and finding the changes since

## Problem

A disk cache that outlasts its process, and a backup after a gap, have a database at some earlier state. Both need the blocks that have changed since, and a missing block corrupts a commit or a restore.
The replicas' stamps give the changes after an LSN. But restored disks, a recovery and a reused name repeat LSNs, and a checkpoint trims the checksum chain that would tell the histories apart.
[The manual](../docs/design/positions.md) has the rule that was built.

## Where the ID of an ownership comes from

| Option | Verdict |
|---|---|
| The owner draws an ID, and stores it with its first checkpoint | An owner that is killed within its first minute has stored none, and a reader of its commits does not know it |
| A checkpoint at each open | One more round trip and flush for each of 4,000 takeovers. Members also ignore a checkpoint at an equal LSN |
| The ID in the barrier | A barrier has no payload, which release 0.3.1 relies on in several places |
| The lock's token | A failed contender replaces it, and clones of a process share it |
| **The checksum of the first record that writes blocks** | It already depends on a nonce of 64 bits. Everybody who reads the log computes the same list, also from the records of release 0.3.1 |

The first draft ended an ownership when the epoch changed. That needs the epoch of each commit in the memtable, and misses the case below. A gap in the LSNs of the writing records needs nothing, because every open commits a barrier.
The price is that an owner's own empty records also end one, as after the rollback of a large transaction. A commit costs two stores in memory. A checkpoint has about 20 bytes for each ownership, and at most 32 of those.

A position names the last change instead of the last record. An open that writes nothing then leaves both the position and the list equal, however often it is repeated, and the search sends no request.

## Two histories with one ID

- `db resolve` can keep the record of either of two clones at one LSN. The list therefore has the checksum of each last record, and a position at an end needs that checksum.
- A process whose memory is restored together with all disks continues with its epoch and its ID. It has to verify the restarted nodes, so it appends a barrier after each verification. The one record that can precede that barrier is covered by the same checksum.
- A recovery need not empty the list, as first planned. It ends the leases, so the next barrier ends the ownership at the last commit that remains.

Two cases remain. Records of release 0.3.0 have no nonce, so two histories whose owners of that release begin with an equal commit share an ID.
And if the memory of the owner and of a majority of the nodes is restored on machines without a VMClock device, nothing verifies anything.

## Stamps

A transfer gave each block the version of its source, so a rebuilt replica listed everything, and sent everything to a returning node. A page now has the age of each block.
The shard log still has one stamp for each entry, so only a restart between a small page and its fold loses them. A rebuild from a snapshot's files has one stamp for all shared blocks.
Sending their stamps would copy each shared table, so the client asks a second replica instead when a page lists more than half of its blocks.

The bounds of the tables are not stored. That would need a further write for each write-back, and saves one read of 4 KiB for each MiB, once after a restart, and only in shards that have changed since the position.
A search now records the bounds that it reads, a fold records the exact one, and a frozen file's bound is in its image.

## Checks

The simulation records the position and the content of every open, commit and read transaction, across all histories of a name. Owners, readers and clones then compare every unlisted block.

| Run | Opens that could prove the last position | That could not | Blocks proven unchanged |
|---|---|---|---|
| 213 seeds with ordinary faults, deletions and bulk loads | 5,650 | 379 | 66,843 |
| 60 seeds with restores and recoveries | 3,151 | 402 | 36,159 |

With the real programs, a persistent cache of a database of 227,000 blocks fetched 299 after another owner had updated 300 rows, and 299 after a killed owner of release 0.3.1 had done so.
After that release had stored a checkpoint it fetched all blocks, and after a plain restart none.
