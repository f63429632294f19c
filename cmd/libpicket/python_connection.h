// The SQLite handle of a Python Connection, and its failed commits. Unless stated otherwise, the
// functions need the GIL. A connection is a Connection object, or NULL.
#ifndef PICKET_PYTHON_CONNECTION_H
#define PICKET_PYTHON_CONNECTION_H

#include <stdbool.h>

#include "abi.h"

// The state of a thread's innermost wrapped call. It is copied, because greenlets move stacks.
// Keep it small: each generation of forked processes needs static thread-local storage for it.
typedef struct {
    sqlite3 *handle;               // NULL matches every connection.
    unsigned finished_close_count; // At the time of the failure.
    bool is_active, has_failed, is_probe;
} python_call;

#pragma GCC visibility push(hidden)

// The automatic extension calls this for each new connection. It needs no GIL.
void picket_record_new_handle(sqlite3 *handle, const abi_function *slots);

// Each load calls this, as it may be the first in the module's copy of SQLite. It needs no GIL.
void picket_repeat_handle_search(void);

// Returns the handle of connection, or NULL. Another thread can free it, so only compare it.
sqlite3 *picket_get_handle(void *connection);

// Sets the rollback hook, and returns the handle if connection is in autocommit mode. For a
// connection without a Picket database it only returns NULL.
sqlite3 *picket_watch_connection(void *connection);

// As picket_watch_connection, but it returns the handle only if a statement whose text is the
// string sql is an unfinished write.
sqlite3 *picket_find_pending_write(void *connection, void *sql);

// These enclose Connection.close, which frees the handle without the GIL.
sqlite3 *picket_begin_close(void *connection);
void picket_end_close(void *connection, sqlite3 *handle);

// Begins to record this thread's failed commits on handle. Returns the enclosing call.
python_call picket_begin_call(sqlite3 *handle);

// Stops the recording until picket_end_call. Returns the current call.
python_call picket_suspend_call(void);

// Returns the primary result code of the current call's failed commit, or ABI_OK.
int picket_get_failure_code(void);

// Continues outer_call. Returns the result of picket_get_failure_code for the call that ends.
int picket_end_call(python_call outer_call);

// Reports, once, whether the commit of a blob, or of a write with unread rows, has failed outside
// the methods that raise it.
bool picket_take_unreported_failure(sqlite3 *handle);

#pragma GCC visibility pop

#endif
