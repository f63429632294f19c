# A forked child cannot open a database under an address space limit

Found by a model that tested the extension's hosts. Under a limit of 2 GiB, a parent opened a database and forked, and the child's open gave `SQLITE_IOERR`. Release 0.2.0 does the same.
Both fail at 3,072 MiB and work at 3,400 MiB. Both work at 2 GiB if the parent has only loaded the extension.

## Cause

The child starts [a second Go runtime](fork.md), and inherits the reservations of the first.

## What remains

No fix was built. The child would have to unmap the first runtime's memory, but the runtime does not publish its reservations, and inherited connections still point into its heap.
The cause in `picket_last_error()` named only descriptors, `memfd_create` and `/proc`. It now names the address space too.

## Tests

`TestKnownBugForkedChildExceedsAddressLimit`.
