// PRAGMA locking_mode. In exclusive mode SQLite would call no method between transactions, and so
// read its page cache without the lease. It therefore stays in normal mode, and locks.c keeps the
// locks against the other connections of the process.
#include <string.h>
#include <strings.h>

#include "glue.h"

// Set while this file runs a PRAGMA, which must reach SQLite unchanged.
static __thread bool is_nested;

static int read_mode(void *mode, int column_count, char **values, char **names) {
    *(int *)mode = strcmp(values[0], "exclusive") == 0;
    return ABI_OK;
}

// schema is NULL for an unqualified PRAGMA, and is_exclusive may be NULL. Returns ABI_AUTH if an
// authorizer denies or ignores the PRAGMA.
static int run_pragma(picket_file *file, const char *schema, const char *value,
                      bool *is_exclusive) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    char *statement = schema == NULL
                          ? sqlite->mprintf("PRAGMA locking_mode%s", value)
                          : sqlite->mprintf("PRAGMA \"%w\".locking_mode%s", schema, value);
    if (statement == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int mode = -1;
    is_nested = true;
    int code = sqlite->exec(*file->connection, statement, read_mode, &mode, NULL);
    is_nested = false;
    sqlite->free(statement);
    if (is_exclusive != NULL) {
        *is_exclusive = mode == 1;
    }
    return code == ABI_OK && mode < 0 ? ABI_AUTH : code;
}

static void require_conversions(picket_file *file, bool may_be_exclusive) {
    for (picket_schema schema = {0}; picket_find_next_schema(file, &schema);) {
        if (schema.file != NULL) {
            schema.file->mode_check = MODE_CHANGED;
            schema.file->needs_conversion |= may_be_exclusive;
        }
    }
}

// Temporary and in-memory databases have no locking mode.
static bool is_main_with_persistent_attachment(picket_file *file) {
    for (picket_schema schema = {.next_index = FIRST_ATTACHED_INDEX};
         picket_find_next_schema(file, &schema);) {
        if (schema.is_persistent) {
            return strcmp(picket_find_schema(file), picket_get_schema(file, 0)) == 0;
        }
    }
    return false;
}

// Precedes a change to SQLite's exclusive mode, because a conversion during a schema load changes
// the mode of every database. The next statement reports a failure.
static void load_schemas(picket_file *file) {
    (void)file->vfs->sqlite.exec(*file->connection, "EXPLAIN SELECT 1 FROM sqlite_master", NULL,
                                 NULL, NULL);
}

// Only SQLite knows whether the PRAGMA names a schema, and so whether it applies to attached
// databases. Between transactions it may therefore run it, and each next transaction converts the
// mode.
static bool delegate_exclusive_mode(picket_file *file) {
    if (!is_main_with_persistent_attachment(file) ||
        file->vfs->sqlite.txn_state(*file->connection, NULL) != ABI_TXN_NONE) {
        return false;
    }
    load_schemas(file);
    require_conversions(file, true);
    return true;
}

// Returns to SQLite the exclusive mode of each idle attachment that was set by name, so that its
// next conversion shows whether the PRAGMA has ended it.
static void delegate_normal_mode(picket_file *file) {
    if (!is_main_with_persistent_attachment(file)) {
        return;
    }
    for (picket_schema schema = {.next_index = FIRST_ATTACHED_INDEX};
         picket_find_next_schema(file, &schema);) {
        picket_file *other = schema.file;
        const char *name = picket_get_schema(file, schema.next_index - 1);
        if (other == NULL || !other->is_exclusive || other->follows_default ||
            other->follows_pager ||
            file->vfs->sqlite.txn_state(*file->connection, name) != ABI_TXN_NONE) {
            continue;
        }
        load_schemas(file);
        if (run_pragma(file, name, "=EXCLUSIVE", NULL) != ABI_AUTH) {
            other->follows_pager = other->has_delegated_mode = other->needs_conversion = true;
        }
    }
    require_conversions(file, false);
}

static void end_exclusive_mode(picket_file *file) {
    file->is_exclusive = file->wal != NULL && file->wal->is_exclusive;
    file->follows_default = file->follows_pager = false;
}

