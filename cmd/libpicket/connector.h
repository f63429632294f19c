// The reports of failed commits that a connector would drop. connector.c describes them.
#ifndef PICKET_CONNECTOR_H
#define PICKET_CONNECTOR_H

#include "abi.h"

#pragma GCC visibility push(hidden)

// Sets the rollback hook of a new connection, if the host is Python or Node.js. In Python it
// may take the GIL, so only the automatic extension may call it.
void picket_watch_rollbacks(sqlite3 *connection, const abi_function *slots);

// Sets the rollback hook of the connection that is loading the extension. It keeps a hook that
// another connector may have set.
void picket_watch_loader(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
