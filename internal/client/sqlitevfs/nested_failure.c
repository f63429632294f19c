// Chooses the result code of a failure within a statement that SQLite runs for itself.
//
// SQLITE_IOERR and SQLITE_FULL make a statement roll back the whole transaction, and SQLite ignores
// the errors of some of its own: those that load the statistics with the schema, and those of
// PRAGMA table_list. The program's call would succeed, and its next statements would commit alone.
// See journal/bug-outage-splits-transaction.md.
#include <stddef.h>

#include "glue.h"

typedef struct {
    bool is_nested;  // SQLite may be running a statement for itself.
    bool has_writer; // A statement that writes is unfinished.
} statement_summary;

// A statement has no text if it loads the schema, or while SQLite compiles it. Neither has that of
// a blob, which is busy without columns.
static statement_summary inspect_statements(const abi_routines *sqlite, sqlite3 *connection) {
    bool has_busy = false, has_internal = false, has_writer = false;
    for (sqlite3_stmt *statement = NULL; (statement = sqlite->next_stmt(connection, statement));) {
        bool is_busy = sqlite->stmt_busy(statement);
        bool is_blob = is_busy && sqlite->column_count(statement) == 0;
        has_busy |= is_busy;
        has_internal |= sqlite->sql(statement) == NULL && !is_blob;
        has_writer |= is_busy && !sqlite->stmt_readonly(statement);
    }
    return (statement_summary){has_busy && has_internal, has_writer};
}

// code is SQLITE_IOERR or SQLITE_FULL.
static int convert_failure(picket_file *file, picket_operation operation, int code) {
    const abi_routines *sqlite = &file->vfs->sqlite;
    statement_summary statements = inspect_statements(sqlite, *file->connection);
    if (!statements.is_nested ||
        (!statements.has_writer && sqlite->get_autocommit(*file->connection))) {
        return code;
    }
    if (statements.has_writer || operation == OP_WRITE || operation == OP_WRITE_WAL) {
        return ABI_IOERR_NOMEM; // A write needs the rollback, and SQLite never ignores this code.
    }
    // These keep the transaction. At its start, SQLITE_BUSY would make the busy handler repeat the
    // wait.
    bool has_started =
        sqlite->txn_state(*file->connection, picket_find_schema(file)) != ABI_TXN_NONE;
    return has_started ? ABI_BUSY : ABI_LOCKED;
}

// Reports whether a nested statement can make call. A commit's failure must keep its code, because
// its outcome may be unknown.
static bool may_be_nested(const picket_call *call) {
    switch (call->operation) {
    case OP_WRITE_WAL:
        return call->frame_header == NULL || !picket_is_commit_header(call->frame_header);
    case OP_READ:
    case OP_READ_WAL:
    case OP_COUNT_FRAMES:
    case OP_WRITE:
    case OP_GET_SIZE:
    case OP_CHECK_LEASE:
    case OP_CHECK_HANDOVER:
    case OP_OPEN_WAL:
    case OP_LOCK_INDEX:
        return true;
    default:
        return false;
    }
}

int picket_call_file(picket_file *file, const picket_call *call) {
    int code = picket_call_go(file->vfs, call), primary_code = code & 0xff;
    bool causes_rollback =
        (primary_code == ABI_IOERR && code != ABI_IOERR_SHORT_READ) || primary_code == ABI_FULL;
    return causes_rollback && file->connection != NULL && may_be_nested(call)
               ? convert_failure(file, call->operation, code)
               : code;
}
