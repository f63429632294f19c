// Failed commits in the methods of Python's sqlite3. python.c describes them.
#ifndef PICKET_PYTHON_H
#define PICKET_PYTHON_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Makes the close and fetch methods of Blob and Cursor raise an exception for a failed commit.
// Unless holds_gil is true, that takes effect when Python's main thread next runs.
void picket_wrap_python_methods(bool holds_gil);

// Records a failed commit for the wrapped method that this thread is in, if any. It does not call
// Python, so the caller may hold SQLite's mutex.
void picket_record_python_failure(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
