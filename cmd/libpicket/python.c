// Wraps the methods of Python's sqlite3 that ignore the result of a commit, or leave the commit to
// a destructor. For a connection without a Picket database, the wrappers change nothing.
#define _GNU_SOURCE
#include "python.h"

#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>

#include "python_connection.h"
#include "python_object.h"
#include "python_rows.h"

// The calling conventions of methods. The last two are those of Python before 3.10.
#define NOARGS_PARAMETERS (void *self, void *unused)
#define NOARGS_ARGUMENTS (self, unused)
#define FAST_PARAMETERS (void *self, void **values, ptrdiff_t count)
#define FAST_ARGUMENTS (self, values, count)
#define FAST_KEYWORDS_PARAMETERS (void *self, void **values, ptrdiff_t count, void *names)
#define FAST_KEYWORDS_ARGUMENTS (self, values, count, names)
#define TUPLE_PARAMETERS (void *self, void *values)
#define TUPLE_ARGUMENTS (self, values)
#define TUPLE_KEYWORDS_PARAMETERS (void *self, void *values, void *keywords)
#define TUPLE_KEYWORDS_ARGUMENTS (self, values, keywords)

#define DEFINE_WRAPPER(name, convention)                                                           \
    static _Atomic abi_function original_##name;                                                   \
    static void *name convention##_PARAMETERS
