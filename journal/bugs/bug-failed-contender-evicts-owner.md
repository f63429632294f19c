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
`TestKnownBugFailedOpenEndsOwnership` shows it.

## A requester that died during a handover

The owner closed its volume when it released the lease, so its connections failed even if the requester died before its open.

It now keeps the volume, and looks for a successor's barrier every 20 ms. Only that ends the ownership. After 4 s without one, it regains the lease by the rule above, so the fence is unchanged.
It uses a new token, because members refuse a released one, and a delayed release of that one would end the new lease. It sends no renewal in between, and a late reply to one extends nothing.

Regaining the lease at the end of the reservation was rejected: a requester with slow round trips would lose it every time. Opening a new volume was rejected too, because the connections share the old one's cache.

The owner used to give up an acceptance after 1.2 s, because a later reply does not show that the requester still waits. That limit is gone, since a release to nobody now ends no ownership.

## Cost

If a member shows a barrier, the owner waits for the answers of the other members before it gives up.

After a handover, the old owner's connections get their error only when the successor has its barrier. If the requester dies, they wait for 4 s, or until its lease has expired.
Such a process still ignores `takeover=1` for that database afterwards. If the home group stops answering during an acceptance, new transactions wait for up to 10 s instead of 1.2 s.

## Tests

`TestOwnerOutlivesBarrierOnMinority` fails without the fix. `TestOwnerFailsWithoutMajorityThatLacksBarrier` checks the fence.
`TestOwnerOutlivesDeadRequester`, `TestHandoverToFailedRequester` and `TestHandoverWithSlowRepliesToOwner` cover handovers, and `TestReleasedLeaseStaysInvalid` their fence.
