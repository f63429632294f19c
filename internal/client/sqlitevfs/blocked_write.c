// Keeps a write, or another statement, that has got SQLITE_BUSY from holding later transactions
// open.
//
// Such a statement stays active until its reset, which some programs and connectors omit. In
// autocommit mode SQLite meanwhile ends no transaction: reads keep their snapshot, and that reset
// rolls all writes back. So from a refused lock on, a trace callback resets the statement before
// the next one. It has not changed anything, and its next step starts again.
#include <string.h>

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

// Four adjacent fields of SQLite's private sqlite3 structure.
typedef struct {
    int nVdbeActive, nVdbeRead, nVdbeWrite, nVdbeExec;
} statement_counts;

enum { SEARCH_SIZE = 448 }; // The fields end before offset 300, and the structure after 700.

// original is a copy of connection from before the reset of reset_count statements. Returns NULL
// for an unknown layout, and unless the only active statement is a reader that is executing.
static statement_counts *find_statement_counts(sqlite3 *connection, const char *original,
                                               int reset_count) {
    for (size_t offset = 0; offset + sizeof(statement_counts) <= SEARCH_SIZE;
         offset += sizeof(int)) {
        statement_counts previous, *counts = (statement_counts *)((char *)connection + offset);
        memcpy(&previous, original + offset, sizeof previous);
        if (previous.nVdbeActive == 1 + reset_count && previous.nVdbeRead == 1 + reset_count &&
            previous.nVdbeExec == 1 && counts->nVdbeActive == 1 && counts->nVdbeRead == 1 &&
            counts->nVdbeExec == 1) {
            return counts;
        }
    }
    return NULL;
}

// A blocked statement can hold a snapshot: that of an ended cursor, or of another database. SQLite
// counts the next statement as a reader before its trace event, and so keeps that snapshot for it.
// That statement has not accessed a database yet, so this ends the snapshot without counting it.
static void end_inherited_snapshot(const abi_routines *sqlite, sqlite3 *connection,
                                   statement_counts *counts) {
    // A debug build asserts that the counts match the statements.
    if (counts == NULL || !sqlite->get_autocommit(connection) ||
        sqlite->txn_state(connection, NULL) != ABI_TXN_READ || sqlite->compileoption_used == NULL ||
        sqlite->compileoption_used("DEBUG")) {
        return;
    }
    int write_count = counts->nVdbeWrite;
    counts->nVdbeRead--;
    counts->nVdbeWrite -= write_count;
    picket_end_read_transactions(sqlite, connection);
    counts->nVdbeRead++;
    counts->nVdbeWrite += write_count;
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
    sqlite3_stmt *statement = find_blocked_statement(sqlite, connection, NULL, current);
    if (statement != NULL) {
        char original[SEARCH_SIZE];
        memcpy(original, connection, SEARCH_SIZE);
        int reset_count = 0;
        do {
            (void)sqlite->reset(statement); // Its step has returned that code.
            reset_count++;
        } while ((statement = find_blocked_statement(sqlite, connection, statement, current)));
        end_inherited_snapshot(sqlite, connection,
                               find_statement_counts(connection, original, reset_count));
    }
    return true;
}

// A statement that was blocked beside a cursor would keep the snapshot of that cursor, and the next
// query would count as its reader before the reset. This one reads no database.
static void reset_after_statement(picket_file *file, sqlite3_stmt *ended) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    bool is_blocked = sqlite->stmt_busy(ended) && sqlite->data_count(ended) == 0;
    if (!is_blocked && sqlite->txn_state(*file->connection, NULL) == ABI_TXN_READ &&
        find_blocked_statement(sqlite, *file->connection, NULL, NULL) != NULL) {
        file->blocked.is_in_own_statement = true;
        (void)sqlite->exec(*file->connection, "SELECT 1", NULL, NULL, NULL);
        file->blocked.is_in_own_statement = false;
    }
}

