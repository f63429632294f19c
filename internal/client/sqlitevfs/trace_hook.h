// A temporary trace callback that keeps the application's. The caller holds the connection's mutex.
#ifndef PICKET_TRACE_HOOK_H
#define PICKET_TRACE_HOOK_H

#include <stdbool.h>

#include "abi.h"

// Two adjacent fields of SQLite's private sqlite3 structure.
typedef struct {
    abi_trace_callback callback;
    void *context;
} picket_trace_target;

typedef struct {
    const abi_routines *sqlite;
    picket_trace_target *target; // In the connection, as is mask. NULL before the installation.
    unsigned char *mask;
    picket_trace_target own_target, previous_target;
    unsigned char previous_mask;
} picket_trace_hook;

#pragma GCC visibility push(hidden)

// Returns a bit set of the picket_statement_kind of each running statement.
unsigned picket_find_running_kinds(const abi_routines *sqlite, sqlite3 *connection);

// Makes SQLite call own_target at the start of each statement, and for the application's events.
// Returns false if SQLite is built without tracing, and during VACUUM. A connection can have
// several hooks, which are removed in any order. hook must keep its address until then.
bool picket_install_trace_hook(picket_trace_hook *hook, const abi_routines *sqlite,
                               sqlite3 *connection, picket_trace_target own_target);

// It is false once the application has set another callback.
bool picket_is_trace_hook_installed(const picket_trace_hook *hook);

void picket_remove_trace_hook(picket_trace_hook *hook);

// Passes an event to the application's callback, if that has requested it.
void picket_forward_trace_event(const picket_trace_hook *hook, unsigned event, void *subject,
                                void *detail);

// Reports whether SAVEPOINT, and not BEGIN, has begun the transaction of the hook's connection.
bool picket_has_savepoint_transaction(const picket_trace_hook *hook);

#pragma GCC visibility pop

#endif
