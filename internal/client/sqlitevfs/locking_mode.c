// PRAGMA locking_mode. In exclusive mode SQLite would call no method between transactions, and so
// read its page cache without the lease. So that mode is suspended for each transaction: the flag
// moves from the Pager to is_exclusive, and locks.c keeps the locks against the other connections
// of the process. Between transactions the flag is in the Pager, and SQLite runs the PRAGMA itself.
#include <string.h>
#include <strings.h>

#include "failure.h"
#include "glue.h"
#include "statement_kind.h"

// Set while this file runs a PRAGMA, which must reach SQLite unchanged.
static __thread bool is_nested;

static bool is_main(picket_file *file) {
    return picket_find_schema(file) == picket_get_schema(file, 0);
}

static bool has_exclusive_wal(const picket_file *file) {
    return file->wal != NULL && file->wal->is_exclusive;
}

bool picket_has_compile_option(picket_file *file, const char *option) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    return sqlite->compileoption_used != NULL && sqlite->compileoption_used(option);
}

// Reports whether an unqualified PRAGMA that reaches file would also reach an attached file, or
// with needs_transaction an attached Picket database that is inside a transaction.
static bool reaches_attachment(picket_file *file, bool needs_transaction) {
    for (picket_schema schema = {.next_index = FIRST_ATTACHED_INDEX};
         picket_find_next_schema(file, &schema);) {
        if (needs_transaction ? schema.file != NULL && schema.file->is_mode_suspended
                              : schema.is_persistent) {
            return is_main(file);
        }
    }
    return false;
}

static int answer_exclusive(picket_file *file, char **arguments) {
    arguments[0] = file->vfs->sqlite.mprintf("exclusive");
    return arguments[0] == NULL ? ABI_IOERR_NOMEM : ABI_OK;
}

static int set_exclusive_mode(picket_file *file, char **arguments) {
    sqlite_pager *pager = picket_get_pager(file);
    if (pager == NULL || file->is_reader) { // A reader has no lock to keep.
        arguments[2][0] = '?';              // SQLite treats an unknown mode as a query.
        return ABI_NOTFOUND;
    }
    file->follows_default = false;
    if (file->is_mode_suspended) {
        file->is_exclusive = true;
    } else if (reaches_attachment(file, true)) {
        pager->exclusiveMode = true;
    } else {
        return ABI_NOTFOUND;
    }
    return answer_exclusive(file, arguments);
}

// arguments are the result, the name and the value of the PRAGMA. SQLite runs it unless the VFS
// answers it. The file control does not say whether it names a schema.
int picket_handle_locking_mode(picket_file *file, char **arguments) {
    const char *value = arguments[2] != NULL ? arguments[2] : "";
    if (is_nested) {
        return ABI_NOTFOUND;
    }
    if (strcasecmp(value, "exclusive") == 0) {
        return set_exclusive_mode(file, arguments);
    }
    if (strcasecmp(value, "normal") == 0) {
        file->is_exclusive = has_exclusive_wal(file);
        if (reaches_attachment(file, false)) {
            return ABI_NOTFOUND;
        }
    }
    return has_exclusive_wal(file) || (file->is_mode_suspended && file->is_exclusive)
               ? answer_exclusive(file, arguments)
               : ABI_NOTFOUND;
}

static int read_mode(void *is_exclusive, int column_count, char **values, char **names) {
    if (values != NULL) { // PRAGMA empty_result_callbacks.
        *(bool *)is_exclusive = strcmp(values[0], "exclusive") == 0;
    }
    return ABI_OK;
}

// Handles PICKET_FCNTL_FOLLOW_DEFAULT_MODE. An unqualified NORMAL during a transaction of an
// attached database finds its flag cleared, and changes only the connection's default mode. If an
// authorizer refuses the query, the database keeps its mode.
int picket_follow_default_mode(picket_file *file) {
    bool has_default = file->follows_default;
    is_nested = true;
    (void)file->vfs->sqlite.exec(*file->connection, "PRAGMA locking_mode", read_mode, &has_default,
                                 NULL);
    is_nested = false;
    file->is_exclusive = has_default || !file->follows_default;
    file->follows_default = has_default;
    return ABI_OK;
}

// An unqualified EXCLUSIVE on a main database that is not on Picket reaches no method of this VFS,
// and sets the flag also during a transaction. Reports whether that has happened.
bool picket_reclaim_exclusive_mode(picket_file *file) {
    if (!file->is_mode_suspended || !file->pager->exclusiveMode) {
        return false;
    }
    file->pager->exclusiveMode = false;
    file->is_exclusive = file->follows_default = !file->is_reader;
    return true;
}

// Reports whether SQLite has ended a transaction with the flag set, and so without xUnlock. A later
// PRAGMA may have cleared the flag again.
static bool has_hidden_end(picket_file *file) {
    return file->is_mode_suspended && file->has_first_page && file->wal == NULL &&
           file->vfs->sqlite.txn_state(*file->connection, picket_find_schema(file)) == ABI_TXN_NONE;
}

// Returns the code after which sqlite3_step rolls back and repeats its statement.
int picket_restart_statement(picket_file *file) {
    file->is_restarting = true;
    return ABI_SCHEMA;
}

bool picket_take_restart(abi_file *database) {
    picket_file *file = picket_unwrap_database(database);
    bool is_restarting = file != NULL && file->is_restarting;
    if (is_restarting) {
        file->is_restarting = false;
    }
    return is_restarting;
}

