// Writes that the extension has rolled back while their RETURNING rows were unread. SQLite still
// returns those rows, and ends such a statement without an error.
#ifndef PICKET_REVOKED_WRITE_H
#define PICKET_REVOKED_WRITE_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Rolls back the transaction of connection, and records its unfinished writes. The caller holds the
// mutex of connection, and calls picket_take_revoked_write at the end of each statement.
void picket_revoke_pending_writes(sqlite3 *connection, const abi_function *slots);

// Reports, once, whether picket_revoke_pending_writes has recorded statement.
bool picket_take_revoked_write(void *statement);

#pragma GCC visibility pop

#endif
