// Failed commits in the methods of better-sqlite3 and node:sqlite. node.c describes them.
#ifndef PICKET_NODE_H
#define PICKET_NODE_H

#include "abi.h"

#pragma GCC visibility push(hidden)

// Makes the failed commits of connection throw. slots must be those of better-sqlite3.
void picket_watch_node_connection(sqlite3 *connection, const abi_function *slots);

// Does the same if this thread is within a method of node:sqlite.
void picket_watch_builtin_connection(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
