// Python calls SQLite with the GIL held, so taking the GIL under a connection's mutex deadlocks.
// The rollback hook therefore only records a failure, and a wrapper raises it later.
#define _GNU_SOURCE
#include "python_connection.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <unistd.h>

#include "connector.h"
#include "python_object.h"

#define CALL_SQLITE(result, name, parameters) ((result(*) parameters)module_slots[SLOT_##name])

static __thread python_call current_call;
static const abi_function *_Atomic module_slots; // Of the SQLite that the wrapped module uses.

// A multiset of addresses. It has no lock, which a fork could leave held, and never frees a node.
typedef struct address_node {
    const void *_Atomic address;
    struct address_node *next;
} address_node;
typedef address_node *_Atomic address_set;

static address_set closing_connections, inspected_connections, handles_with_unreported_failure;

static bool replace_address(address_set *set, const void *old_address, const void *new_address) {
    for (address_node *node = *set; node != NULL; node = node->next) {
        const void *expected = old_address;
        if (atomic_compare_exchange_strong(&node->address, &expected, new_address)) {
            return true;
        }
    }
    return false;
}

static bool has_address(address_set *set, const void *address) {
    return replace_address(set, address, address);
}

static bool remove_address(address_set *set, const void *address) {
    return address != NULL && replace_address(set, address, NULL);
}

// It fails without memory.
static bool add_address(address_set *set, const void *address) {
    if (replace_address(set, NULL, address)) {
        return true;
    }
    address_node *node = malloc(sizeof *node);
    if (node != NULL) {
        *node = (address_node){address, *set};
        while (!atomic_compare_exchange_weak(set, &node->next, node)) {
        }
    }
    return node != NULL;
}

// Handles

enum { OFFSET_UNKNOWN = -1, OFFSET_NOT_FOUND = 0 };
static _Atomic ptrdiff_t handle_offset = OFFSET_UNKNOWN;

void picket_record_new_handle(sqlite3 *handle, const abi_function *slots) {
    remove_address(&handles_with_unreported_failure,
                   handle); // A dropped connection had this address.
    if (current_call.is_probe) {
        current_call.handle = handle;
        module_slots = slots;
    }
}

void picket_repeat_handle_search(void) {
    atomic_compare_exchange_strong(&handle_offset, &(ptrdiff_t){OFFSET_NOT_FOUND}, OFFSET_UNKNOWN);
}

// The layout of a Connection is private. This opens one, and searches it for the handle that the
// automatic extension has received. It releases the GIL, so it must not run within the load.
static void find_handle_offset(void) {
    python_call outer_call = current_call;
    current_call = (python_call){.is_probe = true};
    void *class = picket_get_sqlite_class("Connection");
    void *probe = class == NULL ? NULL
                                : CALL_HOST(void *, "PyObject_CallFunction",
                                            (void *, const char *, ...))(class, "s", ":memory:");
    if (probe != NULL) {
        sqlite3 *handle = current_call.handle;
        handle_offset = handle == NULL ? OFFSET_NOT_FOUND : picket_find_field(probe, handle);
        release_object(CALL_HOST(void *, "PyObject_CallMethod",
                                 (void *, const char *, const char *, ...))(probe, "close", NULL));
    }
    clear_exception();
    release_object(probe);
    release_object(class);
    current_call = outer_call;
}

sqlite3 *picket_get_handle(void *connection) {
    if (handle_offset == OFFSET_UNKNOWN && !current_call.is_probe) {
        find_handle_offset();
    }
    ptrdiff_t offset = handle_offset;
    return connection == NULL || offset <= 0 ? NULL : *(sqlite3 **)((char *)connection + offset);
}

// Closes

// These counters, in a hash table by address, show whether Connection.close may have freed a
// handle. A collision only changes a result code to SQLITE_IOERR.
typedef struct {
    _Atomic unsigned started_count, finished_count;
} close_counters;

static close_counters *get_close_counters(const sqlite3 *handle) {
    static close_counters table[4093];
    return &table[(uintptr_t)handle % COUNT(table)];
}

