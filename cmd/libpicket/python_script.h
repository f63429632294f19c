// Runs the statements of Cursor.executescript before Python 3.11.
#ifndef PICKET_PYTHON_SCRIPT_H
#define PICKET_PYTHON_SCRIPT_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

// Runs each statement of sql on a Connection object, and discards its rows. It needs the GIL, and
// returns false with an exception at the first failure.
bool picket_run_script(void *connection, const char *sql);

#pragma GCC visibility pop

#endif
