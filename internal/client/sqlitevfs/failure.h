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

// Reports whether the failed first use of an R*Tree has rolled back a write transaction of the
// connection of database. SQLite can ignore that error, and the connection stays failed.
bool picket_has_lost_writes(abi_file *database);

// Is false as long as picket_has_lost_writes is false for every database of the process.
extern _Atomic bool picket_may_have_lost_writes;

#pragma GCC visibility pop

#endif
