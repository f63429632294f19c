// PRAGMA locking_mode. In exclusive mode SQLite would call no method between transactions, and so
// read its page cache without the lease. It therefore stays in normal mode, and locks.c keeps the
// locks against the other connections of the process.
#include <string.h>
#include <strings.h>

#include "glue.h"

enum { MAX_SCHEMA_COUNT = 127 }; // SQLITE_MAX_ATTACHED is at most 125.

// arguments are the result, the name and the value of the PRAGMA. They do not tell whether it names
// a schema.
int picket_handle_locking_mode(picket_file *file, char **arguments) {
    char *value = arguments[2];
    if (value != NULL && strcasecmp(value, "exclusive") == 0) {
        value[0] = '?';                               // SQLite treats an unknown mode as a query.
        file->is_exclusive = !file->state->is_reader; // A reader has no lock to keep.
    } else if (value != NULL && strcasecmp(value, "normal") == 0) {
        file->is_exclusive = file->wal != NULL && file->wal->is_exclusive;
    }
    if (!file->is_exclusive) {
        return ABI_NOTFOUND;
    }
    arguments[0] = file->vfs->sqlite.mprintf("exclusive");
    return arguments[0] == NULL ? ABI_IOERR_NOMEM : ABI_OK;
}

static int read_mode(void *is_exclusive, int column_count, char **values, char **names) {
    *(bool *)is_exclusive = strcmp(values[0], "exclusive") == 0;
    return ABI_OK;
}

static int run_pragma(picket_file *file, int schema_index, const char *value, bool *is_exclusive) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    char *statement = sqlite->mprintf("PRAGMA \"%w\".locking_mode%s",
                                      picket_get_schema(file, schema_index), value);
    if (statement == NULL) {
        return ABI_IOERR_NOMEM;
    }
    int code = sqlite->exec(*file->connection, statement, read_mode, is_exclusive, NULL);
    sqlite->free(statement);
    return code;
}

// An unqualified PRAGMA reaches only the file of the main database. Unless that is on Picket,
// SQLite applies it to all attached databases, and makes it the default for later ones. This
// replaces such a default with a qualified PRAGMA for each database.
int picket_reset_locking_mode(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    bool has_default = false, is_exclusive[MAX_SCHEMA_COUNT] = {false};
    int code =
        sqlite->exec(*file->connection, "PRAGMA locking_mode", read_mode, &has_default, NULL);
    if (code != ABI_OK || !has_default) {
        return code == ABI_AUTH ? ABI_OK : code; // Such an authorizer refuses the host's too.
    }
    for (int index = 0; code == ABI_OK && picket_get_schema(file, index) != NULL; index++) {
        code = index == TEMP_INDEX ? ABI_OK : run_pragma(file, index, "", &is_exclusive[index]);
    }
    if (code == ABI_OK) {
        code = sqlite->exec(*file->connection, "PRAGMA locking_mode=NORMAL", NULL, NULL, NULL);
    }
    for (int index = 0; code == ABI_OK && index < MAX_SCHEMA_COUNT; index++) {
        if (is_exclusive[index]) {
            code = run_pragma(file, index, "=EXCLUSIVE", &is_exclusive[index]);
        }
    }
    // SQLite accepts no qualified name while it loads a schema.
    return code == ABI_OK ? ABI_OK : CALL_FILE(file, OP_REFUSE_LOCKING_MODE);
}

// A build with SQLITE_DEFAULT_LOCKING_MODE=1 starts in exclusive mode, without a PRAGMA.
static int replace_build_default(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    if (file->connection == NULL || picket_has_foreign_main(file) ||
        (sqlite->compileoption_used != NULL &&
         !sqlite->compileoption_used("DEFAULT_LOCKING_MODE=1"))) {
        return ABI_OK;
    }
    bool has_default = false;
    int code =
        sqlite->exec(*file->connection, "PRAGMA locking_mode", read_mode, &has_default, NULL);
    if (code == ABI_OK && has_default) {
        code = sqlite->exec(*file->connection,
                            "PRAGMA locking_mode=NORMAL; PRAGMA locking_mode=EXCLUSIVE", NULL, NULL,
                            NULL);
    }
    return code == ABI_AUTH ? ABI_OK : code;
}

// Precedes each transaction.
int picket_ensure_normal_locking(picket_file *file) {
    if (!file->has_checked_build_default) {
        int code = replace_build_default(file);
        if (code != ABI_OK) {
            return code;
        }
        file->has_checked_build_default = true;
    }
    if (picket_get_schema(file, FIRST_ATTACHED_INDEX) == NULL || !picket_has_foreign_main(file)) {
        return ABI_OK;
    }
    // A statement resets the call count of the busy handler, and sqlite3_file_control restores it.
    return file->vfs->sqlite.file_control(*file->connection, picket_find_schema(file),
                                          PICKET_FCNTL_RESET_LOCKING_MODE, NULL);
}
