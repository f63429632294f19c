# A forked child cannot open a database under an address space limit

Found by a model that tested the extension's hosts. Under a limit of 2 GiB, a parent opened a database and forked, and the child's open gave `SQLITE_IOERR`. Release 0.2.0 does the same.
Both fail at 3,072 MiB and work at 3,400 MiB. Both work at 2 GiB if the parent has only loaded the extension.

## Cause

The child starts [a second Go runtime](../fork.md), and inherits the reservations of the first.

## Fix

The runtime does not publish its reservations, but it maps them through the C library. `reservations.c` wraps that call, records the tables of the page allocator, and unmaps them in each child. That frees about 1,100 MiB, at the cost of three `munmap` calls in each fork.

## What remains

The child keeps about 500 MiB of its parent's runtime: the heap, the block cache, static data and thread stacks. Inherited connections point into the first three, so they were not unmapped.
The child's open now fails at 2,048 MiB, and works at 2,150 MiB.
The cause in `picket_last_error()` named only descriptors, `memfd_create` and `/proc`. It now names the address space too.

## Tests

`TestForkedChildFreesAddressSpace` has a limit of 2,670 MiB, and fails without the fix. `TestKnownBugForkedChildExceedsAddressLimit` shows what remains, at 1,907 MiB.