// Another thread may be about to take its error from sqlite3_finalize, which a reset would clear.
static int handle_trace_event(unsigned event, void *context, void *subject, void *detail) {
    picket_file *file = context;
    picket_blocked_statement *blocked = &file->blocked;
    picket_trace_hook hook = blocked->hook; // The application's callback can close file.
    bool is_own = blocked->is_in_own_statement;
    blocked->may_have_other_thread |= !pthread_equal(blocked->thread, pthread_self());
    if (event == ABI_TRACE_STMT &&
        (blocked->may_have_other_thread
             ? find_blocked_statement(hook.sqlite, *file->connection, NULL, subject) == NULL
             : picket_reset_blocked_writes(hook.sqlite, *file->connection, subject, detail))) {
        picket_remove_trace_hook(&blocked->hook);
        blocked->write = NULL;
    } else if (event == ABI_TRACE_PROFILE && !is_own && !blocked->may_have_other_thread) {
        reset_after_statement(file, subject);
    }
    if (!is_own) {
        picket_forward_trace_event(&hook, event, subject, detail);
    }
    return 0;
}

// The statements that are blocked or executing.
typedef struct {
    int count, write_count;
    sqlite3_stmt *first_write;
    bool has_recorded_write;
} rowless_statements;

static rowless_statements count_rowless_statements(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    rowless_statements result = {0};
    for (sqlite3_stmt *statement = NULL;
         (statement = find_blocked_statement(sqlite, *file->connection, statement, NULL));) {
        result.count++;
        if (!sqlite->stmt_readonly(statement)) {
            result.first_write = result.write_count++ == 0 ? statement : result.first_write;
            result.has_recorded_write |= statement == file->blocked.write;
        }
    }
    return result;
}

// Includes the one that sqlite3_blob_open is starting.
static int count_writable_blobs(picket_file *file) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    int count = 0;
    for (sqlite3_stmt *statement = NULL;
         (statement = sqlite->next_stmt(*file->connection, statement));) {
        count += sqlite->sql(statement) == NULL && sqlite->stmt_busy(statement) &&
                 !sqlite->stmt_readonly(statement);
    }
    return count;
}

// Returns code, the result of a call by which a statement can start its transaction.
int picket_watch_blocked_write(picket_file *file, int code) {
    if ((code & 0xff) != ABI_BUSY || file->connection == NULL) {
        return code;
    }
    picket_blocked_statement *blocked = &file->blocked;
    rowless_statements statements = count_rowless_statements(file);
    if (!statements.has_recorded_write) {
        blocked->write = statements.first_write;
        blocked->write_count = statements.write_count;
        blocked->blob_count = count_writable_blobs(file);
    }
    if (!picket_is_trace_hook_installed(&blocked->hook)) {
        blocked->thread = pthread_self();
        // Another database may have blocked the second one, in any thread.
        blocked->may_have_other_thread = statements.count > 1;
        (void)picket_install_trace_hook(&blocked->hook, &file->vfs->sqlite, *file->connection,
                                        (picket_trace_target){handle_trace_event, file});
    }
    return code;
}

// Precedes a write lock. It refuses a write that would not commit because no callback has reset a
// blocked one, as for a blob, which has no trace event. SQLITE_BUSY would leave both active.
int picket_check_blocked_write(picket_file *file) {
    static const char cause[] = "a write that has got SQLITE_BUSY is still active, expected its "
                                "sqlite3_reset before the next write";
    if (file->blocked.write == NULL) {
        return ABI_OK;
    }
    rowless_statements statements = count_rowless_statements(file);
    if (!statements.has_recorded_write) {
        file->blocked.write = NULL;
    } else if ((statements.write_count > file->blocked.write_count ||
                count_writable_blobs(file) > file->blocked.blob_count) &&
               file->vfs->sqlite.get_autocommit(*file->connection)) {
        picket_log(file->vfs, ABI_LOCKED, cause);
        picket_set_thread_error(cause, sizeof cause);
        return ABI_LOCKED;
    }
    return ABI_OK;
}
