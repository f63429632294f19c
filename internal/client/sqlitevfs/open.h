// The name of a main database file.
#ifndef PICKET_OPEN_H
#define PICKET_OPEN_H

#include <stdint.h>

#include "abi.h"

// Starts the suffix that pathname.c adds to a name. No valid name contains it.
enum { NAME_SUFFIX_SEPARATOR = '\t' };

void picket_find_cache_lookup(const abi_routines *sqlite);
int picket_resolve_name(abi_vfs *base, const char *name, int capacity, char *output)
    __attribute__((visibility("hidden")));

// Returns the number of opens that literal_uri.c has refused.
uint64_t picket_get_literal_uri_count(void) __attribute__((visibility("hidden")));

#endif
