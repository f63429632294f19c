// The open of a main database file. open.go decides which opens are accepted.
#ifndef PICKET_OPEN_H
#define PICKET_OPEN_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

// The role of a database in its connection. SQLite reveals it only after xOpen.
typedef enum { ROLE_UNKNOWN, ROLE_MAIN, ROLE_ATTACHED } picket_role;

// Starts the suffix that pathname.c adds to a name. No valid name contains it.
enum { NAME_SUFFIX_SEPARATOR = '\t' };

typedef struct {
    const abi_routines *sqlite;
    const char *name; // The argument of xOpen, which also holds the URI parameters.
    int flags;
    picket_role role;
    bool is_in_destructor; // The caller runs exit, which has passed this library's destructors.
    const uintptr_t *main_handle; // Of the connection's main database for ROLE_ATTACHED, or NULL.
} picket_open_request;

int picket_resolve_name(abi_vfs *base, const char *name, int capacity, char *output)
    __attribute__((visibility("hidden")));

// Returns the number of opens that literal_uri.c has refused.
uint64_t picket_get_literal_uri_count(void) __attribute__((visibility("hidden")));

#endif
