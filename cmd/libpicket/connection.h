#ifndef PICKET_CONNECTION_H
#define PICKET_CONNECTION_H

#include "abi.h"

// Initializes a field of abi_routines from the variable slots.
#define LOAD_FIELD(result, name, parameters) .name = (result(*) parameters)slots[SLOT_##name],

typedef void sql_function(void *context, int argument_count, void **arguments);
typedef int create_function_routine(sqlite3 *, const char *name, int argument_count, int encoding,
                                    void *user_data, sql_function *, void *step, void *final,
                                    void (*destroy)(void *));

#pragma GCC visibility push(hidden)

// Adds the SQL function picket_last_error() to connection.
void picket_add_functions(sqlite3 *connection, const abi_function *slots);

// The automatic extension. It fails the open of a connection that was meant for the cluster but
// would store its commits elsewhere. In the shell it also adds the functions.
int picket_prepare_connection(sqlite3 *connection, char **message, const abi_function *slots);

#pragma GCC visibility pop

#endif
