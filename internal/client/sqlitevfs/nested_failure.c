// Handles a failure within a statement that SQLite runs for itself, and whose error it ignores.
//
// SQLITE_IOERR and SQLITE_FULL make a statement roll back the whole transaction. The program's call
// would succeed, and its next statements would commit alone.
// See journal/bugs/bug-outage-splits-transaction.md.
#include <string.h>

#include "failure.h"
#include "glue.h"

static bool has_column(const abi_routines *sqlite, sqlite3_stmt *statement, int index,
                       const char *name) {
    const char *actual = sqlite->column_name(statement, index);
    return actual != NULL && strcmp(actual, name) == 0;
}

// A statement has no text if it is part of a schema load, or while SQLite compiles it. These are
// the queries of sqlite_stat1 and sqlite_stat4, and PRAGMA table_list, which connects virtual
// tables.
static bool ignores_errors(const abi_routines *sqlite, sqlite3_stmt *statement) {
    if (sqlite->sql(statement) != NULL) {
        return false;
    }
    return sqlite->stmt_busy(statement)
               ? has_column(sqlite, statement, 0, "tbl") || has_column(sqlite, statement, 0, "idx")
               : has_column(sqlite, statement, 3, "ncol") && has_column(sqlite, statement, 4, "wr");
}

// After a failure of this query, an R*Tree with an auxiliary column stays connected without its
// statements, and ignores writes.
static bool is_rtree_estimate(const abi_routines *sqlite, sqlite3_stmt *statement) {
    static const char prefix[] = "SELECT stat FROM '";
    const char *text = sqlite->sql(statement);
    return text != NULL && sqlite->stmt_busy(statement) &&
           strncmp(text, prefix, strlen(prefix)) == 0 &&
           strstr(text, "'.sqlite_stat1 WHERE tbl = '") != NULL;
}

static bool is_schema_query(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->sql(statement) == NULL && sqlite->stmt_busy(statement) &&
           has_column(sqlite, statement, 0, "type");
}

static bool is_blob(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->sql(statement) == NULL && sqlite->stmt_busy(statement) &&
           sqlite->column_name(statement, 0) == NULL;
}

bool picket_is_running_write(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->sql(statement) != NULL && sqlite->stmt_busy(statement) &&
           !sqlite->stmt_readonly(statement);
}

static bool is_integrity_check(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->stmt_busy(statement) && (has_column(sqlite, statement, 0, "integrity_check") ||
                                            has_column(sqlite, statement, 0, "quick_check"));
}

static bool is_other_than_check(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->stmt_busy(statement) && !is_integrity_check(sqlite, statement);
}

// The integrity check of an FTS3 or FTS4 table takes a failure of this query for its last row.
static bool is_fts3_content_scan(const abi_routines *sqlite, sqlite3_stmt *statement) {
    static const char suffix[] = "' AS x";
    const char *text = sqlite->sql(statement), *match = text != NULL ? strstr(text, suffix) : NULL;
    return match != NULL && strcmp(match, suffix) == 0 && sqlite->stmt_busy(statement);
}

bool picket_has_statement(picket_file *file,
                          bool (*matches)(const abi_routines *, sqlite3_stmt *)) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    sqlite3_stmt *statement = sqlite->next_stmt(*file->connection, NULL);
    while (statement != NULL && !matches(sqlite, statement)) {
        statement = sqlite->next_stmt(*file->connection, statement);
    }
    return statement != NULL;
}

// Reports whether another statement is running beside the current one. It assumes so if the
// connection has more than max_count statements.
bool picket_has_second_statement(picket_file *file, int max_count) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    int count = 0, busy_count = 0;
    for (sqlite3_stmt *statement = NULL;
         (statement = sqlite->next_stmt(*file->connection, statement)) != NULL;) {
        if ((busy_count += sqlite->stmt_busy(statement)) > 1 || ++count > max_count) {
            return true;
        }
    }
    return false;
}

// The integrity check of SQLite 3.44 and 3.45 turns each error of a virtual table into a row.
static bool reports_errors_as_rows(picket_file *file) {
    int version = file->vfs->sqlite.libversion_number();
    return version >= 3044000 && version < 3046000 &&
           picket_has_statement(file, is_integrity_check) &&
           picket_has_statement(file, is_other_than_check);
}

// Returns the setting. A negative value leaves it unchanged.
static bool configure_writable_schema(picket_file *file, int value) {
    int is_enabled = false;
    file->vfs->sqlite.db_config(*file->connection, ABI_DBCONFIG_WRITABLE_SCHEMA, value,
                                &is_enabled);
    return is_enabled;
}

void (*_Atomic picket_notify_hidden_rollback)(sqlite3 *);