#define CALL_ORIGINAL(name, convention)                                                            \
    ((void *(*)convention##_PARAMETERS)original_##name) convention##_ARGUMENTS

static _Atomic ptrdiff_t cursor_connection_offset; // It is set before any method is wrapped.

// Returns a borrowed reference, or NULL if the cursor is not initialized.
static void *get_connection(void *cursor) {
    return *(void **)((char *)cursor + cursor_connection_offset);
}

// Returns result, or raises the error of code unless result is NULL already.
static void *check_commit(void *result, int code, const char *message) {
    if (code == ABI_OK || result == NULL) {
        return result;
    }
    release_object(result);
    picket_raise_sqlite_error(code, message);
    return NULL;
}

// Blobs

DEFINE_WRAPPER(open_blob, FAST_KEYWORDS) {
    picket_watch_connection(self);
    return CALL_ORIGINAL(open_blob, FAST_KEYWORDS);
}

// A blob's methods run no Python code, so no other connection can fail within them.
DEFINE_WRAPPER(close_blob, NOARGS) {
    python_call outer_call = picket_begin_call(NULL);
    void *result = CALL_ORIGINAL(close_blob, NOARGS);
    return check_commit(result, picket_end_call(outer_call), NULL);
}

DEFINE_WRAPPER(exit_blob, FAST) {
    python_call outer_call = picket_begin_call(NULL);
    void *result = CALL_ORIGINAL(exit_blob, FAST);
    return check_commit(result, picket_end_call(outer_call), NULL);
}

static const char unreported_failure_message[] =
    "the commit of a blob or a cursor that was not closed has failed";

// The success of commit, __exit__ and close confirms the earlier writes of a connection, so they
// report a commit that has failed elsewhere. They do their own work first.
static void *check_earlier_commits(void *result, sqlite3 *handle) {
    bool has_failed = result != NULL && picket_take_unreported_failure(handle);
    return check_commit(result, has_failed ? ABI_IOERR : ABI_OK, unreported_failure_message);
}

DEFINE_WRAPPER(commit_connection, NOARGS) {
    sqlite3 *handle = picket_get_handle(self);
    return check_earlier_commits(CALL_ORIGINAL(commit_connection, NOARGS), handle);
}

DEFINE_WRAPPER(exit_connection, FAST) {
    sqlite3 *handle = picket_get_handle(self);
    void *result = CALL_ORIGINAL(exit_connection, FAST);
    bool is_commit = count > 0 && values[0] == FIND_HOST_SYMBOL("_Py_NoneStruct");
    return is_commit ? check_earlier_commits(result, handle) : result;
}

// It closes the open blobs. Afterwards, another connection can have the address of the handle.
DEFINE_WRAPPER(close_connection, NOARGS) {
    sqlite3 *handle = picket_begin_close(self);
    bool has_failed = picket_take_unreported_failure(handle);
    python_call outer_call = picket_begin_call(NULL);
    void *result = CALL_ORIGINAL(close_connection, NOARGS);
    has_failed |= picket_end_call(outer_call) != ABI_OK;
    picket_end_close(self, handle);
    return check_commit(result, has_failed ? ABI_IOERR : ABI_OK, unreported_failure_message);
}

// Fetches

DEFINE_WRAPPER(fetch_one, NOARGS) {
    return picket_fetch_buffered_row(self, CALL_ORIGINAL(fetch_one, NOARGS));
}

DEFINE_WRAPPER(fetch_all, NOARGS) {
    return picket_fetch_all_buffered_rows(self, CALL_ORIGINAL(fetch_all, NOARGS));
}

DEFINE_WRAPPER(fetch_many, FAST_KEYWORDS) {
    bool has_size =
        count > 0 || (names != NULL && CALL_HOST(ptrdiff_t, "PyTuple_Size", (void *))(names) > 0);
    return picket_fetch_buffered_rows(self, CALL_ORIGINAL(fetch_many, FAST_KEYWORDS),
                                      has_size ? values[0] : NULL);
}

// Returns a borrowed reference, or NULL.
static void *get_first_item(void *tuple) {
    return CALL_HOST(ptrdiff_t, "PyTuple_Size", (void *))(tuple) > 0
               ? CALL_HOST(void *, "PyTuple_GetItem", (void *, ptrdiff_t))(tuple, 0)
               : NULL;
}

DEFINE_WRAPPER(fetch_many_with_tuple, TUPLE_KEYWORDS) {
    void *size = get_first_item(values);
    if (size == NULL && keywords != NULL) {
        size = CALL_HOST(void *, "PyDict_GetItemString", (void *, const char *))(keywords, "size");
    }
    return picket_fetch_buffered_rows(self, CALL_ORIGINAL(fetch_many_with_tuple, TUPLE_KEYWORDS),
                                      size);
}

// This reports the commit of unread rows in a version of Python whose rows cannot be buffered.
DEFINE_WRAPPER(close_cursor, NOARGS) {
    sqlite3 *handle = picket_get_handle(get_connection(self));
    if (handle == NULL) {
        return CALL_ORIGINAL(close_cursor, NOARGS);
    }
    python_call outer_call = picket_begin_call(handle);
    void *result = CALL_ORIGINAL(close_cursor, NOARGS);
    return check_commit(result, picket_end_call(outer_call), NULL);
}

// Statements

static _Atomic bool can_buffer_rows; // Every method that reads or replaces rows is wrapped.

static void reset_statement(void *cursor);

// Passes on cursor, the result of an execute. In autocommit mode, a write that returns rows commits
// after its last row, so this fetches all rows into a buffer, and raises a failure. Within a
// transaction the rows stream, because COMMIT fails while the write is unfinished.
static void *finish_write(void *cursor, void *connection, void *sql) {
    sqlite3 *handle = cursor == NULL ? NULL : picket_find_pending_write(connection, sql);
    if (handle == NULL || !can_buffer_rows) {
        return cursor;
    }
    // Python 3.11.2 resets a statement whose rows have no columns, and ignores the result.
    python_call outer_call = picket_begin_call(handle);
    if (!picket_buffer_rows(cursor, (void *(*)NOARGS_PARAMETERS)original_fetch_all)) {
        reset_statement(cursor);
        release_object(cursor);
        cursor = NULL;
    }
    return check_commit(cursor, picket_end_call(outer_call), NULL);
}

DEFINE_WRAPPER(execute_on_cursor, FAST) {
    picket_discard_buffered_rows(self);
    void *cursor = CALL_ORIGINAL(execute_on_cursor, FAST);
    return finish_write(cursor, get_connection(self), count > 0 ? values[0] : NULL);
}

// Ends the statement of cursor by executing an empty one. It keeps the current exception.
static void reset_statement(void *cursor) {
    void *class, *value, *traceback;
    CALL_HOST(void, "PyErr_Fetch", (void **, void **, void **))(&class, &value, &traceback);
    void *sql = CALL_HOST(void *, "PyUnicode_FromString", (const char *))("");
    if (sql != NULL && original_execute_on_cursor != NULL) {
        release_object(((void *(*)FAST_PARAMETERS)original_execute_on_cursor)(cursor, &sql, 1));
    }
    release_object(sql);
    CALL_HOST(void, "PyErr_Restore", (void *, void *, void *))(class, value, traceback);
}

DEFINE_WRAPPER(execute_with_tuple, TUPLE) {
    void *sql = get_first_item(values);
    picket_discard_buffered_rows(self);
    void *cursor = CALL_ORIGINAL(execute_with_tuple, TUPLE);
    return finish_write(cursor, get_connection(self), sql);
}

// In some versions, the methods of Connection do not call those of the cursor.
DEFINE_WRAPPER(execute_on_connection, FAST) {
    return finish_write(CALL_ORIGINAL(execute_on_connection, FAST), self,
                        count > 0 ? values[0] : NULL);
}

// Returns the next item of iterator, unless the commit of the previous item has failed.
static void *get_next_parameters(void *iterator, void *unused) {
    int code = picket_get_failure_code();
    if (code != ABI_OK) {
        picket_raise_sqlite_error(code, NULL);
        return NULL;
    }
    python_call call = picket_suspend_call(); // The iterator can run other statements.
    void *parameters = CALL_HOST(void *, "PyIter_Next", (void *))(iterator);
    picket_end_call(call);
    if (parameters == NULL && !has_exception()) {
        CALL_HOST(void, "PyErr_SetNone", (void *))
        (*(void **)FIND_HOST_SYMBOL("PyExc_StopIteration"));
    }
    return parameters;
}

// Returns a new iterator over parameters, or NULL with an exception. The iterator raises the first
// failed commit, so that executemany runs no later row.
static void *wrap_parameters(void *parameters) {
    static method_definition method = {"get_next_parameters", (abi_function)get_next_parameters,
                                       METH_O, NULL};
    void *iterator = CALL_HOST(void *, "PyObject_GetIter", (void *))(parameters);
    void *function = iterator == NULL
                         ? NULL
                         : CALL_HOST(void *, "PyCFunction_NewEx",
                                     (void *, void *, void *))(&method, iterator, NULL);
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
    release_object(iterator);
    return result;
}

// After a row, some versions reset the statement and ignore the result, and others leave it
// unfinished. Under PRAGMA count_changes every write returns a row, whatever its SQL.
static void *execute_many(abi_function function, void *connection, void *self, void **values,
                          ptrdiff_t count) {
    void *(*original)FAST_PARAMETERS = (void *(*)FAST_PARAMETERS)function;
    sqlite3 *handle = count == 2 ? picket_watch_connection(connection) : NULL;
    if (handle == NULL) {
        return finish_write(original(self, values, count), connection,
                            count > 0 ? values[0] : NULL);
    }
    void *parameters = wrap_parameters(values[1]);
    if (parameters == NULL) {
        return NULL;
    }
    python_call outer_call = picket_begin_call(handle);
    void *result = original(self, (void *[]){values[0], parameters}, count);
    picket_end_call(outer_call);
    release_object(parameters);
    return finish_write(result, connection, values[0]);
}

DEFINE_WRAPPER(execute_many_on_cursor, FAST) {
    picket_discard_buffered_rows(self);
    return execute_many(original_execute_many_on_cursor, get_connection(self), self, values, count);
}

DEFINE_WRAPPER(execute_many_on_connection, FAST) {
    return execute_many(original_execute_many_on_connection, self, self, values, count);
}

// The versions with this convention raise an exception for a row.
DEFINE_WRAPPER(execute_many_with_tuple, TUPLE) {
    picket_discard_buffered_rows(self);
    return CALL_ORIGINAL(execute_many_with_tuple, TUPLE);
}

// executescript raises its own failed commit, so the next commit must not report that again.
DEFINE_WRAPPER(execute_script, TUPLE) {
    sqlite3 *handle = picket_get_handle(get_connection(self));
    if (handle == NULL) {
        return CALL_ORIGINAL(execute_script, TUPLE);
    }
    python_call outer_call = picket_begin_call(handle);
    void *result = CALL_ORIGINAL(execute_script, TUPLE);
    picket_end_call(outer_call);
    return result;
}

// Installation

// Returns false for a method that is missing, or whose calling convention differs from flags.
static bool wrap_method(const char *class_name, const char *name, int flags, abi_function wrapper,
                        _Atomic abi_function *original) {
    method_definition *method = picket_get_methods(class_name);
    for (; method != NULL && method->name != NULL; method++) {
        if (strcmp(method->name, name) == 0 && method->flags == flags) {
            abi_function expected =
                NULL; // Subinterpreters share the table, but not always the GIL.
            if (atomic_compare_exchange_strong(original, &expected, method->function)) {
                method->function = wrapper;
            }
            return true;
        }
    }
    return false;
}

#define WRAP_METHOD(class_name, name, flags, wrapper)                                              \
    wrap_method(class_name, name, flags, (abi_function)wrapper, &original_##wrapper)

static _Atomic bool is_wrapping_pending, is_wrapped;

static int wrap_methods(void *unused) {
    const member_definition *member = picket_find_cursor_member("connection");
    if (member != NULL && WRAP_METHOD("Connection", "close", METH_NOARGS, close_connection)) {
        cursor_connection_offset = member->offset;
        WRAP_METHOD("Connection", "commit", METH_NOARGS, commit_connection);
        WRAP_METHOD("Connection", "__exit__", METH_FASTCALL, exit_connection);
        WRAP_METHOD("Connection", "blobopen", METH_FASTCALL | METH_KEYWORDS, open_blob);
        WRAP_METHOD("Connection", "execute", METH_FASTCALL, execute_on_connection);
        WRAP_METHOD("Connection", "executemany", METH_FASTCALL, execute_many_on_connection);
        WRAP_METHOD("Blob", "close", METH_NOARGS, close_blob);
        WRAP_METHOD("Blob", "__exit__", METH_FASTCALL, exit_blob);
        WRAP_METHOD("Cursor", "close", METH_NOARGS, close_cursor);
        if (!WRAP_METHOD("Cursor", "executescript", METH_O, execute_script)) {
            WRAP_METHOD("Cursor", "executescript", METH_VARARGS, execute_script);
        }
        can_buffer_rows =
            picket_prepare_row_buffers() &&
            WRAP_METHOD("Cursor", "fetchone", METH_NOARGS, fetch_one) &&
            WRAP_METHOD("Cursor", "fetchall", METH_NOARGS, fetch_all) &&
            (WRAP_METHOD("Cursor", "fetchmany", METH_FASTCALL | METH_KEYWORDS, fetch_many) ||
             WRAP_METHOD("Cursor", "fetchmany", METH_VARARGS | METH_KEYWORDS,
                         fetch_many_with_tuple)) &&
            (WRAP_METHOD("Cursor", "executemany", METH_FASTCALL, execute_many_on_cursor) ||
             WRAP_METHOD("Cursor", "executemany", METH_VARARGS, execute_many_with_tuple)) &&
            (WRAP_METHOD("Cursor", "execute", METH_FASTCALL, execute_on_cursor) ||
             WRAP_METHOD("Cursor", "execute", METH_VARARGS, execute_with_tuple));
        is_wrapped = true;
    }
    is_wrapping_pending = false;
    return 0;
}

// Returns the function that gives the running thread state, or NULL before Python 3.5.2.
static void *find_thread_state_getter(void) {
    void *getter = dlsym(RTLD_DEFAULT, "PyThreadState_GetUnchecked");
    return getter != NULL ? getter : dlsym(RTLD_DEFAULT, "_PyThreadState_UncheckedGet");
}

static bool is_python_running(void) {
    return find_thread_state_getter() != NULL && CALL_HOST(int, "Py_IsInitialized", (void))();
}

// Returns NULL unless this thread belongs to a running interpreter.
static void *get_own_thread_state(void) {
    return is_python_running() ? CALL_HOST(void *, "PyGILState_GetThisThreadState", (void))()
                               : NULL;
}

// PyGILState_Check would answer true for every thread once a subinterpreter exists.
static bool holds_gil(void) {
    void *state = get_own_thread_state();
    return state != NULL && state == ((void *(*)(void))find_thread_state_getter())();
}

static void *take_gil_and_wrap_methods(void *unused) {
    int state = CALL_HOST(int, "PyGILState_Ensure", (void))();
    wrap_methods(NULL);
    CALL_HOST(void, "PyGILState_Release", (int))(state);
    return NULL;
}

// The linker redirects pthread_create to runtime.c, for the Go runtime.
int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *argument);

// The holder of the GIL may be waiting for the mutex of the loading connection, and the wait for
// the GIL has no timeout. So another thread takes it.
static void wrap_methods_in_new_thread(void) {
    enum { TIMEOUT_SECONDS = 2 };
    pthread_t thread;
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += TIMEOUT_SECONDS;
    if (__real_pthread_create(&thread, NULL, take_gil_and_wrap_methods, NULL) == 0 &&
        pthread_timedjoin_np(thread, NULL, &deadline) != 0) {
        pthread_detach(thread);
    }
}

void picket_wrap_python_methods(bool is_in_statement) {
    picket_repeat_handle_search();
    if (is_wrapped) {
        return;
    }
    if (holds_gil()) {
        wrap_methods(NULL);
        return;
    }
    is_wrapping_pending = true;
    if (is_in_statement && get_own_thread_state() != NULL) {
        wrap_methods_in_new_thread();
    }
    if (is_wrapping_pending && is_python_running()) {
        CALL_HOST(int, "Py_AddPendingCall", (int (*)(void *), void *))(wrap_methods, NULL);
    }
}

bool picket_is_wrapping_pending(void) { return is_wrapping_pending; }

void picket_finish_wrapping(void) {
    if (get_own_thread_state() != NULL) {
        take_gil_and_wrap_methods(NULL);
    }
}
