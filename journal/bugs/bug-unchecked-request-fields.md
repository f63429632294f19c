# One tenant's requests crashed the nodes, or stopped other tenants for good

Found by a model that tested the certificates' limits with well-formed requests.

| Field | Result |
|---|---|
| `Checkpoint.Next` out of range | A panic in every node that finished a takeover, also after a restart |
| `Checkpoint.Origin` of 3 MB | No list of locks fitted in a message, so no member could catch up |
| An epoch of 2^64-1 on an unused name | Its purge raised the group's floor, and no database could be created |

## Cause

Each handler checked only some of its fields. A floor also passes one name's rank to all others.

## Fix

`validateRequest` checks every epoch, LSN, size, group and name that a request stores, before any handler. A tombstone above `MaxPurgedRank` is not purged, so a rank
affects only its own name. The client code that runs inside a node returns a panic as an error.

Values that 0.2.0 has stored are limited where they are read: an origin is cut to 255 bytes, an impossible floor is lowered, and a log group is taken modulo the group count.

Two other bounds for ranks were worked out and dropped. A limit on the step above the stored rank refuses a member that has missed the lock object, and many steps still
exhaust the range. A limit that grows with the wall clock does not fit: a shard file holds 48 bits, and the losses use half of them.

## Cost

A few comparisons for each record. After a tenant has raised a floor to the limit, the group keeps its later tombstones, of about the size of a lock object each.

## Tests

`TestFaultyTenantStopsNoOtherTenant` sends random extreme values in 24 kinds of request; three more runs with other seeds and five times the requests passed.
`TestRegressionHighestEpochStopsNoOtherDatabase`, `TestReplayLimitsStoredFloorsAndOrigins`.

## Not limited

The number of a database's chunks. About 600,000 would overflow the reply that lists them. The client uploads early only once for each LSN, so it leaves at most about a fifth of that;
more takes a program that is written to do harm. A limit on each member would not bound the union that a catch-up stores, unless it were too low for a transaction of 96 GiB.
