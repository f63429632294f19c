// A connection has one trace callback, and SQLite has no getter for it. So the installation finds
// the fields that sqlite3_trace_v2 changes, and takes their previous values from a copy.
#include "trace_hook.h"

#include <string.h>

#include "statement_kind.h"

enum { SEARCH_SIZE = 448 }; // The fields end before offset 300, and the structure after 700.

// The private flags of sqlite3_trace and sqlite3_profile, and a mask that no statement sees.
enum { LEGACY_TRACE_FLAG = 0x40, LEGACY_PROFILE_FLAG = 0x80, PROBE_MASK = 0x2e };

static int dispatch_event(unsigned event, void *hook, void *subject, void *detail) {
    picket_trace_target target = ((picket_trace_hook *)hook)->own_target;
    return target.callback(event, target.context, subject, detail);
}

unsigned picket_find_running_kinds(const abi_routines *sqlite, sqlite3 *connection) {
    unsigned kinds = 0;
    for (sqlite3_stmt *statement = NULL; (statement = sqlite->next_stmt(connection, statement));) {
        if (sqlite->stmt_busy(statement)) {
            kinds |= 1u << picket_classify_statement(sqlite->sql(statement));
        }
    }
    return kinds;
}

bool picket_install_trace_hook(picket_trace_hook *hook, const abi_routines *sqlite,
                               sqlite3 *connection, picket_trace_target own_target) {
    *hook = (picket_trace_hook){.sqlite = sqlite, .own_target = own_target};
    picket_trace_target target = {dispatch_event, hook};
    unsigned char *fields = (unsigned char *)connection, original[SEARCH_SIZE], probed[SEARCH_SIZE];
    memcpy(original, fields, SEARCH_SIZE);
    // VACUUM clears the mask, and afterwards restores the one that it has found.
    if (sqlite->trace_v2 == NULL ||
        picket_find_running_kinds(sqlite, connection) & 1u << STATEMENT_VACUUM ||
        sqlite->trace_v2(connection, PROBE_MASK, target.callback, target.context) != ABI_OK) {
        return false;
    }
    memcpy(probed, fields, SEARCH_SIZE);
    sqlite->trace_v2(connection, ABI_TRACE_STMT, target.callback, target.context);
    for (size_t offset = 1; offset + sizeof target <= SEARCH_SIZE; offset++) {
        if (hook->mask == NULL && probed[offset] == PROBE_MASK &&
            fields[offset] == ABI_TRACE_STMT) {
            hook->mask = fields + offset;
            hook->previous_mask = original[offset];
        } else if (hook->mask != NULL && memcmp(fields + offset, &target, sizeof target) == 0) {
            hook->target = (picket_trace_target *)(fields + offset);
            memcpy(&hook->previous_target, original + offset, sizeof target);
            *hook->mask |= hook->previous_mask & ~LEGACY_TRACE_FLAG;
            return true;
        }
    }
    sqlite->trace_v2(connection, 0, NULL, NULL);
    return false;
}

// The fields that lead to a hook: those of the connection, or of the hook in front of it.
typedef struct {
    picket_trace_target *target;
    unsigned char *mask;
} hook_link;

// The result's target is NULL unless hook is installed.
static hook_link find_link(const picket_trace_hook *hook) {
    hook_link link = {hook->target, hook->mask};
    while (link.target != NULL && link.target->callback == dispatch_event) {
        picket_trace_hook *next = link.target->context;
        if (next == hook) {
            return link;
        }
        link = (hook_link){&next->previous_target, &next->previous_mask};
    }
    return (hook_link){0};
}

bool picket_is_trace_hook_installed(const picket_trace_hook *hook) {
    return find_link(hook).target != NULL;
}

void picket_remove_trace_hook(picket_trace_hook *hook) {
    hook_link link = find_link(hook);
    if (link.target != NULL) {
        *link.target = hook->previous_target;
        *link.mask =
            (hook->previous_mask & ~LEGACY_PROFILE_FLAG) | (*link.mask & LEGACY_PROFILE_FLAG);
    }
    hook->target = NULL;
}

void picket_forward_trace_event(const picket_trace_hook *hook, unsigned event, void *subject,
                                void *detail) {
    picket_trace_target target = hook->previous_target;
    if (hook->previous_mask & event) {
        target.callback(event, target.context, subject, detail);
    } else if (event == ABI_TRACE_STMT && hook->previous_mask & LEGACY_TRACE_FLAG) {
        const abi_routines *sqlite = hook->sqlite;
        char *text = detail == sqlite->sql(subject) ? sqlite->expanded_sql(subject) : NULL;
        ((void (*)(void *, const char *))(abi_function)target.callback)(
            target.context, text != NULL ? text : detail);
        sqlite->free(text);
    }
}

// From SQLite 3.39 to 3.55, isTransactionSavepoint precedes mTrace.
bool picket_has_savepoint_transaction(const picket_trace_hook *hook) { return hook->mask[-1] != 0; }
