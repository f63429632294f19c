#define _GNU_SOURCE
#include "python_execute.h"

#include "python_commit.h"
#include "python_lock.h"
#include "python_object.h"
#include "python_rows.h"

void *picket_check_commit(void *result, int code, const char *message) {
    if (code == ABI_OK || result == NULL) {
        return result;
    }
    release_object(result);
    picket_raise_sqlite_error(code, message);
    return NULL;
}

void *picket_check_hidden_rollback(void *result, void *connection) {
    if (!picket_take_hidden_rollback(connection)) {
        return result;
    }
    release_object(result);
    clear_exception(); // After an error such as "no such column", a program expects its transaction
                       // to be intact.
    picket_raise_sqlite_error(
        ABI_IOERR,
        "a failed read has rolled back the transaction, expected a reopen of the connection");
    return NULL;
}

// The owner's converter or adapter may be waiting for this thread, so the time that one owner
// spends outside SQLite is limited. A long statement or commit does not count.
static bool wait_for_lock(void *connection, lock_request *request) {
    enum { MAX_POLL_COUNT = 300 };
    uint64_t owner, previous_owner = 0;
    int poll_count = 0;
    while ((owner = picket_find_lock_conflict(connection)) != 0) {
        poll_count = owner == previous_owner ? poll_count : 0;
        previous_owner = owner;
        if (poll_count == MAX_POLL_COUNT) {
            picket_raise_sqlite_error(ABI_BUSY, "database is locked: another thread's statement on "
                                                "this connection has spent 30 s in Python code");
            return false;
        }
        poll_count += !picket_wait_for_wakeup(request) && picket_is_connection_idle(connection);
    }
    return true;
}

// Calls picket_request_lock, and waits if should_wait is true and connection has a Picket database.
// Returns false with an exception.
static bool lock_connection(void *connection, bool should_wait, const char *sql) {
    lock_request *request = picket_request_lock(connection, picket_get_handle(connection), sql);
    // Once Python is exiting, a daemon thread never releases its lock.
    if (request == NULL || !should_wait || picket_find_lock_conflict(connection) == 0 ||
        !CALL_HOST(int, "Py_IsInitialized", (void))() ||
        picket_watch_connection(connection) == CONNECTION_UNWATCHED) {
        return request != NULL;
    }
    callback_state state = picket_get_callback_state(connection);
    return state == CALLBACK_NONE ? wait_for_lock(connection, request)
                                  : picket_overtake_owner(request, state == CALLBACK_BESIDE_WRITE);
}

static bool begin_write(void *connection, bool should_wait, const char *sql,
                        python_call *outer_call) {
    sqlite3 *handle = picket_get_handle(connection);
    *outer_call = handle == NULL ? picket_suspend_call() : picket_begin_call(handle);
    bool is_locked = lock_connection(connection, should_wait, sql);
    if (is_locked && should_wait) {
        picket_record_earlier_write(connection);
    }
    return is_locked;
}

bool picket_begin_write(void *connection, bool should_wait, python_call *outer_call) {
    return begin_write(connection, should_wait, NULL, outer_call);
}

static bool check_unreported_failure(void *connection) {
    if (picket_take_unreported_failure(picket_get_handle(connection))) {
        picket_raise_sqlite_error(ABI_IOERR, UNREPORTED_FAILURE_MESSAGE);
        return false;
    }
    return true;
}

bool picket_begin_statement(void *connection, const char *sql, python_call *outer_call) {
    if (!begin_write(connection, true, sql, outer_call)) {
        return false;
    }
    picket_announce_python_statement(connection, sql);
    // Within a transaction the statement may be its ROLLBACK, and commit() follows otherwise.
    return picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION ||
           check_unreported_failure(connection);
}

void *picket_end_write(void *connection, void *result, void *cursor, python_call outer_call) {
    if (!picket_complete_commit(connection, cursor)) {
        release_object(result);
        result = NULL;
    }
    result = picket_check_commit(result, picket_unlock_connection(connection), NULL);
    result = picket_check_commit(result, picket_end_call(outer_call), NULL);
    return picket_release_lock_after_failure(result, connection);
}

static _Atomic ptrdiff_t last_row_id_offset; // Of Cursor.lastrowid, or 0.

void picket_find_last_row_id_field(void) {
    const member_definition *member = picket_find_cursor_member("lastrowid");
    last_row_id_offset = member == NULL ? 0 : member->offset;
}

