// Raises an exception in the host's language for a failed commit whose result a connector drops.
//
// Outside an explicit transaction, SQLite commits a blob in sqlite3_blob_close, and a statement
// with unread RETURNING rows in sqlite3_reset. Most connectors ignore those
// results. The extension links no runtime, so their functions come from dlsym.
#include "connector.h"

#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>

#include "caller.h"
#include "failure.h"

typedef bool database_filter(sqlite3 *connection, const abi_function *slots, const char *schema);

static bool is_writable(sqlite3 *connection, const abi_function *slots, const char *schema) {
    return !((int (*)(sqlite3 *, const char *))slots[SLOT_db_readonly])(connection, schema);
}

static bool has_write_transaction(sqlite3 *connection, const abi_function *slots,
                                  const char *schema) {
    return ((int (*)(sqlite3 *, const char *))slots[SLOT_txn_state])(connection, schema) ==
           ABI_TXN_WRITE;
}

static abi_file *get_database_file(sqlite3 *connection, const abi_function *slots,
                                   const char *schema) {
    abi_file *database = NULL;
    ((int (*)(sqlite3 *, const char *, int, void *))slots[SLOT_file_control])(
        connection, schema, ABI_FCNTL_FILE_POINTER, &database);
    return database;
}

static bool has_change(sqlite3 *connection, const abi_function *slots, const char *schema) {
    return has_write_transaction(connection, slots, schema) &&
           picket_has_changed_database(get_database_file(connection, slots, schema));
}

static bool take_restart(sqlite3 *connection, const abi_function *slots, const char *schema) {
    return picket_take_restart(get_database_file(connection, slots, schema));
}

// matches may be NULL.
static bool has_database(sqlite3 *connection, const abi_function *slots, database_filter *matches) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    const char *schema;
    for (int index = 0; (schema = sqlite.db_name(connection, index)) != NULL; index++) {
        abi_vfs *vfs = NULL;
        sqlite.file_control(connection, schema, ABI_FCNTL_VFS_POINTER, &vfs);
        if (vfs != NULL && strcmp(vfs->zName, "picket") == 0 &&
            (matches == NULL || matches(connection, slots, schema))) {
            return true;
        }
    }
    return false;
}

bool picket_has_database(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, NULL);
}

bool picket_has_writable_database(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, is_writable);
}

bool picket_has_uncommitted_write(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, has_write_transaction);
}

bool picket_has_uncommitted_change(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, has_change);
}

bool picket_take_connection_restart(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, take_restart);
}

bool picket_has_unread_row(const abi_function *slots, void *statement) {
    return ((int (*)(void *))slots[SLOT_data_count])(statement) > 0;
}

bool picket_has_pending_write(sqlite3 *connection, const abi_function *slots,
                              statement_filter *matches) {
    void *statement = NULL;
    while ((statement =
                ((void *(*)(sqlite3 *, void *))slots[SLOT_next_stmt])(connection, statement))) {
        if (((int (*)(void *))slots[SLOT_stmt_busy])(statement) &&
            !((int (*)(void *))slots[SLOT_stmt_readonly])(statement) && matches(slots, statement)) {
            return true;
        }
    }
    return false;
}

bool picket_is_ending_statement(const abi_function *slots) {
    return picket_find_caller(slots[SLOT_reset]) != NULL ||
           picket_find_caller(slots[SLOT_finalize]) != NULL;
}

bool picket_is_dropped_commit(sqlite3 *connection, const abi_function *slots) {
    return ((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection) &&
           picket_has_pending_write(connection, slots, picket_has_unread_row) &&
           picket_is_ending_statement(slots) && picket_has_database(connection, slots);
}

void picket_set_rollback_hook(sqlite3 *connection, const abi_function *slots,
                              void (*hook)(void *)) {
    ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(connection, hook,
                                                                                connection);
}

// Each generation of forked processes needs static storage for a thread-local variable.
static pthread_key_t flag_key;

__attribute__((constructor)) static void create_flag_key(void) {
    if (pthread_key_create(&flag_key, NULL) != 0) {
        flag_key = PTHREAD_KEYS_MAX; // The other functions refuse it.
    }
}

enum { WRAPPER_FLAG = 1, ROLLBACK_FLAG = 2 };

static bool swap_flag(uintptr_t flag, bool value) {
    uintptr_t flags = (uintptr_t)pthread_getspecific(flag_key);
    bool previous = (flags & flag) != 0;
    if (previous != value) {
        (void)pthread_setspecific(flag_key, (void *)(flags ^ flag));
    }
    return previous;
}

bool picket_swap_thread_flag(bool value) { return swap_flag(WRAPPER_FLAG, value); }

// In the hook, an explicit ROLLBACK has not restored autocommit mode yet.
void picket_expect_retained_lock(sqlite3 *connection, const abi_function *slots) {
    swap_flag(ROLLBACK_FLAG, ((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection));
}

// The first event after the rollback can be that of a virtual table's statement within the commit,
// so the flag lasts while another statement of the connection is executing.
void picket_check_retained_lock(const abi_function *slots, void *statement) {
    if (!swap_flag(ROLLBACK_FLAG, false)) {
        return;
    }
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection = picket_get_connection(slots, statement);
    if (sqlite.txn_state(connection, NULL) != ABI_TXN_READ ||
        !picket_has_database(connection, slots)) {
        return;
    }
    for (void *other = NULL; (other = sqlite.next_stmt(connection, other)) != NULL;) {
        if (sqlite.stmt_busy(other) && sqlite.sql(other) != NULL &&
            !picket_has_unread_row(slots, other)) {
            swap_flag(ROLLBACK_FLAG, true);
            return;
        }
    }
    picket_release_retained_lock(&sqlite, connection);
}

void picket_set_trace_callback(sqlite3 *connection, const abi_function *slots, unsigned mask,
                               abi_trace_callback callback) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    if (sqlite.trace_v2 != NULL) {
        sqlite.trace_v2(connection, mask, callback, (void *)slots);
    }
}

sqlite3 *picket_get_connection(const abi_function *slots, void *statement) {
    return ((sqlite3 * (*)(void *)) slots[SLOT_db_handle])(statement);
}
