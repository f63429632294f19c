// The reports of failed commits that a connector would drop. connector.c describes them.
#ifndef PICKET_CONNECTOR_H
#define PICKET_CONNECTOR_H

#include <stdbool.h>

#include "abi.h"

#define DROPPED_COMMIT_MESSAGE "the commit of the statement has failed"

// Initializes a field of abi_routines from the variable slots.
#define LOAD_FIELD(result, name, parameters) .name = (result(*) parameters)slots[SLOT_##name],

typedef void sql_function(void *context, int argument_count, void **arguments);
typedef int create_function_routine(sqlite3 *, const char *name, int argument_count, int encoding,
                                    void *user_data, sql_function *, void *step, void *final,
                                    void (*destroy)(void *));

#pragma GCC visibility push(hidden)

// Reports whether a database of connection is on Picket.
bool picket_has_database(sqlite3 *connection, const abi_function *slots);

// Reports whether connection has a Picket database that is not read-only.
bool picket_has_writable_database(sqlite3 *connection, const abi_function *slots);

// Reports whether connection has a write transaction on a Picket database.
bool picket_has_uncommitted_write(sqlite3 *connection, const abi_function *slots);

// Reports whether such a transaction has changed a page.
bool picket_has_uncommitted_change(sqlite3 *connection, const abi_function *slots);

// Calls picket_take_restart for the Picket databases of connection.
bool picket_take_connection_restart(sqlite3 *connection, const abi_function *slots);

typedef bool statement_filter(const abi_function *slots, void *statement);

bool picket_has_unread_row(const abi_function *slots, void *statement);

// Reports whether connection has an unfinished write for which matches is true. It visits every
// prepared statement. The caller holds the mutex of connection.
bool picket_has_pending_write(sqlite3 *connection, const abi_function *slots,
                              statement_filter *matches);

// Reports whether this thread is within sqlite3_reset or sqlite3_finalize.
bool picket_is_ending_statement(const abi_function *slots);

// Is for a rollback hook. Reports whether the commit of a write with unread rows has failed within
// sqlite3_reset or sqlite3_finalize.
bool picket_is_dropped_commit(sqlite3 *connection, const abi_function *slots);

// The first is for a rollback hook, and the second for the profile event of statement. After a
// rollback, that calls picket_release_retained_lock.
void picket_expect_retained_lock(sqlite3 *connection, const abi_function *slots);
void picket_check_retained_lock(const abi_function *slots, void *statement);

// Sets a flag of this thread, by which a hook signals a wrapper, and returns its previous value.
bool picket_swap_thread_flag(bool value);

// The argument of hook is connection.
void picket_set_rollback_hook(sqlite3 *connection, const abi_function *slots, void (*hook)(void *));

sqlite3 *picket_get_connection(const abi_function *slots, void *statement);

// The context of callback is slots, because the VFS's trace hooks can be its caller. It has no
// effect if SQLite is built without tracing.
void picket_set_trace_callback(sqlite3 *connection, const abi_function *slots, unsigned mask,
                               abi_trace_callback callback);

#pragma GCC visibility pop

#endif
