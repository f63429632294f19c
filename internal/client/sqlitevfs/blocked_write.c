// Keeps a write, or another statement, that has got SQLITE_BUSY from holding later transactions
// open.
//
// Such a statement stays active until its reset, which some programs and connectors omit. In
// autocommit mode SQLite meanwhile ends no transaction: reads keep their snapshot, and that reset
// rolls all writes back. So from a refused lock on, a trace callback resets the statement before
// the next one. It has not changed anything, and its next step starts again.
#include "failure.h"
#include "glue.h"

// Returns the next one after statement, which may be NULL. No statement but current is executing.
// One without a text is a blob.
static sqlite3_stmt *find_blocked_statement(const abi_routines *sqlite, sqlite3 *connection,
                                            sqlite3_stmt *statement, sqlite3_stmt *current) {
    do {
        statement = sqlite->next_stmt(connection, statement);
    } while (statement != NULL &&
             (statement == current || !sqlite->stmt_busy(statement) ||
              sqlite->sql(statement) == NULL || sqlite->data_count(statement) > 0));
    return statement;
}

bool picket_reset_blocked_writes(const abi_routines *sqlite, sqlite3 *connection,
                                 sqlite3_stmt *current, const char *text) {
    // PRAGMA incremental_vacuum has rows without columns. Its reset must not be the one that
    // commits.
    if (text != sqlite->sql(current) ||
        (sqlite->stmt_readonly(current) && sqlite->get_autocommit(connection) &&
         sqlite->txn_state(connection, NULL) == ABI_TXN_WRITE)) {
        return false;
    }
    for (sqlite3_stmt *statement = NULL;
         (statement = find_blocked_statement(sqlite, connection, statement, current));) {
        (void)sqlite->reset(statement); // Its step has returned that code.
    }
    return true;
}

// Another thread may be about to take its error from sqlite3_finalize, which a reset would clear.
static int handle_trace_event(unsigned event, void *context, void *subject, void *detail) {
    picket_file *file = context;
    picket_trace_hook hook = file->busy_hook; // The application's callback can close file.
    file->has_other_thread |= !pthread_equal(file->blocked_thread, pthread_self());
    if (event == ABI_TRACE_STMT &&
        (file->has_other_thread
             ? find_blocked_statement(hook.sqlite, *file->connection, NULL, subject) == NULL
             : picket_reset_blocked_writes(hook.sqlite, *file->connection, subject, detail))) {
        picket_remove_trace_hook(&file->busy_hook);
    }
    picket_forward_trace_event(&hook, event, subject, detail);
    return 0;
}

// Returns code, the result of a call by which a statement can start its transaction.
int picket_watch_blocked_write(picket_file *file, int code) {
    if ((code & 0xff) == ABI_BUSY && file->connection != NULL &&
        !picket_is_trace_hook_installed(&file->busy_hook)) {
        file->blocked_thread = pthread_self();
        file->has_other_thread = false;
        (void)picket_install_trace_hook(&file->busy_hook, &file->vfs->sqlite, *file->connection,
                                        (picket_trace_target){handle_trace_event, file});
    }
    return code;
}
