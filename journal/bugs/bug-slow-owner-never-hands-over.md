# An owner with slow replies never handed over

## How it showed

A model that tested the core delayed the replies to an idle owner by 450 ms. The owner committed and renewed as usual, but an open with `takeover=1` gave `SQLITE_BUSY` after 21 s.
In one of its histories a reservation also lapsed, and a plain contender got the lease that the owner had released for the requester.

## Cause

The owner waited 400 ms for the replies to its acceptance, although the members reserve the lease for 1.2 s. The requester's repeated requests did not prolong an accepted one, so a slow release could fall between
the end of the reservation and the next request.

## Fix

The owner waits as long as the reservation lasts, and each repeated request prolongs it. The limit, a round trip of 1.2 s, is in the manual.

A model that tested this fix found that the requester, after a refused withdrawal, still waited only 1.2 s. With replies of 700 ms it gave `SQLITE_BUSY`, and the owner lost the database all the same.
It now waits 4 s, which `TestAcceptedHandoverOutlastsTimeout` checks.

## Cost

An open whose withdrawal fails can exceed its `lock_timeout` by 4 s. An owner that cannot reach a majority holds new transactions for 1.2 s in each attempt, instead of 400 ms.

## Tests

`TestHandoverWithSlowRepliesToOwner` and `TestRepeatedRequestProlongsReservation` in `test/simulation`.