// arguments are the result, the name and the value of the PRAGMA.
int picket_handle_locking_mode(picket_file *file, char **arguments) {
    char *value = arguments[2];
    if (is_nested) {
        return ABI_NOTFOUND;
    }
    if (value != NULL && strcasecmp(value, "exclusive") == 0) {
        // A reader has no lock to keep.
        bool is_delegated = !file->state->is_reader && delegate_exclusive_mode(file);
        file->is_exclusive = !file->state->is_reader;
        file->follows_pager = false;
        if (is_delegated) {
            return ABI_NOTFOUND;
        }
        value[0] = '?'; // SQLite treats an unknown mode as a query.
    } else if (value != NULL && strcasecmp(value, "normal") == 0) {
        delegate_normal_mode(file);
        end_exclusive_mode(file);
        // SQLite runs the PRAGMA unless the VFS answers it.
        file->needs_conversion &= file->is_exclusive;
    }
    if (!file->is_exclusive || file->follows_pager) {
        return ABI_NOTFOUND;
    }
    arguments[0] = file->vfs->sqlite.mprintf("exclusive");
    return arguments[0] == NULL ? ABI_IOERR_NOMEM : ABI_OK;
}

// Moves the exclusive mode of file from SQLite to the VFS.
static int convert_mode(picket_file *file) {
    bool has_default = false, is_exclusive = false;
    int code = run_pragma(file, NULL, "", &has_default);
    if (code != ABI_OK) {
        return code == ABI_AUTH && !file->needs_conversion ? ABI_OK : code;
    }
    if (!has_default && file->follows_default) {
        end_exclusive_mode(file);
    }
    const char *schema = picket_find_schema(file);
    bool is_main = strcmp(schema, picket_get_schema(file, 0)) == 0;
    // Without the default, an attachment is in SQLite's exclusive mode only by
    // delegate_normal_mode.
    if (has_default || (is_main && file->needs_conversion) || file->has_delegated_mode) {
        code = run_pragma(file, schema, "", &is_exclusive);
    }
    if (code == ABI_ERROR) {
        // SQLite is loading a schema, and accepts no qualified name. The whole connection is in
        // normal mode for that transaction.
        code = run_pragma(file, NULL, "=NORMAL", NULL);
        file->restores_default = has_default;
    } else if (code == ABI_OK && is_exclusive) {
        file->is_exclusive = !file->state->is_reader;
        file->follows_default = has_default;
        code = run_pragma(file, schema, "=NORMAL", NULL);
    }
    if (code != ABI_OK) {
        file->mode_check = MODE_CHANGED;
        return code;
    }
    if (file->follows_pager && !is_exclusive) {
        end_exclusive_mode(file);
    }
    file->needs_conversion = file->has_delegated_mode = file->follows_pager = false;
    file->mode_check = file->restores_default ? MODE_CHANGED : MODE_CHECKED;
    return ABI_OK;
}

// Handles PICKET_FCNTL_UPDATE_LOCKING_MODE.
int picket_update_locking_mode(picket_file *file) {
    if (!file->restores_default) {
        int code = convert_mode(file);
        if (code == ABI_AUTH) {
            picket_log(
                file->vfs, code,
                "after locking_mode=EXCLUSIVE the authorizer must allow PRAGMA locking_mode");
        }
        return code;
    }
    file->restores_default = false;
    // SQLite would not end another Picket database's running transaction, so that one restores it.
    for (picket_schema schema = {0}; picket_find_next_schema(file, &schema);) {
        picket_file *other = schema.file;
        if (other != NULL && other != file &&
            (other->wal != NULL ? other->wal->state->held_slots != 0
                                : other->state->level != ABI_LOCK_NONE)) {
            other->restores_default = true;
            return ABI_OK;
        }
    }
    require_conversions(file, true);
    return run_pragma(file, NULL, "=EXCLUSIVE", NULL);
}

// A statement resets the call count of the busy handler, and sqlite3_file_control restores it.
static int request_update(picket_file *file) {
    const char *schema = picket_find_schema(file);
    return schema == NULL ? ABI_OK
                          : file->vfs->sqlite.file_control(*file->connection, schema,
                                                           PICKET_FCNTL_UPDATE_LOCKING_MODE, NULL);
}

// Precedes each transaction. An unqualified PRAGMA never reaches the VFS if the main database is
// not on Picket, and a build with SQLITE_DEFAULT_LOCKING_MODE=1 needs none.
int picket_ensure_normal_locking(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    bool has_attachments = picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL;
    if (file->mode_check == MODE_INITIAL && !has_attachments &&
        sqlite->compileoption_used != NULL &&
        !sqlite->compileoption_used("DEFAULT_LOCKING_MODE=1")) {
        file->mode_check = MODE_CHECKED;
    }
    bool is_current =
        file->mode_check == MODE_CHECKED && !(has_attachments && picket_has_foreign_main(file));
    return is_current || file->restores_default ? ABI_OK : request_update(file);
}

// Follows each transaction, and each failure to start one.
void picket_restore_default_locking(picket_file *file) {
    if (file->restores_default) {
        (void)request_update(file);
    }
}
