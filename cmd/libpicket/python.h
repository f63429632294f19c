// Failed commits in the methods of Python's sqlite3. python.c describes them.
#ifndef PICKET_PYTHON_H
#define PICKET_PYTHON_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Reports whether Python is running, and this thread holds the GIL. Any thread may call it.
bool picket_holds_gil(void);

// Makes the methods of Blob and Cursor that drop a commit's result raise an exception for it.
// Unless holds_gil is true, that is pending until Python's main thread next runs, or until
// picket_finish_wrapping.
void picket_wrap_python_methods(bool holds_gil);

bool picket_is_wrapping_pending(void);

// Takes the GIL and wraps the methods. The caller must hold no lock that another thread can want.
void picket_finish_wrapping(void);

// Records a failed commit for the wrapped method that this thread is in, if any. It does not call
// Python, so the caller may hold SQLite's mutex.
void picket_record_python_failure(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
