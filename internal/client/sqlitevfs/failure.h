// The state of the VFS from which the extension's checks of its host recognize a failure.
#ifndef PICKET_FAILURE_H
#define PICKET_FAILURE_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Counts the reads of databases, and the calls that prepare them, that have failed with
// SQLITE_IOERR. It excludes writes, checkpoints and closes, which can fail after a commit.
extern _Atomic unsigned long picket_failure_count;

// Is called, unless it is NULL, after each such failure has been logged.
extern void (*_Atomic picket_notify_read_failure)(void);

// Reports, once, whether database has just answered SQLITE_SCHEMA to make SQLite repeat a
// statement.
bool picket_take_restart(abi_file *database);

// Is false only if the write transaction of database has changed no page.
bool picket_has_changed_database(abi_file *database);

// Is called, unless it is NULL, when the failed first use of an R*Tree rolls back a write
// transaction of connection. If the statement does not then access that table, it succeeds.
extern void (*_Atomic picket_notify_hidden_rollback)(sqlite3 *connection);

// The number of connections that have not ended a transaction with a failure.
extern _Atomic int picket_failed_transaction_count;

// Reports whether the connector that calls SQLite assumes an open transaction. Each write is then
// refused until its ROLLBACK. It is NULL if the host's connectors ask SQLite.
extern bool (*picket_host_assumes_transaction)(void);

// Is for a rollback hook. The VFS sees only the failures of a Picket database itself, but a
// connector that assumes a transaction needs the same rules after every other rollback by SQLite.
void picket_record_rollback(const abi_routines *sqlite, sqlite3 *connection);

// Follows a change of the application's trace callback, under the mutex of connection.
void picket_restore_failure_watch(const abi_routines *sqlite, sqlite3 *connection);

// Precedes a connector's own check for an open transaction. sql is its next statement, or NULL if
// that is unknown. requires_rollback says that the connector assumes an open transaction. The
// caller holds the mutex of connection.
void picket_announce_statement(const abi_routines *sqlite, sqlite3 *connection, const char *sql,
                               bool requires_rollback);

// Runs a read of each database that has a read transaction. In autocommit mode, that ends those
// transactions unless SQLite counts another reader.
void picket_end_read_transactions(const abi_routines *sqlite, sqlite3 *connection);

// Follows a statement that may have failed to commit, under the mutex of connection. It can replace
// the error of connection.
void picket_release_retained_lock(const abi_routines *sqlite, sqlite3 *connection);

#pragma GCC visibility pop

#endif
