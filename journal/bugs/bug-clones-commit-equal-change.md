# Both copies of a cloned owner got success for an equal commit

## How it showed

A model that tested the core started one machine twice from a memory snapshot, and ran the same withdrawal in both copies. Six withdrawals of 10 from 100 succeeded, and the balance was 70.

## Cause

A record depended only on its predecessor, the epoch and the changed bytes. Equal changes gave equal records, and a member took the second for a resend of the first.

## Fix

Each commit draws a nonce from the kernel when it is sent, and the nonce selects one of the equivalent encodings of its blocks. The records then differ, so every rule for [conflicting records](../cloned-owners.md) applies.

| Commit | Carrier of the nonce |
|---|---|
| Deltas | The [mark](bug-equal-checksums.md) of the first one: 8 bytes of the block become ranges of their own, at offsets that hold 64 bits |
| Chunks | The mark of the chunk with the last block, which is never an early one |
| A bulk load | The intent, in place of the owner's token |

The nonce includes the time, because without a VM generation ID the kernel's generator is cloned too.

| Rejected option | Reason |
|---|---|
| A new record kind, or a further delta | Clients or backups of release 0.3.0 refuse it, so the upgrade would not roll |
| A field beside the checksum, which members store and compare | Takeovers, catch-ups, disputes and trims identify a record by its checksum, and each would need the field. A node of release 0.3.0 would drop it |
| The existing mark on every record | Built first. It replaced the copies of a delta by final values, and each checkpoint wrote the marked bytes of all its records. A mark now keeps copies, and the memtable gets the unmarked delta |

No format changes. The protection starts with the client's upgrade, whatever the nodes run.

## A regression of the fix

A model that tested the fix found silent corruption in plain use. The memtable got the unmarked delta, but kept the marked one's flag that a delta covers its block. If a commit changed all of a block
but byte 0, the mark covered that byte in one of 256 commits, and the owner then read it as zero. One constructor now derives the flag from the delta (`TestMarkThatCompletesABlockKeepsItsFirstByte`).

## Cost

A record grows by about 32 bytes, also in the backup. A commit copies one block and makes one call of `getrandom`. The checkpoint of a spilled commit downloads its last chunk.

## What remains

A snapshot from the middle of a `COMMIT`, after its nonce, makes both copies report that one commit. A deletion has no blocks, so both copies can report the same one. `TestKnownBugClonesReportOneCommitTwice` and `TestKnownBugClonesReportOneDeletionTwice` show both.

No fix exists for the commit. Whatever the client checks last, a snapshot can fall between that check and the return from `COMMIT`. Both copies then return success without a further message or read.

## Tests

`TestRegressionEqualCommitOfCloneIsRefused` in the simulation, and `TestEqualCommitsOfClonesHaveDifferentPayloads` in `internal/client/volume`. The programs were not run from a memory snapshot again.