// Python reads the error of a statement from its connection. If another thread has meanwhile
// cleared that, the method stops and returns its cursor. This raises an error in its place.
static void *raise_lost_error(void *cursor, void *connection, void *sql) {
    if (picket_is_empty_statement(sql) ||
        picket_watch_connection(connection) == CONNECTION_UNWATCHED) {
        return cursor;
    }
    picket_reset_cursor(cursor);
    return picket_check_commit(
        cursor, ABI_IOERR, "the statement has failed, and another thread has cleared its error");
}

// A method of Connection can call the method of a subclass of Cursor, which can do anything.
static bool is_from_module(void *result, void *connection, void *self) {
    return result != NULL && (self != connection || picket_is_base_cursor(result));
}

// Returns a new object that equals row_id and that execute cannot store in lastrowid, or NULL with
// an exception. Python has only one int for each small value, so this uses a subclass. Each thread
// has its own, because interpreters cannot share a class.
static void *create_row_id_marker(void *row_id) {
    enum { PY_EVAL_INPUT = 258 };
    static const char source[] = "type('int', (int,), {'__reduce__': lambda i: (int, (int(i),))})";
    if (row_id == FIND_HOST_SYMBOL("_Py_NoneStruct")) {
        return get_none();
    }
    void *cache = CALL_HOST(void *, "PyThreadState_GetDict", (void))();
    void *class =
        CALL_HOST(void *, "PyMapping_GetItemString", (void *, const char *))(cache, source);
    if (class == NULL) {
        clear_exception();
        void *globals = CALL_HOST(void *, "PyDict_New", (void))();
        class = globals == NULL ? NULL
                                : CALL_HOST(void *, "PyRun_StringFlags",
                                            (const char *, int, void *, void *, void *))(
                                      source, PY_EVAL_INPUT, globals, globals, NULL);
        release_object(globals);
        if (class != NULL) {
            CALL_HOST(int, "PyMapping_SetItemString", (void *, const char *, void *))
            (cache, source, class);
        }
    }
    void *marker = has_exception() ? NULL
                                   : CALL_HOST(void *, "PyObject_CallFunction",
                                               (void *, const char *, ...))(class, "O", row_id);
    release_object(class);
    return marker;
}

// Calls execute, which replaces lastrowid only if its statement has succeeded. Callbacks can read
// that field, so its marker has the same value. Only another thread can clear an error.
static void *execute_and_verify(fast_method *original, void *connection, void *self, void **values,
                                ptrdiff_t count) {
    void **field = (void **)((char *)self + last_row_id_offset), *old_row_id = NULL;
    bool needs_marker = self != connection && last_row_id_offset != 0 &&
                        picket_is_shareable(connection) &&
                        picket_watch_connection(connection) != CONNECTION_UNWATCHED;
    void *marker = needs_marker ? create_row_id_marker(*field) : get_none();
    if (marker == NULL) {
        return NULL;
    }
    if (needs_marker) {
        CALL_HOST(void, "Py_IncRef", (void *))(marker);
        old_row_id = *field;
        *field = marker;
    }
    void *result = original(self, values, count);
    bool has_failed =
        is_from_module(result, connection, self) && get_field(result, last_row_id_offset) == marker;
    if (needs_marker && *field == marker) {
        *field = old_row_id;
        old_row_id = marker;
    }
    release_object(old_row_id);
    release_object(marker);
    return has_failed ? raise_lost_error(result, connection, values[0]) : result;
}

// Ends a call of execute or executemany. With a subclass of Connection, result can be any object.
static void *end_execute(void *connection, void *self, void *result, python_call outer_call) {
    bool was_open = picket_get_call_handle() != NULL;
    // In Python 3.8, an executemany that refuses a row leaves its statement unfinished.
    void *cursor = self != connection                           ? self
                   : result != NULL && picket_is_cursor(result) ? result
                                                                : NULL;
    result = picket_end_write(connection, result, cursor, outer_call);
    result = picket_check_hidden_rollback(result, connection);
    return result != NULL && cursor != NULL && was_open
               ? picket_check_commit(result, picket_end_write_if_closed(connection, cursor), NULL)
               : result;
}

void *picket_execute_statement(fast_method *original, void *connection, void *self, void **values,
                               ptrdiff_t count) {
    if (count == 0 || connection == NULL || picket_is_plain_query(values[0])) {
        return picket_check_hidden_rollback(original(self, values, count), connection);
    }
    python_call outer_call;
    void *result = picket_begin_statement(connection, picket_get_text(values[0]), &outer_call)
                       ? execute_and_verify(original, connection, self, values, count)
                       : NULL;
    return end_execute(connection, self, result, outer_call);
}

// The items of the list that get_next_parameters gets. It sets the iterator to None at its end,
// and the last item to None once the iterator has returned parameters.
enum { ITERATOR_INDEX, CONNECTION_INDEX, SQL_INDEX, IS_EMPTY_INDEX };