static void *release_gil(void) { return CALL_HOST(void *, "PyEval_SaveThread", (void))(); }

static void restore_gil(void *state) { CALL_HOST(void, "PyEval_RestoreThread", (void *))(state); }

sqlite3 *picket_begin_close(void *connection) {
    sqlite3 *handle = picket_get_handle(connection);
    get_close_counters(handle)->started_count++;
    add_address(&closing_connections, connection);
    while (has_address(&inspected_connections, connection)) {
        void *state = release_gil();
        usleep(1000);
        restore_gil(state);
    }
    return handle;
}

void picket_end_close(void *connection, sqlite3 *handle) {
    remove_address(&closing_connections, connection);
    get_close_counters(handle)->finished_count++;
}

// Failed commits

typedef bool statement_filter(void *statement, const char *sql);

static bool is_blob(void *statement, const char *unused) {
    return CALL_SQLITE(const char *, sql, (void *))(statement) == NULL;
}

static bool is_prepared_from(void *statement, const char *sql) {
    const char *text = CALL_SQLITE(const char *, sql, (void *))(statement);
    return text != NULL && strncmp(text, sql, strlen(text)) == 0;
}

static bool has_unread_row(void *statement, const char *unused) {
    return CALL_SQLITE(int, data_count, (void *))(statement) > 0;
}

// Reports whether handle has an unfinished write for which matches(statement, sql) is true. It
// visits every prepared statement. The caller holds the mutex of handle.
static bool has_pending_write(sqlite3 *handle, statement_filter *matches, const char *sql) {
    void *statement = NULL;
    while ((statement = CALL_SQLITE(void *, next_stmt, (sqlite3 *, void *))(handle, statement))) {
        if (CALL_SQLITE(int, stmt_busy, (void *))(statement) &&
            !CALL_SQLITE(int, stmt_readonly, (void *))(statement) && matches(statement, sql)) {
            return true;
        }
    }
    return false;
}

static bool is_autocommit(sqlite3 *handle) {
    return CALL_SQLITE(int, get_autocommit, (sqlite3 *))(handle);
}

static bool has_write_transaction(sqlite3 *handle) {
    return CALL_SQLITE(int, txn_state, (sqlite3 *, const char *))(handle, NULL) == ABI_TXN_WRITE;
}

// Returns the first keyword of the valid statement sql, with the text after it.
static const char *find_first_keyword(const char *sql) {
    while (*sql != '\0' && !((*sql >= 'A' && *sql <= 'Z') || (*sql >= 'a' && *sql <= 'z'))) {
        const char *terminator = strncmp(sql, "--", 2) == 0   ? "\n"
                                 : strncmp(sql, "/*", 2) == 0 ? "*/"
                                                              : NULL;
        const char *end = terminator == NULL ? NULL : strstr(sql + 2, terminator);
        sql = end == NULL ? sql + 1 : end + strlen(terminator);
    }
    return sql;
}

// Only a PRAGMA, such as journal_mode, and the EXPLAIN of a write can return a row as an unfinished
// write without a write transaction. They delay the commits of other statements all the same.
static bool is_pragma_or_explain(const char *sql) {
    const char *keyword = find_first_keyword(sql);
    return strncasecmp(keyword, "PRAGMA", strlen("PRAGMA")) == 0 ||
           strncasecmp(keyword, "EXPLAIN", strlen("EXPLAIN")) == 0;
}

// A write with unread rows can outlast the rollback of its transaction. Later writes in autocommit
// mode then commit when its cursor is dropped or reused, where Python ignores the result.
static void handle_rollback(void *handle) {
    if (!is_autocommit(handle)) {
        return;
    }
    bool is_in_blob_method = current_call.is_active && current_call.handle == NULL;
    bool is_in_call = current_call.is_active && current_call.handle == handle;
    if (!is_in_blob_method && (has_pending_write(handle, is_blob, NULL) ||
                               (!is_in_call && has_pending_write(handle, has_unread_row, NULL)))) {
        if (!has_address(&handles_with_unreported_failure, handle)) {
            add_address(&handles_with_unreported_failure, handle);
        }
    } else if (is_in_blob_method || is_in_call) {
        current_call.handle = handle;
        current_call.finished_close_count = get_close_counters(handle)->finished_count;
        current_call.has_failed = true;
    }
}

