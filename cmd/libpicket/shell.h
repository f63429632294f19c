// Failures after which the sqlite3 shell would continue, and exit with 0.
#ifndef PICKET_SHELL_H
#define PICKET_SHELL_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Reports whether the shell has opened loader, the connection that is loading the extension. If so,
// it begins to retain the last line that the shell prints to stderr, for picket_take_failed_open.
bool picket_detect_shell(sqlite3 *loader, const abi_function *slots);

// Reports whether picket_detect_shell has returned true.
bool picket_is_shell(void);

// Is for an open of a Picket database outside a statement, and so in a dot-command.
void picket_find_shell_functions(void);

// Reports, once, whether that line is the failure to open a URI with vfs=picket.
bool picket_take_failed_open(void);

// Makes the shell exit with 1 if a COMMIT fails that a dot-command runs on connection, or if
// writes to a Picket database have joined the transaction that this has left open.
void picket_watch_shell_commits(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
