// Python calls SQLite with the GIL held, so taking the GIL under a connection's mutex deadlocks.
// The rollback hook therefore only records a failure, and a wrapper raises it later.
#define _GNU_SOURCE
#include "python_connection.h"

#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "python_lock.h"
#include "python_object.h"

#define CALL_SQLITE(result, name, parameters) ((result(*) parameters)module_slots[SLOT_##name])

static __thread python_call current_call;
static const abi_function *_Atomic module_slots; // Of the SQLite that the wrapped module uses.

// A multiset of addresses. It has no lock, which a fork could leave held, and never frees a node.
typedef struct address_node {
    const void *_Atomic address;
    struct address_node *next;
} address_node;
typedef struct {
    address_node *_Atomic buckets[1021];
} address_set;

static address_set closing_connections, inspected_connections, handles_with_unreported_failure,
    handles_with_hidden_rollback;

static address_node *_Atomic *get_bucket(address_set *set, const void *address) {
    return &set->buckets[(uintptr_t)address % COUNT(set->buckets)];
}

// The two addresses are equal, or one is NULL.
static bool replace_address(address_set *set, const void *old_address, const void *new_address) {
    const void *address = old_address != NULL ? old_address : new_address;
    for (address_node *node = *get_bucket(set, address); node != NULL; node = node->next) {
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
        *node = (address_node){address, NULL};
        while (!atomic_compare_exchange_weak(get_bucket(set, address), &node->next, node)) {
        }
    }
    return node != NULL;
}

// Handles

enum { OFFSET_UNKNOWN = -1, OFFSET_NOT_FOUND = 0 };
static _Atomic ptrdiff_t handle_offset = OFFSET_UNKNOWN, cursor_connection_offset;
// Of the Statement object in a Cursor, and of the prepared statement in that.
static _Atomic ptrdiff_t statement_object_offset, statement_offset;
static _Atomic ptrdiff_t check_same_thread_offset;

static void record_hidden_rollback(sqlite3 *handle) {
    add_address(&handles_with_hidden_rollback, handle);
}

void picket_record_new_handle(sqlite3 *handle, const abi_function *slots) {
    // A dropped connection may have had this address.
    remove_address(&handles_with_unreported_failure, handle);
    remove_address(&handles_with_hidden_rollback, handle);
    if (current_call.is_probe) {
        current_call.handle = handle;
        module_slots = slots;
        picket_notify_hidden_rollback = record_hidden_rollback;
    }
}

void picket_repeat_handle_search(void) {
    atomic_compare_exchange_strong(&handle_offset, &(ptrdiff_t){OFFSET_NOT_FOUND}, OFFSET_UNKNOWN);
}

// Returns a new reference to a cursor with unread rows, or NULL with an exception.
static void *start_query(void *connection) {
    return CALL_HOST(void *, "PyObject_CallMethod", (void *, const char *, const char *, ...))(
        connection, "execute", "s", "VALUES (1), (2)");
}

// A cursor's close clears its Statement object. Both queries get the same one from the cache.
static void find_statement_offsets(void *probe, sqlite3 *handle) {
    void *cursor = start_query(probe);
    ptrdiff_t object_offset = cursor == NULL ? 0 : picket_find_field_cleared_by_close(cursor);
    release_object(cursor);
    cursor = object_offset == 0 ? NULL : start_query(probe);
    void *object = get_field(cursor, object_offset);
    void *statement = CALL_SQLITE(void *, next_stmt, (sqlite3 *, void *))(handle, NULL);
    if (object != NULL && statement != NULL) {
        statement_object_offset = object_offset;
        statement_offset = picket_find_field(object, statement);
    }
    clear_exception();
    release_object(cursor);
}

// Compares probe with a new connection of class that differs only in check_same_thread.
static void find_check_same_thread_offset(void *class, void *probe) {
    void *(*build_value)(const char *, ...) =
        CALL_HOST(void *, "Py_BuildValue", (const char *, ...));
    void *arguments = build_value("(s)", ":memory:");
    void *keywords = build_value("{si}", "check_same_thread", 0);
    void *other = arguments == NULL || keywords == NULL
                      ? NULL
                      : CALL_HOST(void *, "PyObject_Call",
                                  (void *, void *, void *))(class, arguments, keywords);
    if (other != NULL) {
        check_same_thread_offset = picket_find_flag_field(probe, other);
        release_object(call_method(other, "close"));
    }
    clear_exception();
    release_object(other);
    release_object(keywords);
    release_object(arguments);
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
        if (handle != NULL) {
            find_check_same_thread_offset(class, probe);
            find_statement_offsets(probe, handle);
        }
        handle_offset = handle == NULL ? OFFSET_NOT_FOUND : picket_find_field(probe, handle);
        release_object(call_method(probe, "close"));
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
    return get_field(connection, handle_offset);
}

