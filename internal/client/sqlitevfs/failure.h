// The state of the VFS from which the extension's checks of its host recognize a failure.
#ifndef PICKET_FAILURE_H
#define PICKET_FAILURE_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Counts the reads of databases, and the calls that prepare them, that have failed with
// SQLITE_IOERR. It excludes writes, checkpoints and closes, which can fail after a commit.
extern _Atomic unsigned long picket_failure_count;

// Reports, once, whether database has just answered SQLITE_SCHEMA to make SQLite repeat a
// statement.
bool picket_take_restart(abi_file *database);

// Is called, unless it is NULL, when the failed first use of an R*Tree rolls back a write
// transaction of connection. If the statement does not then access that table, it succeeds.
extern void (*_Atomic picket_notify_hidden_rollback)(sqlite3 *connection);

#pragma GCC visibility pop

#endif
