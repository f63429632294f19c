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
- A stored flag for a member's own grant proves a win only if a majority has it, and the request may have reached only a minority. Trusting a single flag is unsafe on a restored disk, whose node may have renewed another owner's lease since.

## A fix that was undone

An open whose epoch directly followed a released lock repeated that epoch, and a member with that epoch and token answered whoever held the lease. A catch-up that found two tokens for one epoch stored neither.
It passed 2,100 seeds, and 26 rounds of contenders beside restarts and emptied disks. But a model that tested it showed that takeovers and most new names still waited, and that no test failed without three of its four guards.
It added an exception to the fence in order to save one lease in some cases, so it was undone.

## Test

`TestKnownBugOpenDuringRestartOfAllNodesWaitsForOwnGrant` in `test/simulation`.
