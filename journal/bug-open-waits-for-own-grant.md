# An open waits for its own grant after a restart of all nodes

**Fixed for a database that was closed, and open for a takeover.** No data is lost.

## How it showed

A model that tested the lease fixes killed and restarted three nodes while one process opened and closed databases in a loop. A few opens took 10.4 to 11.1 s, and the others under 3 s. Release 0.2.0 does the same.

## Cause

Some members store the grant, and a majority restarts before it has replied. A restarted member does not know who holds the lease of a stored lock: a catch-up can have copied a contender's lock while an earlier owner is alive.
It therefore lets nobody replace or end that lease, not even the process that the lock names. An established owner is not affected, because its claims prove that it has won a majority.

## Fix

If its epoch directly follows a released lock, or none, the open repeats that epoch instead of taking a higher one. A member whose lock has that epoch and token then answers, whoever holds the lease. No live owner can be hidden:

- Only a winner releases a lock, so the leases of all lower epochs have ended. An earlier owner that regains its lease needs a higher epoch than the released one.
- A winner of a higher epoch is on a majority, which refuses the repetition.
- A winner of the same epoch has its token on a majority too. A catch-up that finds two tokens for one epoch now stores neither, so a lost disk does not move a vote to the loser. The open repeats its epoch only with the same members, and while the end of the log is unchanged.
- A member that answers only extends the lease. So a repetition that gets no majority cannot end a lease that the member has inherited.

`Acquire` has one more byte in `picket/3`. A node of release 0.2.0 ignores it, and the open waits as before.

## What remains

The open still waits if the previous owner has not released the lock, because that owner may have revived its lease after the probes. So does an open that follows one which has failed during the outage.
A model that tested the fix showed that a new name waits too, once its group has purged any name, because its first epoch then follows the floor. That was left, so as not to widen a rule of the fence for a wait of one lease.

- Trusting the stored lock's token would let a contender end the lease of a live owner, whose reads could then be stale.
- A stored flag for a member's own grant proves a win only if a majority has it, and the request may have reached only a minority. Trusting a single flag is unsafe on a restored disk, whose node may have renewed another owner's lease since.
- An unchanged log is no proof either: an owner that regains its lease can read before it has written a record.

## Tests

`TestOpenDuringRestartRepeatsOwnGrant` fails without the fix. `TestRepeatedGrantNeedsUncontestedEpoch` checks the fence, and has a mutation. `TestKnownBugTakeoverDuringRestartWaitsForOwnGrant` shows what remains.
