# A plain open evicted a live owner after a requester had died

Found by a model that killed a `takeover=1` process while it waited for the owner's transaction. Two seconds later an open with `lock_timeout=0` succeeded, or `picket db delete` deleted the database.
The live owner then failed with `handed over`.

## Cause

The reservation for the requester ended 1.2 s after the acceptance, and the owner waited 4 s before it regained the lease. In between, the lock was free.

## Fix

The owner's acceptance names the token with which it would regain the lease. For 9 s, a member grants the released epoch's successor only to that token, or to an open with `takeover=1`.
A new epoch ends that, and so does the owner's close. The rule only refuses more, so no fence is weaker. Both fields were in the messages already, and a 0.2.0 owner or node behaves as before.

Regaining the lease as soon as the request expires was rejected: it leaves a gap of one poll, and a slow requester needs the 4 s.

The members keep the reservation in memory, like the request.

## What remains

The reservation does not cover a requester that has won its own epoch and dies before its first record. The owner then competes with other opens when that lease expires, as after any lapse.
If a plain open wins, the live owner fails with `handed over`, although no open without `takeover=1` should disturb it. The winner has every commit.
`TestKnownBugPlainOpenEvictsOwnerAfterGrantToDeadRequester` shows it.

No fix has been tried. The reservation would have to outlast the requester's lease, and end at its barrier, which may reach other members than its grant did.

An open that the reservation refuses names no owner, as `TestKnownBugRefusalDuringHandoverNamesNoOwner` shows. The members cannot tell whether the requester or the former owner will get the lease,
and the former owner's address would send requests to a server that has usually given the database up. Naming it was rejected without a build.

## Cost

If the owner dies too, a plain open waits up to 9 s after the acceptance, which is less than the default lease.

## Tests

`TestPlainOpenAfterDeadRequesterEvictsNoOwner`, `TestNextRequesterAfterDeadOneNeedsNoWait`, `TestTakeoverAfterDeathOfRequesterAndOwner` and `TestCloseAfterDeadRequesterEndsReservation`.
