# Readers without a lease

## Problem

In 0.1.0 every open took the lease. A live database could not be queried or exported, and an idle read-only shell gave the application errors.

## Finding the last commit

The rules are in [the architecture](../docs/architecture.md#a-reader-without-the-lease). These choices differ from the modelled design, in which the reader sends the last record again and finishes an abandoned takeover with a barrier.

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
