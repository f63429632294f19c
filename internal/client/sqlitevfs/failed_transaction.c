// Keeps a transaction that a failure has rolled back from continuing in autocommit mode.
//
// SQLite ends such a transaction itself, and many connectors assume that it lasts until their
// ROLLBACK. So from the failure until the program has ended the transaction, a trace callback sees
// each statement. docs/design/vfs.md has the rules.
#include <stdatomic.h>

#include "failure.h"
#include "glue.h"
#include "statement_kind.h"

_Atomic int picket_failed_transaction_count;
bool (*picket_host_assumes_transaction)(void);

static void end_watch(picket_failed_transaction *failed) {
    if (failed->state != FAILURE_NONE) {
        picket_remove_trace_hook(&failed->hook);
        failed->state = FAILURE_NONE;
        picket_failed_transaction_count--;
    }
}

void picket_forget_failed_transaction(picket_file *file) { end_watch(&file->failed_transaction); }

// Returns false after the last schema. *file is NULL for one that is not on Picket.
static bool get_file(const abi_routines *sqlite, sqlite3 *connection, int index,
                     picket_file **file) {
    const char *schema = sqlite->db_name(connection, index);
    *file = NULL;
    if (schema != NULL) {
        sqlite->file_control(connection, schema, PICKET_FCNTL_FILE, file);
    }
    return schema != NULL;
}

// The record is in the first Picket database of connection that has failed. It may be NULL.
static picket_failed_transaction *find_record(const abi_routines *sqlite, sqlite3 *connection) {
    picket_file *file;
    for (int index = 0;
         picket_failed_transaction_count > 0 && get_file(sqlite, connection, index, &file);
         index++) {
        picket_failed_transaction *failed = file != NULL ? &file->failed_transaction : NULL;
        if (failed != NULL && picket_is_trace_hook_installed(&failed->hook)) {
            return failed;
        } else if (failed != NULL) {
            end_watch(failed); // Without the callback, nothing would end it.
        }
    }
    return NULL;
}

static bool is_autocommit(const picket_failed_transaction *failed) {
    return failed->hook.sqlite->get_autocommit(failed->connection);
}

// Begins or rolls back an empty transaction. If that fails, the write lock is still refused.
static void set_autocommit(picket_failed_transaction *failed, bool is_enabled) {
    if (is_autocommit(failed) != is_enabled) {
        failed->is_in_own_statement = true;
        (void)failed->hook.sqlite->exec(failed->connection, is_enabled ? "ROLLBACK" : "BEGIN", NULL,
                                        NULL, NULL);
        failed->is_in_own_statement = false;
    }
}

// Determines what the failure has done, once its statement has ended. kind is that of the next one.
static void resolve_failure(picket_failed_transaction *failed, picket_statement_kind kind) {
    bool is_rollback = kind == STATEMENT_ROLLBACK || kind == STATEMENT_ROLLBACK_TO;
    if (failed->state == FAILURE_IN_RELEASE && !is_autocommit(failed) && !is_rollback) {
        set_autocommit(failed, true); // SQLite has rolled back, but has kept the savepoints.
        failed->state = is_autocommit(failed) ? FAILURE_ROLLED_BACK : FAILURE_IN_RELEASE;
    } else if (failed->state == FAILURE_IN_TRANSACTION && is_autocommit(failed)) {
        failed->state = FAILURE_ROLLED_BACK;
    } else if (failed->state == FAILURE_IN_TRANSACTION || failed->state == FAILURE_IN_RELEASE) {
        end_watch(failed);
    }
}

// A program that begins with SAVEPOINT may never run ROLLBACK.
static bool requires_rollback(const picket_failed_transaction *failed) {
    return failed->state == FAILURE_CONTINUED ||
           (failed->state == FAILURE_ROLLED_BACK && failed->requires_rollback &&
            !failed->is_savepoint_transaction);
}

