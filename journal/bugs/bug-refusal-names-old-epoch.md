# After a handover, `reacquire=1` waited 21 s instead of its `busy_timeout`

**Found by** a model that checked recorded histories against the promises. Release 0.3.0 did not have it.

## How it showed

With `share=host&reacquire=1` and a `busy_timeout` of 1 s, the first query after a handover gave `SQLITE_BUSY` after 21 s. It did so after 8 of 960 concurrent handovers without a fault, and after 10 of 10 if one node had missed the successor's grant.

## Cause

A member that has missed the grant keeps a reservation, which has the old owner's epoch. `explainRefusal` named any reservation in preference to a lease. `reopenFile` takes a refusal with its own epoch for a draining agent, and so opened again with the default lock timeout.

## Fix

A refusal names the highest epoch among the leases and reservations that it has seen. The waiting and the grants are unchanged. The finder's case with a missed grant then passed 10 of 10 runs.

Considered and rejected: ignoring a reservation only once the successor has ended it on another member. That leaves the wait for a query that comes between the grant and that message.

## Cost

If a requester dies with a grant on a minority, a refusal can name it until the old owner has regained its lease. It already did so after a grant on all members.

## Test

`TestRefusalAfterHandoverNamesSuccessor` failed in 100 of 100 runs without the fix.
