// The xFullPathname, which keeps SQLite from sharing a cache between connections.
//
// SQLite looks a shared cache up by the result of xFullPathname alone. A connection that finds one
// calls no xOpen, so its mode, snapshot and config would be ignored. A shared in-memory database is
// listed there too, under its bare name. Without a match SQLite calls xFullPathname again, and
// passes that result to xOpen as the new cache's name. So the first result gets a constant suffix,
// and the second a unique one. A private open has only the first call, and xOpen cuts its suffix.
#include <stdio.h>
#include <string.h>

#include "glue.h"
#include "register.h"

static const char lookup_suffix[] = {NAME_SUFFIX_SEPARATOR, NAME_SUFFIX_KEY, NAME_SUFFIX_SEPARATOR,
                                     '1', '\0'};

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
        snprintf(output, capacity, "%s%s", name, lookup_suffix);
    }
    has_pending_name = true;
    return ABI_OK;
}

// name is the argument of xOpen, SQLite's own copy. Its parameters and its journal's name follow it
// and cannot move, so the suffix becomes a first parameter.
void picket_remove_lookup_suffix(const char *name) {
    has_pending_name = false;
    char *suffix = strchr(name, NAME_SUFFIX_SEPARATOR);
    if (suffix != NULL && strcmp(suffix, lookup_suffix) == 0) {
        suffix[0] = suffix[2] = '\0';
    }
}
