# A contender whose open failed ended a live owner's connections

A model that reran the documented limits found it. The owner paused for more than a lease, and a contender's barrier reached one node before its open failed.
The owner's connections then failed for good, although nobody had opened the database.

## Cause

An owner that regains its lease gave up at any member that had another owner's record after its own.

## Fix

A contender's first record is its barrier, and its open succeeds only once a majority has that. While the owner takes a higher epoch, it now leaves out the members whose log ends with
such a barrier, and waits for a majority of the others (`lease/foreign_barrier.go`). That majority has refused the contender's epoch for good, so the barrier can never get its quorum.
The fence is as before: the owner already continued if such a majority happened to answer first. Any later foreign record, or the lack of such a majority, still ends the ownership.

Continuing whenever all foreign records are empty was rejected. A successor that opens the database and commits nothing leaves only its barrier, and no earlier owner may write after that open.

## What remains

For the same reason, a contender that dies after its barrier has reached a majority ends the ownership: the nodes hold exactly what a successful open leaves.

An owner that has handed the database over stays failed if the requester dies before its open. That has a possible fix, which was not built: the owner would keep its volume suspended instead of closing it,
and regain the lease once the reservation has expired. Every handover would then report its error up to 1.2 s later, and keep the volume's memory. A new connection works.
`TestHandoverToFailedRequester` shows it.

## Cost

If a member shows a barrier, the owner waits for the answers of the other members before it gives up.

## Tests

`TestOwnerOutlivesBarrierOnMinority` fails without the fix. `TestOwnerFailsWithoutMajorityThatLacksBarrier` checks the fence.