// The caller holds the mutex of handle. sql may be NULL.
static bool inspect_locked_handle(sqlite3 *handle, const char *sql) {
    if (!picket_has_database(handle, module_slots)) {
        return false;
    }
    // The module has no interface to this hook, so no other code has set it.
    CALL_SQLITE(void *, rollback_hook, (sqlite3 *, void (*)(void *), void *))
    (handle, handle_rollback, handle);
    return is_autocommit(handle) &&
           (sql == NULL || ((has_write_transaction(handle) || is_pragma_or_explain(sql)) &&
                            has_pending_write(handle, is_prepared_from, sql)));
}

// The holder of the mutex may need the GIL for a callback, so this waits without the GIL. It then
// sets *thread_state, and the caller must restore the GIL.
static bool inspect_handle(sqlite3 *handle, const char *sql, void **thread_state) {
    void *mutex = CALL_SQLITE(void *, db_mutex, (sqlite3 *))(handle);
    if (mutex != NULL && CALL_SQLITE(int, mutex_try, (void *))(mutex) != ABI_OK) {
        *thread_state = release_gil();
        CALL_SQLITE(void, mutex_enter, (void *))(mutex);
    }
    bool result = inspect_locked_handle(handle, sql);
    if (mutex != NULL) {
        CALL_SQLITE(void, mutex_leave, (void *))(mutex);
    }
    return result;
}

// This and picket_begin_close each add to one set before they read the other, so they exclude
// each other.
static sqlite3 *inspect_connection(void *connection, const char *sql) {
    if (picket_get_handle(connection) == NULL || !add_address(&inspected_connections, connection)) {
        return NULL;
    }
    sqlite3 *handle =
        has_address(&closing_connections, connection) ? NULL : picket_get_handle(connection);
    void *thread_state = NULL;
    bool is_match = handle != NULL && inspect_handle(handle, sql, &thread_state);
    remove_address(&inspected_connections, connection);
    if (thread_state != NULL) {
        restore_gil(thread_state); // In a daemon thread, this never returns once Python is exiting.
    }
    return is_match ? handle : NULL;
}

sqlite3 *picket_watch_connection(void *connection) { return inspect_connection(connection, NULL); }

sqlite3 *picket_find_pending_write(void *connection, void *sql) {
    const char *text =
        sql == NULL ? NULL : CALL_HOST(const char *, "PyUnicode_AsUTF8", (void *))(sql);
    if (text == NULL) {
        clear_exception();
        return NULL;
    }
    return inspect_connection(connection, text);
}

python_call picket_suspend_call(void) {
    python_call call = current_call;
    current_call = (python_call){.is_probe = call.is_probe};
    return call;
}

python_call picket_begin_call(sqlite3 *handle) {
    python_call outer_call = picket_suspend_call();
    current_call.handle = handle;
    current_call.is_active = true;
    return outer_call;
}

int picket_get_failure_code(void) {
    sqlite3 *handle = current_call.handle;
    if (!current_call.has_failed) {
        return ABI_OK;
    }
    if (get_close_counters(handle)->started_count != current_call.finished_close_count) {
        return ABI_IOERR;
    }
    // As in the module's own errors, another thread may have replaced the connection's result code.
    int code = CALL_SQLITE(int, errcode, (sqlite3 *))(handle) & 0xff;
    return code == ABI_OK ? ABI_IOERR : code;
}

int picket_end_call(python_call outer_call) {
    int code = picket_get_failure_code();
    current_call = outer_call;
    return code;
}

bool picket_take_unreported_failure(sqlite3 *handle) {
    return remove_address(&handles_with_unreported_failure, handle);
}
