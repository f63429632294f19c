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
    bool is_active, has_failed, is_probe, has_earlier_write;
} python_call;

typedef enum {
    CONNECTION_UNWATCHED, // It is closed, or has no Picket database.
    CONNECTION_IN_TRANSACTION,
    CONNECTION_AUTOCOMMIT,
    // In autocommit mode, a statement other than a blob holds a write transaction open.
    CONNECTION_COMMIT_DEFERRED,
} connection_state;

typedef enum {
    CALLBACK_NONE,
    CALLBACK_WITHOUT_WRITE,
    CALLBACK_BESIDE_WRITE, // The connection has an unfinished write.
} callback_state;

#pragma GCC visibility push(hidden)

// The automatic extension calls this for each new connection. It needs no GIL.
void picket_record_new_handle(sqlite3 *handle, const abi_function *slots);

// Each load calls this, as it may be the first in the module's copy of SQLite. It needs no GIL.
void picket_repeat_handle_search(void);

// Returns the handle of connection, or NULL. Another thread can free it, so only compare it.
sqlite3 *picket_get_handle(void *connection);

// Returns the slots of the module's SQLite, once picket_get_handle has returned a handle.
const abi_function *picket_get_module_slots(void);

// Returns false if Python confines connection and its cursors to one thread (check_same_thread).
bool picket_is_shareable(void *connection);

// Returns false if Cursor has no member "connection". It precedes the wrapping of any method.
bool picket_find_cursor_layout(void);

// Returns a borrowed reference, or NULL if cursor is not initialized.
void *picket_get_cursor_connection(void *cursor);

// Reports whether picket_get_unfinished_sql works in this version of Python.
bool picket_can_find_statements(void);

// Returns the text of the statement of cursor and sets *is_write, or returns NULL if it has ended.
const char *picket_get_unfinished_sql(void *cursor, bool *is_write);

// Drops the reference of cursor to its statement, unless that is unfinished.
void picket_release_finished_statement(void *cursor);

// If connection has been closed beside an unfinished write of cursor, this ends that write and
// returns the primary result code of its commit. Otherwise it returns ABI_OK.
int picket_end_write_if_closed(void *connection, void *cursor);

// Returns the state of connection, and sets its rollback hook if it has a Picket database.
connection_state picket_watch_connection(void *connection);

// Reports whether connection is closed, or no other thread is within SQLite on it.
bool picket_is_connection_idle(void *connection);

// Says whether this thread holds the mutex of connection, as in an SQL function.
callback_state picket_get_callback_state(void *connection);

// Reports whether an open blob defers the commit of a Picket database in autocommit mode.
bool picket_has_uncommitted_blob(void *connection);

// Rolls back a deferred commit, unless a blob is open. Returns ABI_BUSY if it has, ABI_IOERR if
// that has failed, and otherwise ABI_OK.
int picket_roll_back_deferred_commit(void *connection);

// Returns result, that of a call which can commit. If it is NULL, this calls
// picket_release_retained_lock.
void *picket_release_lock_after_failure(void *result, void *connection);

// Reports, once, whether picket_notify_hidden_rollback has named connection. It then also rolls
// back a transaction that has begun since.
bool picket_take_hidden_rollback(void *connection);

// Calls picket_announce_statement. With autocommit=False, Python begins a transaction only in
// commit() and rollback(), so a write before one of those would commit alone.
void picket_announce_python_statement(void *connection, const char *sql);

// Calls picket_restore_failure_watch.
void picket_restore_python_watch(void *connection);

// These enclose Connection.close, which frees the handle without the GIL.
sqlite3 *picket_begin_close(void *connection);
void picket_end_close(void *connection, sqlite3 *handle);

// Begins to record this thread's failed commits on handle. Returns the enclosing call.
python_call picket_begin_call(sqlite3 *handle);

// Records in the current call whether the commit of an earlier write is deferred. A rollback within
// the call then counts for picket_take_unreported_failure too.
void picket_record_earlier_write(void *connection);

// Stops the recording until picket_end_call. Returns the current call.
python_call picket_suspend_call(void);

// Returns the handle of the current call, or NULL.
sqlite3 *picket_get_call_handle(void);

// Returns the primary result code of the current call's failed commit, or ABI_OK.
int picket_get_failure_code(void);

// Continues outer_call. Returns the result of picket_get_failure_code for the call that ends.
int picket_end_call(python_call outer_call);

// Reports, once, whether the commit of a blob, or of a write with unread rows, has failed outside
// the methods that raise it.
bool picket_take_unreported_failure(sqlite3 *handle);

#pragma GCC visibility pop

#endif
