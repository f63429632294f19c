// PRAGMA locking_mode. In exclusive mode SQLite would call no method between transactions, and so
// read its page cache without the lease. It therefore stays in normal mode, and locks.c keeps the
// locks against the other connections of the process.
#include <string.h>
#include <strings.h>

#include "glue.h"

// Set while this file runs a PRAGMA, which must reach SQLite unchanged.
static __thread bool is_nested;

static void require_conversions(picket_file *file) {
    for (picket_schema schema = {0}; picket_find_next_schema(file, &schema);) {
        if (schema.file != NULL) {
            schema.file->mode_check = MODE_CHANGED;
        }
    }
}

// Only SQLite knows whether the PRAGMA names a schema, and so whether it applies to attached
// databases. Between transactions it may therefore run it, and each next transaction converts the
// mode.
static bool delegate_pragma(picket_file *file) {
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL ||
        strcmp(picket_find_schema(file), picket_get_schema(file, 0)) != 0) {
        return false;
    }
    require_conversions(file);
    return file->vfs->sqlite.txn_state(*file->connection, NULL) == ABI_TXN_NONE;
}

static void end_exclusive_mode(picket_file *file) {
    file->is_exclusive = file->wal != NULL && file->wal->is_exclusive;
    file->follows_default = false;
}

// arguments are the result, the name and the value of the PRAGMA.
int picket_handle_locking_mode(picket_file *file, char **arguments) {
    char *value = arguments[2];
    if (is_nested) {
        return ABI_NOTFOUND;
    }
    if (value != NULL && strcasecmp(value, "exclusive") == 0) {
        file->is_exclusive = !file->state->is_reader; // A reader has no lock to keep.
        if (file->is_exclusive && delegate_pragma(file)) {
            return ABI_NOTFOUND;
        }
        value[0] = '?'; // SQLite treats an unknown mode as a query.
    } else if (value != NULL && strcasecmp(value, "normal") == 0) {
        end_exclusive_mode(file);
        delegate_pragma(file);
    }
    if (!file->is_exclusive) {
        return ABI_NOTFOUND;
    }
    arguments[0] = file->vfs->sqlite.mprintf("exclusive");
    return arguments[0] == NULL ? ABI_IOERR_NOMEM : ABI_OK;
}

static int read_mode(void *is_exclusive, int column_count, char **values, char **names) {
    if (is_exclusive != NULL) {
        *(bool *)is_exclusive = strcmp(values[0], "exclusive") == 0;
    }
    return ABI_OK;
}

// schema is NULL for an unqualified PRAGMA, and is_exclusive may be NULL.
static int run_pragma(picket_file *file, const char *schema, const char *value,
                      bool *is_exclusive) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    char *statement = schema == NULL
                          ? sqlite->mprintf("PRAGMA locking_mode%s", value)
                          : sqlite->mprintf("PRAGMA \"%w\".locking_mode%s", schema, value);
    if (statement == NULL) {
        return ABI_IOERR_NOMEM;
    }
    is_nested = true;
    int code = sqlite->exec(*file->connection, statement, read_mode, is_exclusive, NULL);
    is_nested = false;
    sqlite->free(statement);
    return code;
}

// Moves the exclusive mode of file from SQLite to the VFS.
static int convert_mode(picket_file *file) {
    bool has_default = false, is_exclusive = false;
    int code = run_pragma(file, NULL, "", &has_default);
    if (code != ABI_OK) {
        return code == ABI_AUTH ? ABI_OK : code; // Such an authorizer refuses the host's too.
    }
    if (!has_default && file->follows_default) {
        end_exclusive_mode(file);
    }
    const char *schema = picket_find_schema(file);
    bool is_main = strcmp(schema, picket_get_schema(file, 0)) == 0;
    if (has_default || is_main) {
        code = run_pragma(file, schema, "", &is_exclusive);
    }
    if (code == ABI_ERROR) {
        // SQLite is loading a schema, and accepts no qualified name. The whole connection is in
        // normal mode for that transaction.
        file->restores_default = has_default;
        file->mode_check = has_default ? MODE_CHANGED : MODE_CHECKED;
        return run_pragma(file, NULL, "=NORMAL", NULL);
    }
    if (code == ABI_OK && is_exclusive) {
        file->is_exclusive = !file->state->is_reader;
        file->follows_default = has_default;
        code = run_pragma(file, schema, "=NORMAL", NULL);
    }
    file->mode_check = code == ABI_OK ? MODE_CHECKED : MODE_CHANGED;
    return code;
}

// Handles PICKET_FCNTL_UPDATE_LOCKING_MODE.
int picket_update_locking_mode(picket_file *file) {
    if (!file->restores_default) {
        return convert_mode(file);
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
    require_conversions(file);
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
