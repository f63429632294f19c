// The open of a main database file. open.go decides which opens are accepted.
#ifndef PICKET_OPEN_H
#define PICKET_OPEN_H

#include <stdint.h>

#include "abi.h"

// The role of a database in its connection. SQLite reveals it only after xOpen.
typedef enum { ROLE_UNKNOWN, ROLE_MAIN, ROLE_ATTACHED } picket_role;

typedef struct {
    const abi_routines *sqlite;
    const char *name; // The argument of xOpen, which also holds the URI parameters.
    int flags;
    picket_role role;
    uintptr_t main_handle; // Of the connection's main database for ROLE_ATTACHED, or 0.
} picket_open_request;

#endif
