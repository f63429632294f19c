// The xFullPathname, which keeps SQLite from sharing a cache between connections.
//
// SQLite looks a shared cache up by the result of xFullPathname alone. A connection that finds one
// calls no xOpen, so its mode, snapshot and config would be ignored. Without a match SQLite calls
// xFullPathname again, and passes that result to xOpen as the new cache's name. This second result
// gets a unique suffix, and so no lookup finds it. A private open has only one call.
//
// A shared in-memory database is listed under its bare name, so the lookup needs a suffix too. Only
// its return address tells that call from the one of a private open.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"
#include "register.h"

static void ignore_open(void) {}

void (*picket_notify_open)(void) = ignore_open;

static __thread bool has_pending_name; // From xFullPathname until xOpen.

static int refuse_name(abi_vfs *base, const char *cause) {
    picket_notify_open();
    picket_log((picket_vfs *)base, ABI_CANTOPEN, cause);
    picket_set_thread_error(cause, strlen(cause) + 1);
    return ABI_CANTOPEN;
}

static const char probe_name[] = {NAME_SUFFIX_SEPARATOR, '?', NAME_SUFFIX_SEPARATOR, '\0'};
static const void *probe_caller; // probe_mutex protects it.
static pthread_mutex_t probe_mutex = PTHREAD_MUTEX_INITIALIZER;

// The return address of the lookup in each copy of SQLite.
typedef struct lookup_site {
    const void *address;
    const struct lookup_site *next;
} lookup_site;

static const lookup_site *_Atomic lookup_sites;

// Returns the address to which xFullPathname returns first in an open with cache_flag.
static const void *probe_open(const abi_routines *sqlite, int cache_flag) {
    sqlite3 *connection = NULL;
    probe_caller = NULL;
    (void)sqlite->open_v2(probe_name, &connection, ABI_OPEN_READONLY | cache_flag, "picket");
    (void)sqlite->close(connection);
    return probe_caller;
}

// Follows the registration. The addresses are equal without shared caches, or without optimization.
void picket_find_cache_lookup(const abi_routines *sqlite) {
    pthread_mutex_lock(&probe_mutex);
    const void *shared_caller = probe_open(sqlite, ABI_OPEN_SHAREDCACHE);
    const void *private_caller = probe_open(sqlite, ABI_OPEN_PRIVATECACHE);
    lookup_site *site =
        private_caller != NULL && shared_caller != private_caller ? malloc(sizeof *site) : NULL;
    if (site != NULL) {
        *site = (lookup_site){shared_caller, lookup_sites};
        lookup_sites = site;
    }
    pthread_mutex_unlock(&probe_mutex);
}

static bool is_cache_lookup(const void *caller) {
    const lookup_site *site = lookup_sites;
    while (site != NULL && site->address != caller) {
        site = site->next;
    }
    return site != NULL;
}

int picket_resolve_name(abi_vfs *base, const char *name, int capacity, char *output) {
    static _Atomic unsigned long long suffix_count;
    if (strcmp(name, probe_name) == 0) {
        probe_caller = __builtin_return_address(0);
        return ABI_CANTOPEN;
    }
    if (strchr(name, NAME_SUFFIX_SEPARATOR) != NULL) {
        return refuse_name(base, "invalid database name: it contains a control character");
    }
    if (strlen(name) >= (size_t)capacity / 2) { // SQLite appends suffixes too.
        return refuse_name(base, "invalid database name: it is too long");
    }
    if (has_pending_name || is_cache_lookup(__builtin_return_address(0))) {
        snprintf(output, capacity, "%s%c%llu", name, NAME_SUFFIX_SEPARATOR, ++suffix_count);
    } else {
        strcpy(output, name);
    }
    has_pending_name = true;
    return ABI_OK;
}

bool picket_take_pending_name(void) {
    bool was_pending = has_pending_name;
    has_pending_name = false;
    return was_pending;
}
