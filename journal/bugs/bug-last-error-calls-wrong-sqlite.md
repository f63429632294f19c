# picket_last_error() called the wrong copy of SQLite

Found by a model that tested the extension. With SQLite 3.55 and then 3.40 loaded in one process, the function gave `SQLITE_TOOBIG` in the first.

It returned its text through one global pointer to `sqlite3_result_text`, which each load overwrote. The function's user data cannot hold that pointer, because reading the data needs a routine of the right copy too.
`caller.c` now keeps a list of the copies, and selects one by the object that contains the callback's return address. With a single copy it makes no lookup. The VFS already had one registration for each copy.

`TestLastErrorWithTwoCopiesOfSQLite` shows it.
