// Failed commits in the methods of better-sqlite3 and node:sqlite. node.c describes them.
#ifndef PICKET_NODE_H
#define PICKET_NODE_H

#include "abi.h"

#pragma GCC visibility push(hidden)

// Makes the failed commits of connection throw, if this thread is within a method of a connector.
void picket_watch_node_connection(sqlite3 *connection, const abi_function *slots);

#pragma GCC visibility pop

#endif
