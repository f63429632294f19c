// The xFullPathname, which keeps SQLite from sharing a cache between connections.
//
// SQLite looks a shared cache up by the result of xFullPathname alone. A connection that finds one
// calls no xOpen, so its mode, snapshot and config would be ignored. Without a match SQLite calls
// xFullPathname again, and passes that result to xOpen as the new cache's name. This second result
// gets a unique suffix, and so no lookup finds it. A private open has only one call.
//
// A shared in-memory database is listed under its bare name, so the lookup needs a suffix too. Only
// its call stack tells that call from the one of a private open.
#include <execinfo.h>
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

// The return addresses of a call, innermost first. The capacity allows for a VFS in an interpreter.
enum { MAX_CALLER_COUNT = 128 };
typedef struct {
    void *addresses[MAX_CALLER_COUNT];
    int count;
} call_stack;

static pthread_mutex_t probe_mutex = PTHREAD_MUTEX_INITIALIZER;
static call_stack probe_stack; // probe_mutex protects this and the next.
static bool needs_whole_stack;

// A return address in a copy of SQLite that only one of the two calls has on its stack.
typedef struct call_site {
    const void *address;
    bool is_lookup;
    const struct call_site *next;
} call_site;

static const call_site *_Atomic call_sites;

static void add_call_site(const void *address, bool is_lookup) {
    call_site *site = malloc(sizeof *site);
    if (site != NULL) {
        *site = (call_site){address, is_lookup, call_sites};
        call_sites = site;
    }
}

// Returns the stack of the first xFullPathname in an open with cache_flag.
static call_stack probe_open(const abi_routines *sqlite, int cache_flag) {
    sqlite3 *connection = NULL;
    probe_stack.count = 0;
    (void)sqlite->open_v2(probe_name, &connection, ABI_OPEN_READONLY | cache_flag, "picket");
    (void)sqlite->close(connection);
    return probe_stack;
}

static bool probe_call_sites(const abi_routines *sqlite, bool uses_whole_stack) {
    needs_whole_stack = uses_whole_stack;
    call_stack shared = probe_open(sqlite, ABI_OPEN_SHAREDCACHE);
    call_stack private = probe_open(sqlite, ABI_OPEN_PRIVATECACHE);
    for (int index = 0; index < shared.count && index < private.count; index++) {
        if (shared.addresses[index] != private.addresses[index]) {
            add_call_site(shared.addresses[index], true);
            add_call_site(private.addresses[index], false);
            return true;
        }
    }
    return false;
}

// Follows the registration. Without optimization, both calls have the same innermost address.
void picket_find_cache_lookup(const abi_routines *sqlite) {
    pthread_mutex_lock(&probe_mutex);
    if (!probe_call_sites(sqlite, false)) {
        (void)probe_call_sites(sqlite, true);
    }
    pthread_mutex_unlock(&probe_mutex);
}

static const call_site *find_call_site(const void *address) {
    const call_site *site = call_sites;
    while (site != NULL && site->address != address) {
        site = site->next;
    }
    return site;
}

// A VFS that wraps this one puts its own frames in between.
static bool is_cache_lookup(const void *caller) {
    const call_site *site = find_call_site(caller);
    call_stack stack;
    stack.count = site == NULL ? backtrace(stack.addresses, MAX_CALLER_COUNT) : 0;
    for (int index = 0; site == NULL && index < stack.count; index++) {
        site = find_call_site(stack.addresses[index]);
    }
    return site != NULL && site->is_lookup;
}

int picket_resolve_name(abi_vfs *base, const char *name, int capacity, char *output) {
    static _Atomic unsigned long long suffix_count;
    if (strcmp(name, probe_name) == 0) {
        probe_stack.addresses[0] = __builtin_return_address(0);
        probe_stack.count =
            needs_whole_stack ? backtrace(probe_stack.addresses, MAX_CALLER_COUNT) : 1;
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
