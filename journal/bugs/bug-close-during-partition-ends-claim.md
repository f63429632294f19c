# A server that was cut off took its database back

Found by a model that tested takeovers, with `share=host` and `share=process`. A server with `takeover=1` lost the network, a new server opened the database, and the old one closed its failed connection.
After the partition, its next open asked for a handover, and the new server's connections failed. No data was lost.

## Cause

The close recorded a loss only if the nodes reported another owner. During a partition they report nothing, and the close ended the [claim](bug-agent-misses-lost-takeover.md) all the same. A process without an agent had no claim.

## Fix

A claim ends only at the close of a usable database whose lease is valid. A process without an agent follows the same rule.

## Cost

After a close without a valid lease, the server cannot tell whether the next owner came before that close or after it. Both count as a loss, which `TestKnownBugCloseWithoutALeaseCountsAsALoss` shows.
To tell them apart, the nodes would have to keep the time of each open, and the server would have to compare their clocks with its own. That was not built.

## Test

Both cases of `TestCloseDuringAPartitionKeepsTheClaim` failed before.

## A later close ends the claim

A model that tested the fix let the old server open and close the database after the partition, while the new one had no connection. That close ended the claim, and the old server's next open took the database back.

An open that finds a claim now checks whether the log follows the server's last record, and otherwise makes the claim final. So a loss is derived, and the code that recorded one at a handover or a failure is gone.
With `lock_timeout=0`, an open now waits for the lease of its own crashed agent.

The cost is that any unproven open counts as another server's, such as one that failed after its barrier, or a command's.
`TestCloseDuringAPartitionKeepsTheClaim` and `TestTakeoverWaitsForTheLeaseOfItsCrashedAgent` failed before. `TestLossByAnotherWorkerCountsForTheServer` covers a loss by a worker without `takeover=1`.