// code is SQLITE_IOERR or SQLITE_FULL.
int picket_convert_failure(picket_file *file, int operation, int code) {
    if (picket_has_statement(file, is_rtree_estimate)) {
        if (picket_notify_hidden_rollback != NULL &&
            file->vfs->sqlite.txn_state(*file->connection, NULL) == ABI_TXN_WRITE) {
            picket_notify_hidden_rollback(*file->connection);
        }
        for (picket_schema schema = {0}; picket_find_next_schema(file, &schema);) {
            if (schema.file != NULL) {
                (void)CALL_FILE(schema.file, OP_FAIL_CONNECTION);
            }
        }
        // Beside an open cursor, the next statement needs no lock. Otherwise this has no effect.
        file->vfs->sqlite.interrupt(*file->connection);
        return code;
    }
    if (picket_has_statement(file, is_schema_query) && configure_writable_schema(file, -1)) {
        return ABI_IOERR_NOMEM; // After another code, SQLite would keep a part of the schema.
    }
    if (picket_has_statement(file, is_fts3_content_scan) &&
        picket_has_statement(file, is_integrity_check)) {
        file->vfs->sqlite.interrupt(*file->connection); // Its verdict would be wrong.
    } else if (!picket_has_statement(file, ignores_errors) && !reports_errors_as_rows(file)) {
        file->needs_schema_reset |=
            picket_has_statement(file, is_blob) &&
            picket_has_statement(file, picket_is_running_write) &&
            file->vfs->sqlite.txn_state(*file->connection, picket_find_schema(file)) !=
                ABI_TXN_NONE;
        return code;
    }
    // A failed spill needs the rollback, and SQLite does not ignore its code. The other code keeps
    // the transaction, and unlike SQLITE_BUSY does not make the busy handler repeat the wait.
    return operation == OP_WRITE || operation == OP_WRITE_WAL ? ABI_IOERR_NOMEM : ABI_LOCKED;
}

// Reports whether a nested statement can make call. A commit's failure must keep its code, because
// its outcome may be unknown.
static bool may_be_nested(const picket_call *call) {
    switch (call->operation) {
    case OP_WRITE_WAL:
        return call->frame.commit_page_count == 0;
    case OP_READ:
    case OP_READ_WAL:
    case OP_COUNT_FRAMES:
    case OP_WRITE:
    case OP_GET_SIZE:
    case OP_START_TRANSACTION:
    case OP_CHECK_HANDOVER:
    case OP_CHECK_LEASE:
    case OP_AWAIT_SNAPSHOT:
    case OP_OPEN_WAL:
    case OP_LOCK_INDEX:
        return true;
    default:
        return false;
    }
}

int picket_call_file(picket_file *file, picket_call *call) {
    call->handle = file->handle;
    call->channel = file->channel;
    call->cause = file->channel != NULL ? &file->last_cause : NULL;
    file->has_failed |= call->operation == OP_FAIL_CONNECTION;
    // The call of the lock's next holder then follows a commit.
    call->has_successor |= LOAD(file->shared->queue.length) != 0;
    call->passes_lock = file->state->claims.may_pass_lock && !file->state->uses_group_commit;
    call->queue = file->queue;
    call->queue_capacity = file->queue_capacity;
    bool had_failed_commit = file->state->has_failed_commit;
    int code = picket_call_engine(file->vfs, call), primary_code = code & 0xff;
    // Without the agent, OP_CLOSE frees the state.
    if (file->record != NULL && file->state->has_failed_commit && !had_failed_commit) {
        __atomic_fetch_add(&file->record->failed_count, 1, __ATOMIC_SEQ_CST);
    }
    bool causes_rollback =
        (primary_code == ABI_IOERR && code != ABI_IOERR_SHORT_READ) || primary_code == ABI_FULL;
    if (causes_rollback && file->connection != NULL) {
        picket_record_transaction_failure(file, primary_code);
    }
    return causes_rollback && file->connection != NULL && may_be_nested(call)
               ? picket_convert_failure(file, call->operation, code)
               : code;
}

// Follows the release of the read lock. Before SQLite 3.55, an FTS5 table whose write has failed to
// read its totals takes zeros for them, and its next write would store those. The reset of the
// schema connects it again.
void picket_reset_virtual_tables(picket_file *file) {
    if (!file->needs_schema_reset) {
        return;
    }
    file->needs_schema_reset = false; // A later release could be that of a schema load.
    // The PRAGMA clears this setting, unless an interrupt or an authorizer has prevented it.
    bool was_writable = configure_writable_schema(file, -1);
    configure_writable_schema(file, true);
    (void)file->vfs->sqlite.exec(*file->connection, "PRAGMA writable_schema=RESET", NULL, NULL,
                                 NULL);
    if (configure_writable_schema(file, -1)) {
        (void)CALL_FILE(file, OP_FAIL_CONNECTION);
    }
    configure_writable_schema(file, was_writable);
}