static void set_rollback_requirement(picket_failed_transaction *failed, bool is_required) {
    failed->requires_rollback = is_required;
    if (failed->has_local_cause && !is_required) {
        if (failed->state == FAILURE_CONTINUED) {
            set_autocommit(failed, true);
        }
        end_watch(failed); // The connection then behaves as on a local file.
    }
}

static void start_statement(picket_failed_transaction *failed, sqlite3_stmt *statement) {
    const abi_routines *sqlite = failed->hook.sqlite;
    picket_statement_kind kind = picket_classify_statement(sqlite->sql(statement));
    resolve_failure(failed, kind);
    if (failed->state != FAILURE_NONE && picket_host_assumes_transaction != NULL) {
        set_rollback_requirement(failed, picket_host_assumes_transaction());
    }
    if (failed->state != FAILURE_ROLLED_BACK && failed->state != FAILURE_CONTINUED) {
        return;
    }
    bool needs_savepoint = kind == STATEMENT_RELEASE || kind == STATEMENT_ROLLBACK_TO;
    bool begins_work = kind == STATEMENT_SAVEPOINT || !sqlite->stmt_readonly(statement);
    if (kind == STATEMENT_BEGIN || kind == STATEMENT_ROLLBACK) {
        set_autocommit(failed, kind == STATEMENT_BEGIN); // Either statement then succeeds.
        end_watch(failed);
    } else if (kind == STATEMENT_COMMIT) {
        set_autocommit(failed, true); // The statement then fails.
        failed->state = FAILURE_ROLLED_BACK;
    } else if (needs_savepoint ? !failed->is_savepoint_transaction
                               : begins_work && requires_rollback(failed)) {
        set_autocommit(failed, false);
        failed->state = FAILURE_CONTINUED;
    } else if (begins_work) {
        end_watch(failed);
    }
}

// The text of a trigger or a nested statement is not that of its statement.
static int handle_trace_event(unsigned event, void *context, void *subject, void *detail) {
    picket_failed_transaction *failed = context;
    if (!failed->is_in_own_statement) {
        picket_trace_hook hook = failed->hook; // The application's callback can close the file.
        if (event == ABI_TRACE_STMT && detail == hook.sqlite->sql(subject)) {
            start_statement(failed, subject);
        }
        picket_forward_trace_event(&hook, event, subject, detail);
    }
    return 0;
}

// A commit runs in autocommit mode, and so does the first lock of BEGIN IMMEDIATE.
static int classify_failure(const abi_routines *sqlite, sqlite3 *connection) {
    unsigned kinds = picket_find_running_kinds(sqlite, connection);
    if (kinds & (1u << STATEMENT_ROLLBACK | 1u << STATEMENT_VACUUM)) {
        return FAILURE_NONE;
    }
    if (!sqlite->get_autocommit(connection) ||
        kinds & (1u << STATEMENT_COMMIT | 1u << STATEMENT_BEGIN)) {
        return FAILURE_IN_TRANSACTION;
    }
    return kinds & 1u << STATEMENT_RELEASE ? FAILURE_IN_RELEASE : FAILURE_NONE;
}

static bool install_hook(picket_file *file) {
    picket_failed_transaction *failed = &file->failed_transaction;
    return picket_install_trace_hook(&failed->hook, &file->vfs->sqlite, *file->connection,
                                     (picket_trace_target){handle_trace_event, failed});
}

static void start_watch(picket_file *file, bool has_local_cause) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    sqlite3 *connection = *file->connection;
    int state = classify_failure(sqlite, connection);
    if (state == FAILURE_NONE || find_record(sqlite, connection) != NULL) {
        return;
    }
    picket_failed_transaction *failed = &file->failed_transaction;
    end_watch(failed); // During its open or close, find_record cannot see file.
    if (install_hook(file)) {
        failed->connection = connection;
        failed->state = state;
        failed->is_savepoint_transaction = picket_has_savepoint_transaction(&failed->hook);
        failed->requires_rollback = failed->has_io_error = false;
        failed->has_local_cause = has_local_cause;
        picket_failed_transaction_count++;
    }
}

