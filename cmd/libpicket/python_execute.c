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

bool picket_begin_write(void *connection, bool should_wait, python_call *outer_call) {
    sqlite3 *handle = picket_get_handle(connection);
    *outer_call = handle == NULL ? picket_suspend_call() : picket_begin_call(handle);
    return picket_lock_connection(connection, should_wait);
}

void *picket_end_write(void *connection, void *result, void *cursor, python_call outer_call) {
    if (!picket_complete_commit(connection, cursor)) {
        release_object(result);
        result = NULL;
    }
    picket_unlock_connection(connection);
    return picket_check_commit(result, picket_end_call(outer_call), NULL);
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

// Calls execute, which sets lastrowid only if its statement has succeeded.
static void *execute_and_verify(fast_method *original, void *connection, void *self, void **values,
                                ptrdiff_t count) {
    void *none = FIND_HOST_SYMBOL("_Py_NoneStruct");
    void **field = (void **)((char *)self + last_row_id_offset), *old_row_id = NULL;
    if (self != connection && last_row_id_offset != 0) {
        old_row_id = *field;
        *field = get_none();
    }
    void *result = original(self, values, count);
    bool has_failed =
        is_from_module(result, connection, self) && get_field(result, last_row_id_offset) == none;
    if (old_row_id != NULL && *field == none) {
        *field = old_row_id;
        old_row_id = none;
    }
    release_object(old_row_id);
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
    return result != NULL && cursor != NULL && was_open
               ? picket_check_commit(result, picket_end_write_if_closed(connection, cursor), NULL)
               : result;
}

void *picket_execute_statement(fast_method *original, void *connection, void *self, void **values,
                               ptrdiff_t count) {
    if (count == 0 || connection == NULL || picket_is_plain_query(values[0])) {
        return original(self, values, count);
    }
    python_call outer_call;
    void *result = picket_begin_write(connection, true, &outer_call)
                       ? execute_and_verify(original, connection, self, values, count)
                       : NULL;
    return end_execute(connection, self, result, outer_call);
}

// The items of the list that get_next_parameters gets. It sets the iterator to None at its end.
enum { ITERATOR_INDEX, CONNECTION_INDEX };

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
    bool can_unlock = picket_watch_connection(connection) != CONNECTION_COMMIT_DEFERRED;
    if (can_unlock) {
        picket_unlock_connection(connection);
    }
    python_call call = picket_suspend_call();
    void *parameters =
        CALL_HOST(void *, "PyIter_Next", (void *))(get_list_item(state, ITERATOR_INDEX));
    bool is_exhausted = parameters == NULL && !has_exception();
    if (is_exhausted) {
        CALL_HOST(int, "PyList_SetItem", (void *, ptrdiff_t, void *))
        (state, ITERATOR_INDEX, get_none());
    }
    picket_end_call(call);
    if (can_unlock && !picket_lock_connection(connection, parameters != NULL)) {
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
        "[NO]", CALL_HOST(void *, "PyObject_GetIter", (void *))(values[1]), connection);
    void *parameters = wrap_parameters(state), *result = NULL;
    if (parameters != NULL) {
        python_call outer_call;
        if (picket_begin_write(connection, true, &outer_call)) {
            result = original(self, (void *[]){values[0], parameters}, count);
        }
        if (is_from_module(result, connection, self) &&
            get_list_item(state, ITERATOR_INDEX) != FIND_HOST_SYMBOL("_Py_NoneStruct")) {
            result = raise_lost_error(result, connection, values[0]);
        }
        result = end_execute(connection, self, result, outer_call);
    }
    release_object(parameters);
    release_object(state);
    return result;
}
