# Readers without a lease

## Problem

In 0.1.0 every open took the lease. A live database could not be queried or exported, and an idle read-only shell gave the application errors.

## Finding the last commit

The rules are in [the architecture](../docs/design/reads.md#a-reader-without-the-lease). These choices differ from the modelled design, in which the reader sends the last record again and finishes an abandoned takeover with a barrier.

| Question | Choice | Reason |
|---|---|---|
| Who copies a record that is on two members | The other members, from a holder | A read-only certificate must not choose what is stored |
| When | Only if neither a majority holds it nor a majority lacks it | Five live members always decide, so a reader writes nothing in a healthy group |
| Who finishes an abandoned takeover | A home member, after it has seen for itself that a reader cannot decide | A reader that chose the record could promote a discarded one |
| With a barrier? | No | A barrier only outranks records that nobody has seen. Without it the step is a takeover that dies early, which the protocol already allows. The first plan had a special barrier that the old owner had to recognize |
| An undecided last record without content | It is omitted | Both answers give the same bytes. A live owner that has regained its lease can leave such a record for long |

A live log grows between the reads of its members, so their union can have a gap that is no damage. The reader therefore reads only up to the highest LSN that its earlier probes have seen.
Every record below that was committed before the reads began, and a gap there is still an error.

## Keeping the version

A checkpoint changes the shards and frees the chunks that a reader needs.

| Option for chunks | Outcome |
|---|---|
| Wait for the checkpoint before the transaction starts | It never comes if the owner is dead |
| Download them at the start | One `VACUUM` would make each reader fetch the whole database, in a race with the checkpoint |
| Pin them on the members | Chosen |

Shards are pinned at the start of a transaction, not at its first miss, because a replica can be ahead by then. Pins outlast the transaction by one or two renewals,
so a busy reader sends new ones only after each checkpoint. None of the alternatives was built.

## SQLite's cache

An owner in WAL or exclusive mode does not raise the change counter, so SQLite would keep stale pages. In a rollback mode the VFS answers the read of that counter with an impossible value after each change.
In WAL mode the reader has an empty WAL of its own, and the VFS raises the counter in its index.

I first planned to show every database to a reader in rollback mode, by changing two header bytes. `PRAGMA journal_mode=WAL`, which many programs run on each connection, would then have failed.

Each connection has its own volume. A shared one would need several versions of a block in the cache.

## What a second review found

Each fault has a test that failed before its fix.

| Fault | Fix |
|---|---|
| After an import with an equal schema cookie, SQLite kept the old schema and returned another table's row | The VFS hashes the pages of `sqlite_schema` after each change, and shows a cookie that rises with the hash. A change of epoch is no sign, because the importer's barrier precedes its commit |
| `locking_mode=EXCLUSIVE` kept the first state forever | A reader declines it |
| A snapshot with `cache=shared` could share the live database's cache | [No cache is shared](bugs/bug-shared-cache-ignores-uri.md) |
| A reader with round trips of 40 ms never started beside a checkpoint every 10 ms | It probes an upper bound of the committed LSNs once, and then requests any later checkpoint together with the pins. Pinning before the log read would not have helped, because the log is trimmed too |
| A live owner that had regained its lease without a barrier stalled readers until its next checkpoint | It requests that checkpoint. It does not keep the payload for a rewrite |
| Members that had missed a dead owner's epoch answered a copy with "not found", so no takeover followed | They report the epoch |
| The reader omitted an undecided barrier at which the shards already were | After such a failure it asks for the takeover |
| A member declined the takeover because it reached more members than the reader did | It does not rely on an omission |
| A pin ended with the first two replies, also if only the third replica was current | It waits for a current one |
| An emptied shard was pinned, although replicas need not have it. One of 700 seeds found this through the new liveness check | Only shards with blocks are pinned |
| A late prefetch of the previous transaction made the client forget a good pin | It is refused locally |
| A read of several blocks waited for one failed prefetch after another, 53 s in one of 1,000 seeds with readers | It waits for one |
| Renewed pins kept chunks on a full disk | They are not renewed there |

My first scenarios for the two epoch checks were wrong: the contender never reached its barrier, because it first has to rewrite the last record. A surviving mutation showed that.

A read-only certificate may not report corruption or activity. A replica counts a reported block as lost without reading it, so the scrubber has to find what such a client sees.
Such a client can still use up a node's pins, which stops other readers but no owner.

## Cost

All runs shared a 32-core VM with other work, so the counts are firmer than the times. [A separate page](earlier-figures.md#readers-without-the-lease) has the final figures.

| | Probe, headers, payloads, votes | Probe, then one member's records beside the votes |
|---|---|---|
| Round trips after a commit, with the log at home and elsewhere | 4, 5 | 2, 2 |
| Requests for that transaction, with the log at home | 14.3 | 11.1 |
| Requests to the nodes per commit, with one read transaction per commit (3.4 without) | 17.7 | 15.2 |

The two versions ran at load averages of 174 and 50, so their times cannot be compared. The second removed the largest gap, but not the owner's:

| Nodes' files | Owner's p50 alone, and with readers, in ms | The same for p99 |
|---|---|---|
| Disk | 2.34, 2.77; 2.58, 3.02; 2.19, 2.29 | 113, 104; 69, 94; 32, 187 |
| tmpfs | 1.30, 1.39; 1.54, 1.61; 1.43, 1.52 | 5.6, 8.0; 9.5, 22.0; 8.0, 10.5 |

A reader's request holds no lock of the commit path during I/O. I suspect the competition for saturated cores, and had no quiet machine to check that.

Five alternating exports took a median of 108 ms with 0.1.0 and no owner, and 87 ms beside a committing owner, at 1 MB. At 1 GB both took 1.77 s, with ranges of 1.74 to 2.07 and 1.65 to 1.96.
