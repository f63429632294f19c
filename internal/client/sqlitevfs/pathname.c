// The xFullPathname, which keeps SQLite from sharing a cache between connections.
//
// SQLite looks a shared cache up by the result of xFullPathname alone. A connection that finds one
// calls no xOpen, so its mode, snapshot and config would be ignored. Without a match SQLite calls
// xFullPathname again, and passes that result to xOpen as the new cache's name. This second result
// gets a unique suffix, and so no lookup finds it. A private open has only one call.
#include <stdio.h>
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

int picket_resolve_name(abi_vfs *base, const char *name, int capacity, char *output) {
    static _Atomic unsigned long long suffix_count;
    if (strchr(name, NAME_SUFFIX_SEPARATOR) != NULL) {
        return refuse_name(base, "invalid database name: it contains a control character");
    }
    if (strlen(name) >= (size_t)capacity / 2) { // SQLite appends suffixes too.
        return refuse_name(base, "invalid database name: it is too long");
    }
    if (has_pending_name) {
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
