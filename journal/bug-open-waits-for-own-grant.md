# An open waits for its own grant after a restart of all nodes

**Open.** No data is lost.

## How it showed

A model that tested the lease fixes killed and restarted three nodes while one process opened and closed databases in a loop. A few opens took 10.4 to 11.1 s, and the others under 3 s. Release 0.2.0 does the same.

## Cause

The members store the grant, and restart before their replies arrive. A restarted member does not know who holds the lease of a stored lock: a catch-up can have copied a contender's lock while an earlier owner is alive.
It therefore lets nobody replace or end that lease, not even the process that the lock names. An established owner is not affected, because its claims prove that it has won a majority.

## Options

- Trusting the stored lock's token would let a contender end the lease of a live owner, whose reads could then be stale.
- The client cannot prove its win from a majority of equal locks, because catch-ups copy the lock of a minority.
- A stored flag that says that the member has granted the lock itself would do. It changes the format of the lock log, and has not been built.

## Test

`TestKnownBugOpenDuringRestartOfAllNodesWaitsForOwnGrant` in `test/simulation`.