// Makes SQLite end such transactions in normal mode, which it does after a failure to start one and
// after a failure to get a page. SQLITE_SCHEMA then restarts the statement, which takes new locks.
// SQLite restarts a preparation only once, so this covers the whole connection.
static int complete_hidden_ends(picket_file *file) {
    const uint32_t invalid_page_number = UINT32_MAX; // It exceeds every max_page_count.
    for (picket_schema schema = {0}; picket_find_next_schema(file, &schema);) {
        if (schema.file == NULL || !has_hidden_end(schema.file)) {
            continue;
        }
        if (schema.pager == NULL) {
            return CALL_ENGINE(file->vfs, OP_REFUSE_PAGER_LAYOUT);
        }
        picket_reclaim_exclusive_mode(schema.file);
        if (schema.pager->eState == PAGER_READER) {
            void *page;
            (void)schema.file->original_getter(schema.pager, invalid_page_number, &page, 0);
        }
    }
    return picket_restart_statement(file);
}

// Reports whether the next transaction can continue a hidden one. Its shared lock has kept every
// commit of the process out, and the lease all others. The backup API could not restart.
static bool can_keep_lock(picket_file *file) {
    return !file->is_reader && file->state->claims.level == ABI_LOCK_SHARED &&
           picket_is_current(file) && picket_has_lease(file);
}

// Each transaction starts by getting page 1, also if SQLite has it in its cache.
static int get_page(sqlite_pager *pager, uint32_t page_number, void **page, int flags) {
    picket_file *file = picket_unwrap_database(pager->fd);
    if (page_number == 1 && has_hidden_end(file) && !can_keep_lock(file)) {
        return complete_hidden_ends(file);
    }
    file->has_first_page |= page_number == 1;
    picket_reclaim_exclusive_mode(file);
    return file->original_getter(pager, page_number, page, flags);
}

// SQLite resets the getter after an I/O error.
int picket_replace_page_getter(picket_file *file, sqlite_page_getter *getter, bool is_required) {
    if (file->pager->xGet == getter) {
        return ABI_OK;
    }
    if (picket_has_compile_option(file, "TEST")) {
        return is_required ? CALL_ENGINE(file->vfs, OP_REFUSE_PAGER_LAYOUT) : ABI_OK;
    }
    file->original_getter = file->pager->xGet;
    file->pager->xGet = getter;
    return ABI_OK;
}

// An unqualified NORMAL does not change even the default mode, if EXCLUSIVE was set by name.
static int handle_trace_event(unsigned event, void *context, void *subject, void *detail) {
    picket_file *file = context;
    picket_trace_hook hook = file->mode_hook; // The application's callback can close file.
    if (event == ABI_TRACE_STMT && picket_is_unqualified_normal_mode(hook.sqlite->sql(subject))) {
        file->is_exclusive = has_exclusive_wal(file);
    }
    picket_forward_trace_event(&hook, event, subject, detail);
    return 0;
}

// Precedes each transaction, and may be repeated at its start.
int picket_suspend_exclusive_mode(picket_file *file) {
    file->is_restarting = false;
    if (file->is_mode_suspended) {
        // With nolock=1 the mode stays suspended, because SQLite never calls xUnlock.
        file->has_first_page &= !file->pager->noLock;
        picket_reclaim_exclusive_mode(file);
        return has_hidden_end(file) ? complete_hidden_ends(file) : ABI_OK;
    }
    bool has_attachments = picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL;
    bool has_foreign_main = has_attachments && picket_has_foreign_main(file);
    sqlite_pager *pager = picket_get_pager(file);
    if (pager == NULL) { // That is safe only if set_exclusive_mode declines every way to set it.
        return has_foreign_main || picket_has_compile_option(file, "DEFAULT_LOCKING_MODE=1")
                   ? CALL_ENGINE(file->vfs, OP_REFUSE_PAGER_LAYOUT)
                   : ABI_OK;
    }
    // sqlite3_deserialize can replace a Picket main database during the transaction.
    bool is_attached = has_attachments && !is_main(file);
    int code = is_attached ? picket_replace_page_getter(file, get_page, has_foreign_main) : ABI_OK;
    if (code != ABI_OK) {
        return code;
    }
    file->is_mode_suspended = true;
    file->has_first_page = false;
    file->is_exclusive = pager->exclusiveMode && !file->is_reader;
    file->follows_default &= file->is_exclusive;
    pager->exclusiveMode = false;
    if (file->is_exclusive && is_attached) {
        // A statement resets the call count of the busy handler, which this call restores.
        file->vfs->sqlite.file_control(*file->connection, picket_find_schema(file),
                                       PICKET_FCNTL_FOLLOW_DEFAULT_MODE, NULL);
    }
    if (file->is_exclusive && is_attached && !file->follows_default) {
        picket_remove_trace_hook(&file->mode_hook);
        (void)picket_install_trace_hook(&file->mode_hook, &file->vfs->sqlite, *file->connection,
                                        (picket_trace_target){handle_trace_event, file});
    }
    file->is_exclusive |= has_exclusive_wal(file);
    return ABI_OK;
}

// Follows each transaction, and each failure to start one.
void picket_resume_exclusive_mode(picket_file *file) {
    if (file->is_mode_suspended) {
        picket_reclaim_exclusive_mode(file);
        file->pager->exclusiveMode = file->is_exclusive;
        file->is_mode_suspended = false;
        picket_remove_trace_hook(&file->mode_hook);
    }
}
