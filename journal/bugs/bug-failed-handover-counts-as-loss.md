# A failed handover disabled the owner's `takeover=1`

Found by a model that read the code, and then shown with a killed requester. The owner, which had opened with `takeover=1`, continued, and later closed the database.
Its next open with `takeover=1` gave `SQLITE_BUSY` instead of requesting a handover. In release 0.2.0 the owner really lost the database.

## Cause

A process never asks for a lost database back. The owner records the loss before it releases the lease, so that a concurrent open obeys that rule. The record stayed when the owner regained the lease.

## Fix

That record is provisional. The end of the ownership removes it if the owner has regained the lease, and keeps the record of an earlier loss. No other fix was tried, and this one has no cost.
[Claims](bug-close-during-partition-ends-claim.md#a-later-close-ends-the-claim) have since replaced that record.

An owner that closes during a request, or before it has regained the lease, still counts that as a loss: the requester may be alive and get the database.

## Test

`TestTakeoverAfterHandoverToFailedRequester`.
