// Keeps the counters of a pending commit out of the results of a read transaction.
//
// With group_commit=1 a transaction gets page 1 without a wait, because SQLite reads that page
// before it takes the write lock. The PRAGMAs below then answer without a read. Each is prepared
// either before the transaction or during it, so both events wait. See journal/group-commit.md.
#include <strings.h>

#include "glue.h"

// name is that of a PRAGMA, which also names its column, or NULL.
static bool is_counter(const char *name) {
    return name != NULL &&
           (strcasecmp(name, "page_count") == 0 || strcasecmp(name, "max_page_count") == 0 ||
            strcasecmp(name, "freelist_count") == 0 || strcasecmp(name, "data_version") == 0);
}

static bool returns_counter(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return is_counter(sqlite->column_name(statement, 0));
}

// Reports whether the only running statement writes, and has no other database to write to.
static bool is_starting_write(picket_file *file) {
    abi_file *temporary = NULL;
    file->vfs->sqlite.file_control(*file->connection, "temp", ABI_FCNTL_FILE_POINTER, &temporary);
    return temporary == NULL && !picket_has_second_statement(file) &&
           picket_has_statement(file, picket_is_running_write);
}

// Follows the first lock of a transaction.
int picket_await_prepared_counters(picket_file *file) {
    return picket_may_group(file) && picket_may_have_read_pending_commits(file) &&
                   picket_has_statement(file, returns_counter) && !is_starting_write(file)
               ? CALL_FILE(file, OP_AWAIT_SNAPSHOT)
               : ABI_OK;
}

// Precedes the preparation of the PRAGMA called name.
int picket_await_counter(picket_file *file, const char *name) {
    return is_counter(name) && picket_may_have_read_pending_commits(file) &&
                   file->connection != NULL &&
                   file->vfs->sqlite.txn_state(*file->connection, "main") != ABI_TXN_NONE
               ? CALL_FILE(file, OP_AWAIT_SNAPSHOT)
               : ABI_OK;
}