const abi_function *picket_get_module_slots(void) { return module_slots; }

bool picket_is_shareable(void *connection) {
    ptrdiff_t offset = check_same_thread_offset;
    return offset == 0 || *(int *)((char *)connection + offset) == 0;
}

// Cursors

bool picket_find_cursor_layout(void) {
    const member_definition *member = picket_find_cursor_member("connection");
    cursor_connection_offset = member == NULL ? 0 : member->offset;
    return member != NULL;
}

void *picket_get_cursor_connection(void *cursor) {
    return get_field(cursor, cursor_connection_offset);
}

bool picket_can_find_statements(void) { return statement_offset > 0; }

static void *get_unfinished_statement(void *cursor) {
    void *statement = get_field(get_field(cursor, statement_object_offset), statement_offset);
    return statement != NULL && CALL_SQLITE(int, stmt_busy, (void *))(statement) ? statement : NULL;
}

static bool is_write(void *statement) {
    return !CALL_SQLITE(int, stmt_readonly, (void *))(statement);
}

const char *picket_get_unfinished_sql(void *cursor, bool *is_unfinished_write) {
    void *statement = get_unfinished_statement(cursor);
    *is_unfinished_write = statement != NULL && is_write(statement);
    return statement == NULL ? NULL : CALL_SQLITE(const char *, sql, (void *))(statement);
}

void picket_release_finished_statement(void *cursor) {
    void *object = get_field(cursor, statement_object_offset);
    if (object != NULL && picket_can_find_statements() &&
        get_unfinished_statement(cursor) == NULL) {
        *(void **)((char *)cursor + statement_object_offset) = NULL;
        release_object(object);
    }
}

