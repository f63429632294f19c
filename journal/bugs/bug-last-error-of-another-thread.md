# The routing recipe named another database's owner

Found by a model that followed leads from the documentation. Two threads each opened an owned database with `lock_timeout=0`, and read the owner's address from
`picket_last_error()`. About a quarter of the addresses were those of the other database.

## Cause

The function returned one value for the whole process, which another thread could replace between the open and the query.

## Fix

Each failed call already brings its cause back to the calling thread, for `sqlite3_log`. `thread_error.c` keeps it there, and `picket_last_error()` and `xGetLastError` prefer it.
A thread that has had no error still gets the process's, so a program that asks from a separate thread works as before. The causes that arise in C, a
fork, an invalid name and a URI that was taken for a path, replace the thread's cause too.

The Go driver was not affected: its open returns a `LockedError`. The cost is one allocation for each error.

## Test

`TestHostProcess/explain_failure_of_each_thread` fails an open in one thread, then in another, and asks the first.
