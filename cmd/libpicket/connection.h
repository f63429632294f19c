#ifndef PICKET_CONNECTION_H
#define PICKET_CONNECTION_H

#include "abi.h"

#pragma GCC visibility push(hidden)

// Adds the SQL function picket_last_error() to connection.
void picket_add_functions(sqlite3 *connection, const abi_function *slots);

// The automatic extension. It fails the open of a connection that was meant for the cluster but
// would store its commits elsewhere. In the shell it also adds the functions.
int picket_prepare_connection(sqlite3 *connection, char **message, const abi_function *slots);

#pragma GCC visibility pop

#endif
