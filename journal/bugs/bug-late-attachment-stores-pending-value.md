# A local file stored a value of a commit that failed

A model that tested the group commit found it. With `group_commit=1`, a program read a pending value after `BEGIN IMMEDIATE`, attached a local file, and wrote the value there. Both databases were in WAL mode.
The pending commit failed and `COMMIT` gave `SQLITE_IOERR`, but the local file kept the value.

## Cause

The local file's commit frame is final. SQLite makes no call to the VFS for the `ATTACH`, nor for the first phase of an unchanged database in WAL mode.

## Fix

A write transaction that may have read pending commits has a trace callback (`late_attachment.c`). Before each statement, it puts [the guard](bug-refused-transaction-is-stored.md#fix) on any attached local file, and that guard waits for the pending commits before the file's final write.
A failure in that transaction adds [a second callback](bug-rolled-back-transaction-continues.md), so `trace_hook.c` now keeps a chain, from which either can be removed first.

Two options were not built. A limit of 0 attachments would refuse a correct program whenever a commit happens to be pending. A commit hook can report only `SQLITE_CONSTRAINT`.

## Cost

Each such transaction installs and removes the callback, and calls it for each statement. This was not measured.

## What remains

A program that sets its own trace callback between the write lock and the statement after the `ATTACH` displaces Picket's. SQLite makes no call to the VFS for that either. `TestKnownBugTraceCallbackHidesLateAttachment` shows it.

An attempt set the limit of attachments to 0 with the callback, which lifted it at an `ATTACH`. A program that had replaced the callback before its `ATTACH` then got `SQLITE_ERROR`, whatever the pending commit's outcome.
One that replaced it after the `ATTACH` still stored the value. So it refused correct programs and left the bug, and was not kept. A wait at the `ATTACH` should close the second case, but not avoid that refusal.

## Test

`TestLateAttachmentStoresNoPendingValue` fails without the fix.
