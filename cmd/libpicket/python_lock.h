// A recursive lock for each Python Connection, granted in the order of the requests. It keeps a
// thread's write out of the implicit transaction of another thread's unfinished statement, whose
// commit would report a failure to that thread alone. Every function needs the GIL.
#ifndef PICKET_PYTHON_LOCK_H
#define PICKET_PYTHON_LOCK_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

typedef struct lock_request lock_request;

#pragma GCC visibility push(hidden)

// Queues a request, or returns NULL with an exception. Call picket_unlock_connection in either
// case. sql is the text of the cached statement that the caller will run, or NULL.
lock_request *picket_request_lock(void *connection, sqlite3 *handle, const char *sql);

// Returns the sequence number of the request with which another thread holds the lock, or 0.
uint64_t picket_find_lock_conflict(void *connection);

// Returns false after 100 ms without a release of the lock.
bool picket_wait_for_wakeup(lock_request *request);

// Grants the request of a callback of SQLite, or returns false with an exception.
bool picket_overtake_owner(lock_request *request, bool has_unfinished_write);

// Removes this thread's latest request. Returns ABI_IOERR if another thread has rolled back an
// implicit transaction while that request held the lock, and otherwise ABI_OK.
int picket_unlock_connection(void *connection);

// The rollback hook calls this in autocommit mode. It needs no GIL.
void picket_notify_owner_of_rollback(sqlite3 *handle);

// Reports whether this thread holds the lock, and not recursively.
bool picket_is_outermost_owner(void *connection);

#pragma GCC visibility pop

#endif
