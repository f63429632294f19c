# Python's `commit()` raised for a stored transaction after `blobopen()`

A model that tested the connectors changed the schema on one connection, and then wrote and closed a blob on another. The next `commit()` raised, although everything was stored. Release 0.2.0 does not have it.

## Cause

`sqlite3_blob_open` rolls back and repeats its statement if the schema has changed. The rollback hook took that statement for an open blob whose writes were lost.

## Fix

Within `sqlite3_blob_open`, the hook ignores the connection's newest statement, which is that call's own and has written nothing. Any other writable blob still counts. The call reports its own failures.

## Cost

One search of the stack for a rollback whose newest statement is a writable blob. This was not measured.

## Tests

`check_schema_change_is_no_failure` in `TestConnectorsReportEveryFailedCommit` fails without the fix.
