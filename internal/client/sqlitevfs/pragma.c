// SQLITE_FCNTL_PRAGMA.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

#include "glue.h"
#include "serialize.h"

// Returns an error if a Picket database of file's connection has failed.
static int check_connection(picket_file *file) {
    int code = ABI_OK;
    for (picket_schema schema = {0}; code == ABI_OK && picket_find_next_schema(file, &schema);) {
        if (schema.file != NULL && !picket_may_bypass_engine(schema.file)) {
            code = CALL_FILE(schema.file, OP_CHECK_FAILURE);
        }
    }
    return code;
}

// To leave WAL mode, SQLite takes the exclusive lock without a transaction that would reopen a
// file.
static int restore_wal_sessions(picket_file *file) {
    int code = ABI_OK;
    for (picket_schema schema = {0}; code == ABI_OK && picket_find_next_schema(file, &schema);) {
        if (schema.file != NULL && schema.file->wal != NULL) {
            code = picket_restore_session(schema.file);
        }
    }
    return code;
}

// Reports whether the PRAGMA called name answers from page 1 without a call of the pager.
static bool reads_header(const char *name) {
    static const char *const names[] = {"user_version", "application_id", "schema_version",
                                        "freelist_count", "page_count"};
    bool is_found = false;
    for (size_t index = 0; index < sizeof names / sizeof *names; index++) {
        is_found |= strcasecmp(name, names[index]) == 0;
    }
    return is_found;
}

// A statement that outlasts a failed commit keeps that commit's page 1 in the page cache.
static bool may_have_failed_header(picket_file *file) {
    const sqlite_pager *pager = picket_get_pager(file);
    return pager != NULL && (pager->eState == PAGER_ERROR ||
                             (file->wal != NULL && file->wal->held_slots != 0 &&
                              pager->eState == PAGER_READER && picket_has_divergent_index(file)));
}

// arguments are the result, the name and the value of a PRAGMA statement.
int picket_handle_pragma(picket_file *file, char **arguments) {
    char *name = arguments[1], *value = arguments[2];
    if (reads_header(name) && may_have_failed_header(file)) {
        arguments[0] = file->vfs->sqlite.mprintf(
            "%s is unavailable while a statement outlasts a failed transaction: reset it", name);
        return ABI_IOERR;
    }
    int await_code = picket_await_counter(file, name);
    if (await_code != ABI_OK) {
        return await_code;
    }
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL && value[0] != '\0' &&
        strncasecmp(value, "off", strlen(value)) == 0) {
        // SQLite treats an unknown mode as a query, and so answers with the mode in force.
        value[0] = '?';
        int code = CALL_FILE(file, OP_REPORT_JOURNAL_OFF);
        return code == ABI_WARNING ? ABI_NOTFOUND : code;
    }
    // Without locks, SQLite would not fail with SQLITE_READONLY at a change to or from WAL mode.
    // The PRAGMA may also be meant for an attached database.
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL && value[0] != '\0' &&
        file->has_enabled_locks && picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL) {
        value[0] = '?';
        return ABI_NOTFOUND;
    }
    if (strcasecmp(name, "journal_mode") == 0 && value != NULL) {
        int code = restore_wal_sessions(file);
        return code == ABI_OK ? ABI_NOTFOUND : code;
    }
    if (strcasecmp(name, "locking_mode") == 0) {
        return picket_handle_locking_mode(file, arguments);
    }
    if (strcasecmp(name, "page_count") == 0) {
        return picket_prepare_serialization(file);
    }
    if (strcasecmp(name, "picket_check_connection") == 0) {
        int code = check_connection(file);
        if (code == ABI_OK) {
            // The result also names the column. Python reports a NULL name as MemoryError.
            arguments[0] = file->vfs->sqlite.mprintf("ok");
        }
        return code;
    }
    if (strncasecmp(name, "picket_", strlen("picket_")) != 0) {
        return ABI_NOTFOUND;
    }
    char *text = calloc(1, PRAGMA_CAPACITY); // The host's thread may have a small stack.
    if (text == NULL) {
        return ABI_IOERR_NOMEM;
    }
    strncpy(text, name, PRAGMA_CAPACITY - 1);
    // A reopen would wait for the lease, and its file knows no earlier error.
    bool is_last_error = strcasecmp(name, "picket_last_error") == 0;
    bool needs_engine = !is_last_error || LOAD(*file->session_status) == SESSION_ACTIVE;
    int code = needs_engine ? picket_restore_session(file) : ABI_OK;
    if (code == ABI_OK && needs_engine) {
        code = CALL_FILE(file, OP_RUN_PRAGMA, .payload = text, .size = PRAGMA_CAPACITY);
    }
    bool has_no_answer = code != ABI_OK || !needs_engine || text[0] == '\0';
    if (is_last_error && (file->has_failed_reopen || (has_no_answer && file->channel != NULL))) {
        snprintf(text, PRAGMA_CAPACITY, "%s", file->last_cause != NULL ? file->last_cause : "");
        code = ABI_OK;
    }
    if (code == ABI_OK || (code == ABI_ERROR && text[0] != '\0')) {
        arguments[0] = file->vfs->sqlite.mprintf("%s", text);
    }
    free(text);
    return code;
}
