# A plain open evicted a live owner after a requester had died

Found by a model that killed a `takeover=1` process while it waited for the owner's transaction. Two seconds later an open with `lock_timeout=0` succeeded, or `picket db delete` deleted the database.
The live owner then failed with `handed over`.

## Cause

The reservation for the requester ended 1.2 s after the acceptance, and the owner waited 4 s before it regained the lease. In between, the lock was free.

## The first fix

The owner's acceptance names the token with which it would regain the lease. For 9 s, a member grants the released epoch's successor only to that token, or to an open with `takeover=1`.
A new epoch ends that, and so does the owner's close. The rule only refuses more, so no fence is weaker. Both fields were in the messages already, and a 0.2.0 owner or node behaves as before.

Regaining the lease as soon as the request expires was rejected: it leaves a gap of one poll, and a slow requester needs the 4 s.

The members keep the reservation in memory, like the request.

## Three holes in it

- A requester won its own epoch, and died before its first record. The owner then competed with plain opens when that lease expired.
- With packet loss, a live requester's grant reached one member of the three that had the reservation. That member and the two others then granted a plain open.
- An open that the reservation refused named no owner.

The first two have one cause: a reservation applied only to a released lock at the owner's epoch. The wrong guess was that a higher epoch on a member shows a successor.

## The invariant

A member grants no plain open while it has an unexpired reservation, whatever its lock says. The acceptance puts the reservations of both parties on a majority before the release.

- The owner repeats its reservation in place of its renewals, until it has a successor or a new epoch. So it outlasts a dead requester's lease, and reaches members that have missed the request or have restarted.
- The requester's requests and its attempts to acquire prolong its own.
- A reservation ends with its party's release, or with the release of a later owner whose open has succeeded. Without the latter, a database that its new owner has closed would be locked until the old one noticed.
- Probes report the reservation, so a plain open leaves no grant on the members that lack it, and its error names the party.

Naming the previous owner was first rejected, because that server has usually given the database up. But a request that was forwarded just before the release meets the same state, so servers must handle it anyway.

Ending the reservation at the requester's barrier was rejected without a build. The barrier reaches only three members, possibly of another group, and the check would be on the path of each commit.

## Cost and limits

If the owner dies too, a plain open waits up to 9 s after its last message, which is less than the default lease.

A requester's barrier ends the ownership even if that open then times out, because the owner cannot tell. A plain open may follow it.
The first version of the random test counted that as a violation, in 4 of 1,500 runs. The three of those whose messages were read were such cases.
Its second version accepted any barrier that the requester had sent, even a lost one. It now also requires that the ownership had ended before the plain open's first record.
That fails 19 of 200 runs without the invariant, and none of 1,500 with it.

## Tests

`TestRandomHandoversAdmitNoPlainOpen` loses 10 to 40% of the clients' messages, and kills the requester in every second run. Its first version failed more than 20 of 200 runs before the invariant.
`TestPartialGrantEndsNoReservation`, `TestPlainOpenEvictsNoOwnerAfterGrantToDeadRequester` and `TestRefusalDuringHandoverNamesOwner` each show one hole.
`TestPlainOpenAfterDeadRequesterEvictsNoOwner`, `TestNextRequesterAfterDeadOneNeedsNoWait`, `TestTakeoverAfterDeathOfRequesterAndOwner` and `TestCloseAfterDeadRequesterEndsReservation` cover the first fix.
