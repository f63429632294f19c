// Failed commits in the methods of Python's sqlite3. python.c describes them.
#ifndef PICKET_PYTHON_H
#define PICKET_PYTHON_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

// Makes the methods that drop a commit's result raise an exception for it. Any thread may call it.
// If that holds no GIL and is not in a statement of a Python thread, the change is pending until
// Python's main thread next runs, or until picket_finish_wrapping.
void picket_wrap_python_methods(bool is_in_statement);

bool picket_is_wrapping_pending(void);

// Takes the GIL and wraps the methods. The caller must hold no lock that another thread can want.
void picket_finish_wrapping(void);

#pragma GCC visibility pop

#endif