// SQLite keeps a closed connection until its last statement is finalized. Python refuses to fetch
// from the cursor, which would repeat the write.
int picket_end_write_if_closed(void *connection, void *cursor) {
    bool is_closing = has_address(&closing_connections, connection);
    void *statement = is_closing || picket_get_handle(connection) == NULL
                          ? get_unfinished_statement(cursor)
                          : NULL;
    if (statement == NULL || !is_write(statement)) {
        return ABI_OK;
    }
    if (is_closing) {
        return ABI_IOERR; // The close can still fail, so the outcome is unknown.
    }
    void *thread_state = release_gil();
    int code = CALL_SQLITE(int, reset, (void *))(statement);
    restore_gil(thread_state);
    return code & 0xff;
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

static bool is_blob(const abi_function *slots, void *statement) {
    return ((const char *(*)(void *))slots[SLOT_sql])(statement) == NULL;
}

// Excludes the statement of a running sqlite3_blob_open, which is the newest one. It has no writes,
// and that call reports its failure, or repeats it after a change of the schema.
static bool is_open_blob(const abi_function *slots, void *statement) {
    sqlite3 *handle = CALL_SQLITE(sqlite3 *, db_handle, (void *))(statement);
    return is_blob(slots, statement) &&
           (statement != CALL_SQLITE(void *, next_stmt, (sqlite3 *, void *))(handle, NULL) ||
            picket_find_caller(slots[SLOT_blob_open]) == NULL);
}

static bool has_sql(const abi_function *slots, void *statement) {
    return !is_blob(slots, statement);
}

static bool has_pending_write(sqlite3 *handle, statement_filter *matches) {
    return picket_has_pending_write(handle, module_slots, matches);
}

static bool is_autocommit(sqlite3 *handle) {
    return CALL_SQLITE(int, get_autocommit, (sqlite3 *))(handle);
}

static bool has_write_transaction(sqlite3 *handle) {
    return CALL_SQLITE(int, txn_state, (sqlite3 *, const char *))(handle, NULL) == ABI_TXN_WRITE;
}

static bool is_expired(const abi_function *slots, void *statement) {
    return slots[SLOT_expired] == NULL || ((int (*)(void *))slots[SLOT_expired])(statement);
}

// After another connection has changed the schema, or at the request of the VFS, sqlite3_step rolls
// back, and then repeats the statement without an error. Its other rollbacks count as failures,
// because Python raises nothing for them if another thread has meanwhile cleared the connection's
// result code.
static bool is_schema_retry(sqlite3 *handle) {
    return picket_find_caller(module_slots[SLOT_step]) != NULL &&
           picket_find_caller(module_slots[SLOT_reset]) == NULL &&
           (picket_take_connection_restart(handle, module_slots) ||
            has_pending_write(handle, is_expired));
}

static void record_unreported_failure(sqlite3 *handle) {
    if (!has_address(&handles_with_unreported_failure, handle)) {
        add_address(&handles_with_unreported_failure, handle);
    }
}

// Records a failed commit whose result Python ignores, for the current call or a later one.
static void handle_rollback(void *handle) {
    if (!is_autocommit(handle)) {
        const abi_function *slots = module_slots;
        picket_record_rollback(&(abi_routines){ABI_ROUTINES(LOAD_FIELD)}, handle);
        return;
    }
    picket_notify_owner_of_rollback(handle);
    bool is_in_blob_method = current_call.is_active && current_call.handle == NULL;
    bool is_in_call = current_call.is_active && current_call.handle == handle;
    if (!is_in_blob_method && (has_pending_write(handle, is_open_blob) ||
                               (!is_in_call && has_pending_write(handle, picket_has_unread_row)))) {
        record_unreported_failure(handle);
    } else if (is_in_blob_method || (is_in_call && !is_schema_retry(handle))) {
        current_call.handle = handle;
        current_call.finished_close_count = get_close_counters(handle)->finished_count;
        current_call.has_failed = true;
        if (current_call.has_earlier_write && has_pending_write(handle, picket_has_unread_row)) {
            record_unreported_failure(handle);
        }
    }
}

// Inspections

typedef int inspection(sqlite3 *handle, const void *argument);

static int watch_handle(sqlite3 *handle, const void *unused) {
    if (!picket_has_database(handle, module_slots)) {
        return CONNECTION_UNWATCHED;
    }
    // The module has no interface to this hook, so no other code has set it.
    CALL_SQLITE(void *, rollback_hook, (sqlite3 *, void (*)(void *), void *))
    (handle, handle_rollback, handle);
    if (!is_autocommit(handle)) {
        return CONNECTION_IN_TRANSACTION;
    }
    return has_write_transaction(handle) && has_pending_write(handle, has_sql)
               ? CONNECTION_COMMIT_DEFERRED
               : CONNECTION_AUTOCOMMIT;
}

static int is_deferred_without_blob(sqlite3 *handle, const void *unused) {
    return watch_handle(handle, NULL) == CONNECTION_COMMIT_DEFERRED &&
           !has_pending_write(handle, is_blob);
}

static int execute_sql(sqlite3 *handle, const char *sql) {
    return CALL_SQLITE(int, exec, (sqlite3 *, const char *, void *, void *, char **))(
        handle, sql, NULL, NULL, NULL);
}

// After a rollback, the close of a blob would succeed without its writes.
static int roll_back_handle(sqlite3 *handle, const void *unused) {
    if (!is_deferred_without_blob(handle, NULL)) {
        return ABI_OK;
    }
    if (current_call.has_earlier_write) { // handle_rollback ignores an explicit ROLLBACK.
        record_unreported_failure(handle);
    }
    return execute_sql(handle, "BEGIN; ROLLBACK") == ABI_OK ? ABI_BUSY : ABI_IOERR;
}

typedef enum {
    INSPECT_IF_IDLE,
    INSPECT_WITH_GIL, // Unless it has to wait: the mutex's holder may need the GIL for a callback.
    INSPECT_WITHOUT_GIL,
} inspection_mode;

enum { RESULT_NOT_IDLE = -1 };

// Returns the result of inspect, which runs under the handle's mutex, or 0 if connection is closed.
// This and picket_begin_close each add to one set before they read the other, so they exclude each
// other.
static int inspect_connection(void *connection, inspection *inspect, const void *argument,
                              inspection_mode mode) {
    if (picket_get_handle(connection) == NULL || !add_address(&inspected_connections, connection)) {
        return 0;
    }
    sqlite3 *handle =
        has_address(&closing_connections, connection) ? NULL : picket_get_handle(connection);
    void *thread_state = NULL;
    int result = 0;
    if (handle != NULL) {
        void *mutex = CALL_SQLITE(void *, db_mutex, (sqlite3 *))(handle); // It may be NULL.
        bool is_locked = mode != INSPECT_WITHOUT_GIL &&
                         (mutex == NULL || CALL_SQLITE(int, mutex_try, (void *))(mutex) == ABI_OK);
        if (!is_locked && mode != INSPECT_IF_IDLE) {
            thread_state = release_gil();
            is_locked = true;
            if (mutex != NULL) {
                CALL_SQLITE(void, mutex_enter, (void *))(mutex);
            }
        }
        result = is_locked ? inspect(handle, argument) : RESULT_NOT_IDLE;
        if (is_locked && mutex != NULL) {
            CALL_SQLITE(void, mutex_leave, (void *))(mutex);
        }
    }
    remove_address(&inspected_connections, connection);
    if (thread_state != NULL) {
        restore_gil(thread_state);
    }
    return result;
}

connection_state picket_watch_connection(void *connection) {
    return inspect_connection(connection, watch_handle, NULL, INSPECT_WITH_GIL);
}

bool picket_is_connection_idle(void *connection) {
    return inspect_connection(connection, watch_handle, NULL, INSPECT_IF_IDLE) != RESULT_NOT_IDLE;
}

// A mutex of SQLite starts with that of glibc, which the inspection has locked once more.
static int get_callback_state(sqlite3 *handle, const void *unused) {
    const pthread_mutex_t *mutex = CALL_SQLITE(void *, db_mutex, (sqlite3 *))(handle);
    if (mutex == NULL || mutex->__data.__owner != gettid() || mutex->__data.__count < 2) {
        return CALLBACK_NONE;
    }
    return has_pending_write(handle, has_sql) ? CALLBACK_BESIDE_WRITE : CALLBACK_WITHOUT_WRITE;
}

callback_state picket_get_callback_state(void *connection) {
    int state = inspect_connection(connection, get_callback_state, NULL, INSPECT_IF_IDLE);
    return state == RESULT_NOT_IDLE ? CALLBACK_NONE : state;
}

static int has_uncommitted_blob(sqlite3 *handle, const void *unused) {
    return is_autocommit(handle) && picket_has_uncommitted_change(handle, module_slots) &&
           has_pending_write(handle, is_blob);
}

bool picket_has_uncommitted_blob(void *connection) {
    return inspect_connection(connection, has_uncommitted_blob, NULL, INSPECT_WITH_GIL);
}

int picket_roll_back_deferred_commit(void *connection) {
    return inspect_connection(connection, roll_back_handle, NULL, INSPECT_WITHOUT_GIL);
}

static int end_transaction(sqlite3 *handle, const void *unused) {
    return is_autocommit(handle) ? ABI_OK : execute_sql(handle, "ROLLBACK");
}

static int release_retained_lock(sqlite3 *handle, const void *unused) {
    const abi_function *slots = module_slots;
    if (picket_has_database(handle, slots)) {
        picket_release_retained_lock(&(abi_routines){ABI_ROUTINES(LOAD_FIELD)}, handle);
    }
    return ABI_OK;
}

void *picket_release_lock_after_failure(void *result, void *connection) {
    if (result == NULL) {
        saved_exception exception = save_exception();
        inspect_connection(connection, release_retained_lock, NULL, INSPECT_WITHOUT_GIL);
        restore_exception(exception);
    }
    return result;
}

bool picket_take_hidden_rollback(void *connection) {
    // An exception may be set, which the search in picket_get_handle would clear.
    if (!remove_address(&handles_with_hidden_rollback, get_field(connection, handle_offset))) {
        return false;
    }
    // After Python's implicit BEGIN, in_transaction would claim that the transaction is intact.
    inspect_connection(connection, end_transaction, NULL, INSPECT_WITHOUT_GIL);
    return true;
}

typedef struct {
    const char *sql;
    bool requires_rollback;
} announcement;

static int announce_statement(sqlite3 *handle, const void *argument) {
    const announcement *next = argument;
    const abi_function *slots = module_slots;
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    picket_announce_statement(&sqlite, handle, next->sql, next->requires_rollback);
    return ABI_OK;
}

void picket_announce_python_statement(void *connection, const char *sql) {
    if (picket_failed_transaction_count == 0 || picket_get_handle(connection) == NULL) {
        return;
    }
    void *autocommit = get_attribute(connection, "autocommit"); // Python 3.12 has added it.
    clear_exception();
    announcement next = {sql, autocommit == FIND_HOST_SYMBOL("_Py_FalseStruct")};
    release_object(autocommit);
    inspect_connection(connection, announce_statement, &next, INSPECT_WITHOUT_GIL);
}

static int restore_failure_watch(sqlite3 *handle, const void *unused) {
    const abi_function *slots = module_slots;
    picket_restore_failure_watch(&(abi_routines){ABI_ROUTINES(LOAD_FIELD)}, handle);
    return ABI_OK;
}

void picket_restore_python_watch(void *connection) {
    if (picket_failed_transaction_count > 0) {
        inspect_connection(connection, restore_failure_watch, NULL, INSPECT_WITH_GIL);
    }
}

// Calls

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

void picket_record_earlier_write(void *connection) {
    current_call.has_earlier_write =
        inspect_connection(connection, is_deferred_without_blob, NULL, INSPECT_WITH_GIL);
}

sqlite3 *picket_get_call_handle(void) { return current_call.handle; }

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
