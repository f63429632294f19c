// A recursive lock for each Python Connection, granted in the order of the requests. It keeps a
// thread's write out of the implicit transaction of another thread's unfinished statement, whose
// commit would report a failure to that thread alone. Every function needs the GIL.
#ifndef PICKET_PYTHON_LOCK_H
#define PICKET_PYTHON_LOCK_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Queues a request, and waits for the lock if should_wait is true and connection has a Picket
// database. Returns false with an exception. Call picket_unlock_connection in either case.
// sql is the text of the cached statement that the caller will run, or NULL.
bool picket_lock_connection(void *connection, bool should_wait, const char *sql);

// Removes this thread's latest request. Returns ABI_IOERR if another thread has rolled back an
// implicit transaction while that request held the lock, and otherwise ABI_OK.
int picket_unlock_connection(void *connection);

// The rollback hook calls this in autocommit mode. It needs no GIL.
void picket_notify_owner_of_rollback(sqlite3 *handle);

// Reports whether this thread holds the lock, and not recursively.
bool picket_is_outermost_owner(void *connection);

#pragma GCC visibility pop

#endif
