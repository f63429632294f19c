# ATTACH through a wrapping VFS found an in-memory database

A model that fixed [the shared cache](bug-shared-cache-ignores-uri.md#attach-beside-an-in-memory-database) left this case. Under a VFS that wraps Picket, `ATTACH` of a URI with `cache=shared` attached the shared in-memory database of the same name, and no write was stored.
A SQLite that is built without optimization had it too.

## Cause

`xFullPathname` recognized SQLite's lookup by its own return address. Without a tail call, that address is the same for the lookup and for a private open.

## Fix

The registration learns one return address for each of the two calls: the first at which their stacks differ. If the immediate caller is neither, `pathname.c` searches the stack for the innermost one.

The first version kept its probe in a thread-local variable. Each forked generation needs static storage for those, so `TestHostAtItsLimits` failed in the 16th.

## Cost

Such an open calls `backtrace`, for which glibc loads `libgcc_s.so.1`. The search needs that library and unwind tables, and ends after 128 frames. An optimized SQLite without a wrapper makes no such call.

## Test

`TestAttachThroughWrapperWithNameOfSharedMemoryDatabase` fails without the fix. `TestAttachWithNameOfSharedMemoryDatabase` also passes with `CGO_CFLAGS=-O0`.
