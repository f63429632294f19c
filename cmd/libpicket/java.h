// Failed commits that sqlite-jdbc drops. java.c describes them.
#ifndef PICKET_JAVA_H
#define PICKET_JAVA_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

bool picket_is_java_host(void);

// Reports whether the calling connection of sqlite-jdbc has left autocommit mode.
bool picket_has_java_transaction(void);

// Reports whether the caller is the BEGIN or the COMMIT with which sqlite-jdbc follows each
// finished statement in autocommit mode.
bool picket_is_ensuring_autocommit(void);

// Returns the result that sqlite-jdbc gets for a step of statement that has failed with code.
int picket_replace_failed_begin(const abi_function *slots, void *statement, int code);

void picket_watch_java_connection(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
