// The PRAGMAs that answer from page 1 without a call of the pager.
//
// A statement that outlasts a failed commit keeps that commit's page 1 in the page cache. pragma.c
// then refuses their preparation, so none that was prepared before the failure may run as it is.
#define _GNU_SOURCE
#include <string.h>

#include "glue.h"

static const char *const names[] = {"user_version", "application_id", "schema_version",
                                    "freelist_count", "page_count"};

bool picket_is_header_pragma(const char *name) {
    bool is_found = false;
    for (size_t index = 0; index < sizeof names / sizeof *names; index++) {
        is_found |= strcasecmp(name, names[index]) == 0;
    }
    return is_found;
}

// A false match costs only a preparation. sqlite3_column_name could clear SQLite's SQLITE_NOMEM.
static bool may_be_header_pragma(const abi_routines *sqlite, sqlite3_stmt *statement) {
    const char *sql = sqlite->sql(statement);
    bool is_found = false;
    for (size_t index = 0; sql != NULL && index < sizeof names / sizeof *names; index++) {
        is_found |= strcasestr(sql, names[index]) != NULL;
    }
    return is_found;
}

// Two adjacent fields of SQLite's private sqlite3 structure.
typedef struct {
    abi_authorizer callback;
    void *context;
} authorizer_fields;

enum { SEARCH_SIZE = 672 }; // The fields end before offset 600, and the structure after 700.

// It stays installed only for an unknown layout, where the application's rules are lost.
static int deny_action(void *context, int action, const char *first, const char *second,
                       const char *schema, const char *trigger) {
    return ABI_DENY;
}

// Only a new authorizer makes SQLite prepare each statement again without aborting those that are
// running. SQLite has no getter for the previous one, so this takes its fields from a copy.
static void expire_statements(const abi_routines *sqlite, sqlite3 *connection) {
    unsigned char *fields = (unsigned char *)connection, original[SEARCH_SIZE];
    authorizer_fields probe = {deny_action, original};
    memcpy(original, fields, SEARCH_SIZE);
    sqlite->set_authorizer(connection, probe.callback, probe.context);
    unsigned char *match = memmem(fields, SEARCH_SIZE, &probe, sizeof probe);
    if (match != NULL) {
        memcpy(match, original + (match - fields), sizeof probe);
    }
}

// Is for a failure that can make SQLite roll back.
void picket_expire_header_pragmas(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    for (sqlite3_stmt *statement = NULL;
         sqlite->set_authorizer != NULL &&
         (statement = sqlite->next_stmt(*file->connection, statement));) {
        if (may_be_header_pragma(sqlite, statement)) {
            expire_statements(sqlite, *file->connection);
            return;
        }
    }
}
