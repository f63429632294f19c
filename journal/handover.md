# Handing a database over

## Problem

In a rolling deploy, a tenant stalled until the old server had drained and closed its database. The target was under 100 ms without commits, with no cost for an ordinary commit.

## Reaching the owner

Nodes never call clients, and a busy database's log is usually outside its home group.

| Option | Outcome |
|---|---|
| Only the reply to a renewal | Up to 2 s or more. It remains for idle owners without a [watch](eviction.md#idle-owners) |
| The members refuse the owner's next record | Not built. That commit would get an unknown outcome, and a request that times out would have disturbed the owner |
| A connection between the two processes | Not built. Applications would need a port and a server certificate |
| The requester follows the log's moves, and the members add an index to the frame's acknowledgement | Chosen. An ordinary record costs one comparison with nil |

## Timeouts

An owner that released on the strength of a notice could do so after the requester had given up. Accepting and withdrawing each need a majority of the home group, and a member allows only one of them.
A requester whose withdrawal fails waits another 1.2 s. One that is killed can still cause a release for 1.2 s, after which the old owner can open the database again.

## The time without commits

The owner writes no checkpoint, whose time would depend on the stripes. A member holds the requester's poll until the release, so no polling interval adds to the gap.
Phases in milliseconds, through the extension at 1 MB, on a 32-core VM at a load average of 50 to 55:

| Version | Accept and close | Release and acquire | Read the log | Barrier | First commit | Median (maximum) |
|---|---|---|---|---|---|---|
| First, 6 runs | 0.4-1.1 | 1-7 | 36-90 | 5-11 | 6-14 | 95 (120) |
| The requester reads the log before it asks, 7 runs | 0.4-1.1 | 1-29 | 6-19 | 4-29 | 6-36 | 43 (114) |

The early read also opens the bulk connections. The takeover still reads every record's header. [A separate page](earlier-figures.md#handover) has the final figures.

## Finding an instant without a transaction

A pool with overlapping readers never has one: its test fails if new transactions do not wait. Blocking them until the handover would stop the owner for the whole timeout behind
one long transaction, and would deadlock a thread that reads on one connection while it writes on another. New transactions therefore wait for a part of each second, which starts at 50 ms and grows.

In exclusive mode the locks show nothing. Asking `sqlite3_txn_state` from another thread is unsafe for a connection without a mutex, so the glue publishes whether the rollback journal has a header.
With a WAL or a journal in memory, the owner hands over after its next commit or after 200 ms.

## Not asking back

A pool or a framework reconnects with the same URI, so two servers would take the database from each other for the whole deploy.

| Rule | Outcome |
|---|---|
| The parameter counts only for a process's first open of a name | A process that had merely closed the database could never ask again |
| A new `sql.Open` may ask again | The extension has no equivalent, and a per-tenant cache calls it after errors |
| A process that has lost a name that it opened with `takeover=1` ignores the parameter for it | Chosen. It includes a loss by the expiry of the lease |
