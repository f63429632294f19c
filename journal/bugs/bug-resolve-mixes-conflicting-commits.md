# `db export --commit` and `db resolve` mixed two conflicting commits

## How it showed

A model that tested the core caused a [conflict](bug-cloned-owner-and-lost-disk.md) on real processes, and let the successful copy run for a few seconds after its commit.
The export of the failed commit had the rows of both. `db resolve` with that ID kept the mix, under `healthy`.

## Cause

The successful copy's checkpoint had written its batches, but not the lock object. Both commits have one LSN, and a shard's version is only an LSN, so a reader of the failed commit accepted those replicas.

## Fix

An owner writes a batch only after the commit's quorum, so a batch for the disputed LSN is that of the successful commit. Both commands now read the blocks that such batches have written, on every replica and in every hint. They refuse a commit if:

- a complete batch lacks one of its blocks, or has another size; or
- a batch has a block of a rival that passes the first test, and no record of the commit's own log explains it.

`db resolve` first waits for the end of the lease and takes a higher epoch, so that a running copy writes no batch after the check.

| Rejected option | Reason |
|---|---|
| Store the record's checksum with each shard's version | It changes the formats of shards, hints and copies, and does nothing for batches of release 0.3.0 |
| Append an empty record before each checkpoint | The next LSN can be reserved for chunks, and each checkpoint would cost a record |
| Let an open decide by the batches | A client's certificate cannot list shards or hints |

## Cost

Both commands need an admin certificate, and every member of the groups of the database's shards. They read the chunks of the log, and with such batches once for each commit.

## Test

`TestRegressionBatchExcludesFailedCommit` in the simulation. The programs were not run from a memory snapshot again.