static void *get_list_item(void *list, ptrdiff_t index) {
    return CALL_HOST(void *, "PyList_GetItem", (void *, ptrdiff_t))(list, index);
}

// Returns the next item of the iterator, unless the commit of the previous item has failed.
static void *get_next_parameters(void *state, void *unused) {
    int code = picket_get_failure_code();
    if (code != ABI_OK) {
        picket_raise_sqlite_error(code, NULL);
        return NULL;
    }
    // The iterator can run other statements, and wait for those of other threads.
    void *connection = get_list_item(state, CONNECTION_INDEX);
    const char *sql = picket_get_text(get_list_item(state, SQL_INDEX));
    bool can_unlock = picket_watch_connection(connection) != CONNECTION_COMMIT_DEFERRED;
    if (can_unlock && picket_unlock_connection(connection) != ABI_OK) {
        lock_connection(connection, true, sql);
        picket_raise_sqlite_error(ABI_IOERR, NULL);
        return NULL;
    }
    python_call call = picket_suspend_call();
    void *parameters =
        CALL_HOST(void *, "PyIter_Next", (void *))(get_list_item(state, ITERATOR_INDEX));
    bool is_exhausted = parameters == NULL && !has_exception();
    if (is_exhausted || parameters != NULL) {
        CALL_HOST(int, "PyList_SetItem", (void *, ptrdiff_t, void *))
        (state, is_exhausted ? ITERATOR_INDEX : IS_EMPTY_INDEX, get_none());
    }
    picket_end_call(call);
    // Even without parameters: another thread may be running the same cached statement.
    if (can_unlock && !lock_connection(connection, true, sql)) {
        release_object(parameters);
        return NULL;
    }
    if (is_exhausted) {
        CALL_HOST(void, "PyErr_SetNone", (void *))
        (*(void **)FIND_HOST_SYMBOL("PyExc_StopIteration"));
    }
    return parameters;
}

// Returns a new iterator that calls get_next_parameters, or NULL with an exception. The iterator
// raises the first failed commit, so that executemany runs no later row.
static void *wrap_parameters(void *state) {
    static method_definition method = {"get_next_parameters", (abi_function)get_next_parameters,
                                       METH_O, NULL};
    void *function = state == NULL ? NULL
                                   : CALL_HOST(void *, "PyCFunction_NewEx",
                                               (void *, void *, void *))(&method, state, NULL);
    // map(function, iter(int, int)) calls function until it raises StopIteration. The shorter
    // iter(function, sentinel) would call the __eq__ of each item.
    void *integer_class = FIND_HOST_SYMBOL("PyLong_Type");
    void *zeros = function == NULL ? NULL
                                   : CALL_HOST(void *, "PyCallIter_New",
                                               (void *, void *))(integer_class, integer_class);
    void *result = zeros == NULL
                       ? NULL
                       : CALL_HOST(void *, "PyObject_CallFunction", (void *, const char *, ...))(
                             FIND_HOST_SYMBOL("PyMap_Type"), "OO", function, zeros);
    release_object(zeros);
    release_object(function);
    return result;
}

// After a row, some versions reset the statement and ignore the result, and others leave it
// unfinished. Under PRAGMA count_changes every write returns a row, whatever its SQL.
void *picket_execute_many(fast_method *original, void *connection, void *self, void **values,
                          ptrdiff_t count) {
    if (count != 2 || picket_watch_connection(connection) == CONNECTION_UNWATCHED) {
        return original(self, values, count);
    }
    void *state = CALL_HOST(void *, "Py_BuildValue", (const char *, ...))(
        "[NOOi]", CALL_HOST(void *, "PyObject_GetIter", (void *))(values[1]), connection, values[0],
        true);
    void *parameters = wrap_parameters(state), *result = NULL;
    if (parameters != NULL) {
        python_call outer_call;
        if (picket_begin_statement(connection, picket_get_text(values[0]), &outer_call)) {
            result = original(self, (void *[]){values[0], parameters}, count);
        }
        void *none = FIND_HOST_SYMBOL("_Py_NoneStruct");
        bool has_cursor = is_from_module(result, connection, self);
        if (has_cursor && get_list_item(state, ITERATOR_INDEX) != none) {
            result = raise_lost_error(result, connection, values[0]);
        } else if (has_cursor && get_list_item(state, IS_EMPTY_INDEX) == none) {
            // The cursor's destructor would reset the cached statement while another thread runs
            // it. Without a row, Python before 3.12 needs that reset to mark the statement as
            // unused.
            picket_release_finished_statement(result);
        }
        result = end_execute(connection, self, result, outer_call);
    }
    release_object(parameters);
    release_object(state);
    return result;
}
