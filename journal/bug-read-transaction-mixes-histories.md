# A read transaction that spanned a restore returned half of a transaction

Found by a model that tested the core. A `mode=ro` transaction stayed open while all servers were restored, or while the operator ran `accept-old-disk`. It then returned its lost commits together with a part of a new one, without an error.
Exports, clones and snapshots read in the same way.

## Cause

A reader replaces a lost pin with any replica whose version lies between its checkpoint and its last record. The new history reuses those LSNs, and only the start of a transaction compared the histories.

## Fix

After such a replacement the reader probes the home group. The history is the same if a process from the transaction's start answers, and no owner has an epoch from the range of a later loss.
Otherwise the log must still contain the reader's last record.

The first version also checked the pins at the start of a transaction, for a restore between the read of the log and the pins. Its test passed without it, because that attempt times out first and reads the log again, so it was removed.
A model that tested the fix showed that it failed a transaction across a rolling restart, once any open had moved the checkpoint. Each renewal of the pins under a new map now probes for a known process, and then accepts that map's processes.
A second test showed that this probe needs a retry, because each restart outdates the client's map. Restarts at 1 and 2 s per node now pass, and at 0.5 s the transaction still fails.
Requiring the last record always would have failed every reader beside a busy owner whose checkpoint has passed it.

## Cost

One more round trip when a pin is replaced, and one probe for each new map during a transaction. After a restart of the whole home group between two renewals, a transaction whose pins are lost fails if a checkpoint has passed its last record, also on a shard that has not changed.

## Tests

`TestReadTransactionMixesNoTwoHistories`, and `TestReadTransactionContinuesAfterARestartOfAllNodes` and `TestReadTransactionContinuesAfterARollingRestart` for the cases without a loss.
