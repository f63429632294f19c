# A read transaction that spanned a restore returned half of a transaction

Found by a model that tested the core. A `mode=ro` transaction stayed open while all servers were restored, or while the operator ran `accept-old-disk`. It then returned its lost commits together with a part of a new one, without an error.
Exports, clones and snapshots read in the same way.

## Cause

A reader replaces a lost pin with any replica whose version lies between its checkpoint and its last record. The new history reuses those LSNs, and only the start of a transaction compared the histories.

## Fix

After such a replacement the reader probes the home group. The history is the same if a process from the transaction's start answers, and no owner has an epoch from the range of a later loss.
Otherwise the log must still contain the reader's last record.

The first version also checked the pins at the start of a transaction, for a restore between the read of the log and the pins. Its test passed without it, because that attempt times out first and reads the log again, so it was removed.
A model that tested the fix showed that it failed a transaction across a rolling restart, once any open had moved the checkpoint. Each renewal of the pins now probes for a known process, and then accepts that map's processes.
A second test showed that this probe needs a retry, because each restart outdates the client's map.
Restarts at 0.5 s per node still failed, for two reasons. The probe was sent only once the client had a new map, which it often learned from that very renewal. And the verification looked for a known process only in the first majority that answered.
With both corrected, real nodes pass at 0.5 s (3 of 3 runs).
Requiring the last record always would have failed every reader beside a busy owner whose checkpoint has passed it.

A restart of all members at once still failed a transaction after any other open, however long ago. Each probe now also remembers the checkpoint of a known process, and a log that has this position continues the reader's history.
A checksum of the last data in the checkpoint was not built, because it changes the stored format.

## Cost

One more round trip when a pin is replaced, and one probe at each renewal during a transaction.

## What remains

After a restart of the whole home group between two renewals, a transaction whose pins are lost fails if a checkpoint has passed its last record since the first of those renewals, also on a shard that has not changed. Real nodes show it at 0.2 s per node.
The reader then has no known process, and the log no longer has its last record, exactly as after a restore and a new owner's commits. More frequent probes would only shorten the interval.

## Tests

`TestReadTransactionMixesNoTwoHistories` and `TestReadTransactionRejectsAnotherCheckpointAtTheSameLSN`, and `TestReadTransactionContinuesAfterARestartOfAllNodes`, `TestReadTransactionContinuesAfterARestartOfTheReplicas`, `TestReadTransactionContinuesAfterAnOpenAndARestartOfAllMembers` and `TestReadTransactionContinuesAfterARollingRestart` for the cases without a loss.
`TestKnownBugRestartsBetweenTwoRenewalsFailAReadTransaction` shows what remains.
