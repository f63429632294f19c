#ifndef PICKET_HOST_DETECTION_H
#define PICKET_HOST_DETECTION_H

#include "abi.h"

#pragma GCC visibility push(hidden)

// Prepares a new connection, if the host is a known one. In Python it may
// take the GIL, so only the automatic extension may call it.
void picket_watch_new_connection(sqlite3 *connection, const abi_function *slots);

// Prepares the host, and the connection that is loading the extension.
void picket_watch_loader(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
