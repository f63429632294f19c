// Keeps the counters of a pending commit out of the results of a read transaction.
//
// With group_commit=1 a transaction gets page 1 without a wait, because SQLite reads that page
// before it takes the write lock. The PRAGMAs below then answer without a read. Each is prepared
// either before the transaction or during it, so both events wait. sqlite_dbpage and the backup API
// get page 1 again, from the page cache, so the pager's getter waits too. See
// journal/group-commit.md.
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
    return temporary == NULL && !picket_has_second_statement(file, INT32_MAX) &&
           picket_has_statement(file, picket_is_running_write);
}

static bool is_running(const abi_routines *sqlite, sqlite3_stmt *statement) {
    return sqlite->stmt_busy(statement);
}

// Has no effect while SQLite is still starting the transaction, or with the write lock.
static int await_snapshot(picket_file *file) {
    return picket_may_have_read_pending_commits(file) && file->connection != NULL &&
                   file->vfs->sqlite.txn_state(*file->connection, "main") == ABI_TXN_READ
               ? CALL_FILE(file, OP_AWAIT_SNAPSHOT)
               : ABI_OK;
}

// A write transaction that has got an attachment waits too, so that it copies no pending row there.
static int get_provisional_page(sqlite_pager *pager, uint32_t page_number, void **page, int flags) {
    picket_file *file = picket_unwrap_database(pager->fd);
    int code = ABI_OK;
    if (!picket_may_have_read_pending_commits(file)) {
        pager->xGet = file->original_getter;
    } else if (pager->eState < PAGER_WRITER_LOCKED) {
        code = page_number == 1 ? await_snapshot(file) : ABI_OK;
    } else if (picket_get_schema(file, FIRST_ATTACHED_INDEX) != NULL) {
        code = picket_await_pending_commits(file, false);
    }
    if (code != ABI_OK) {
        *page = NULL;
        return code;
    }
    return file->original_getter(pager, page_number, page, flags);
}

// Follows the first lock of a transaction. Without a running statement, that is one of a schema
// load or of the backup API, which returns the page count.
int picket_guard_counters(picket_file *file) {
    if (!picket_may_group(file) || !picket_may_have_read_pending_commits(file)) {
        return ABI_OK;
    }
    if (file->pager == NULL || !picket_has_statement(file, is_running) ||
        (picket_has_statement(file, returns_counter) && !is_starting_write(file))) {
        return CALL_FILE(file, OP_AWAIT_SNAPSHOT);
    }
    return picket_replace_page_getter(file, get_provisional_page, false);
}

// Precedes the preparation of the PRAGMA called name.
int picket_await_counter(picket_file *file, const char *name) {
    return is_counter(name) ? await_snapshot(file) : ABI_OK;
}