// Is for a failure that can make SQLite roll back. code is its primary result code.
void picket_record_transaction_failure(picket_file *file, int code) {
    start_watch(file, false);
    file->failed_transaction.has_io_error |= code == ABI_IOERR;
}

// Connectors prepare each ROLLBACK anew, and the newest statement is the first.
static bool is_in_new_rollback(const abi_routines *sqlite, sqlite3 *connection) {
    sqlite3_stmt *newest = sqlite->next_stmt(connection, NULL);
    return sqlite->stmt_busy(newest) &&
           picket_classify_statement(sqlite->sql(newest)) == STATEMENT_ROLLBACK;
}

void picket_record_rollback(const abi_routines *sqlite, sqlite3 *connection) {
    if (is_in_new_rollback(sqlite, connection)) {
        return;
    }
    picket_file *file;
    for (int index = 0; get_file(sqlite, connection, index, &file); index++) {
        if (file != NULL && file->connection != NULL) {
            // The close of a connection rolls back without a statement.
            if (picket_find_running_kinds(sqlite, connection) != 0) {
                start_watch(file, true);
            }
            return;
        }
    }
}

void picket_restore_failure_watch(const abi_routines *sqlite, sqlite3 *connection) {
    picket_file *file;
    for (int index = 0; get_file(sqlite, connection, index, &file); index++) {
        if (file != NULL && file->failed_transaction.state != FAILURE_NONE &&
            !picket_is_trace_hook_installed(&file->failed_transaction.hook)) {
            (void)install_hook(file); // After a failure, find_record ends the watch.
        }
    }
}

// Returns code. sqlite-jdbc assumes a transaction even after the BEGIN that follows its commit or
// rollback has failed.
int picket_record_lock_result(picket_file *file, int code) {
    if (picket_host_assumes_transaction != NULL && (code & 0xff) == ABI_BUSY &&
        file->connection != NULL &&
        picket_find_running_kinds(&file->vfs->sqlite, *file->connection) & 1u << STATEMENT_BEGIN &&
        find_record(&file->vfs->sqlite, *file->connection) == NULL &&
        picket_host_assumes_transaction()) {
        picket_record_transaction_failure(file, ABI_BUSY);
    }
    return code;
}

// Precedes a write lock. Unlike SQLITE_IOERR, SQLITE_ABORT keeps the empty transaction open, so a
// program that checks for one runs ROLLBACK. A connector that assumes one needs no such sign.
int picket_check_failed_transaction(picket_file *file) {
    static const char cause[] = "an earlier failure has rolled back the transaction, expected "
                                "ROLLBACK before the next write";
    picket_failed_transaction *failed =
        file->connection != NULL ? find_record(&file->vfs->sqlite, *file->connection) : NULL;
    // A blob calls no trace callback.
    if (failed == NULL || !(requires_rollback(failed) ||
                            (failed->state == FAILURE_IN_RELEASE && !is_autocommit(failed)))) {
        return ABI_OK;
    }
    int code = ABI_ABORT;
    if (failed->has_io_error && failed->requires_rollback && requires_rollback(failed)) {
        code = ABI_IOERR;
        failed->state = FAILURE_ROLLED_BACK;
    }
    picket_log(file->vfs, code, cause);
    picket_set_thread_error(cause, sizeof cause);
    return code;
}

void picket_announce_statement(const abi_routines *sqlite, sqlite3 *connection, const char *sql,
                               bool requires_rollback) {
    picket_failed_transaction *failed = find_record(sqlite, connection);
    if (failed != NULL) {
        set_rollback_requirement(failed, requires_rollback);
        if (sql != NULL || failed->state != FAILURE_IN_RELEASE) {
            resolve_failure(failed, picket_classify_statement(sql));
        }
    }
}
