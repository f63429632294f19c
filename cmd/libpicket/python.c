// Wraps the methods of Python's sqlite3 that ignore the result of a commit, or leave the commit to
// a destructor. For a connection without a Picket database, the wrappers change nothing.
#define _GNU_SOURCE
#include "python.h"

#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>

#include "python_commit.h"
#include "python_connection.h"
#include "python_execute.h"
#include "python_object.h"
#include "python_rows.h"
#include "python_script.h"

// The calling conventions of methods. The last two are those of Python before 3.10.
#define NOARGS_PARAMETERS (void *self, void *unused)
#define NOARGS_ARGUMENTS (self, unused)
#define FAST_PARAMETERS (void *self, void **values, ptrdiff_t count)
#define FAST_ARGUMENTS (self, values, count)
#define FAST_KEYWORDS_PARAMETERS (void *self, void **values, ptrdiff_t count, void *names)
#define FAST_KEYWORDS_ARGUMENTS (self, values, count, names)
#define CLASS_PARAMETERS (void *self, void *class, void **values, size_t count, void *names)
#define CLASS_ARGUMENTS (self, class, values, count, names)
#define TUPLE_PARAMETERS (void *self, void *values)
#define TUPLE_ARGUMENTS (self, values)
#define TUPLE_KEYWORDS_PARAMETERS (void *self, void *values, void *keywords)
#define TUPLE_KEYWORDS_ARGUMENTS (self, values, keywords)

#define DEFINE_WRAPPER(name, convention)                                                           \
    static _Atomic abi_function original_##name;                                                   \
    static void *name convention##_PARAMETERS
#define CALL_ORIGINAL(name, convention)                                                            \
    ((void *(*)convention##_PARAMETERS)original_##name) convention##_ARGUMENTS

// Blobs

static _Atomic ptrdiff_t blob_connection_offset;

DEFINE_WRAPPER(open_blob, FAST_KEYWORDS) {
    picket_watch_connection(self);
    picket_announce_python_statement(self, NULL);
    void *blob = CALL_ORIGINAL(open_blob, FAST_KEYWORDS);
    if (blob != NULL && blob_connection_offset == 0) {
        blob_connection_offset = picket_find_field(blob, self);
    }
    return blob;
}

// Calls Blob.close if values is NULL, and otherwise Blob.__exit__.
static void *end_blob(abi_function original, void *blob, void **values, ptrdiff_t count) {
    void *connection = get_field(blob, blob_connection_offset), *result = NULL;
    python_call outer_call;
    if (picket_begin_write(connection, true, &outer_call)) {
        // These methods run no Python code, so no other connection can fail within them.
        python_call write_call = picket_begin_call(NULL);
        result = values == NULL ? ((void *(*)NOARGS_PARAMETERS)original)(blob, NULL)
                                : ((void *(*)FAST_PARAMETERS)original)(blob, values, count);
        result = picket_check_commit(result, picket_end_call(write_call), NULL);
    }
    return picket_end_write(connection, result, NULL, outer_call);
}

DEFINE_WRAPPER(close_blob, NOARGS) { return end_blob(original_close_blob, self, NULL, 0); }

DEFINE_WRAPPER(exit_blob, FAST) {
    return count == 0 ? CALL_ORIGINAL(exit_blob, FAST)
                      : end_blob(original_exit_blob, self, values, count);
}

// Connections

// Returns false with an exception. A thread that holds the lock completes its own commit.
static bool complete_earlier_commit(void *connection) {
    python_call outer_call;
    void *result = picket_begin_write(connection, false, &outer_call) ? get_none() : NULL;
    result = picket_end_write(connection, result, NULL, outer_call);
    release_object(result);
    return result != NULL;
}

// The success of commit, __exit__ and close confirms the earlier writes of a connection, so they
// report a commit that has failed elsewhere. They do their own work first.
static void *check_earlier_commits(void *result, void *connection) {
    if (result != NULL && !complete_earlier_commit(connection)) {
        release_object(result);
        return NULL;
    }
    bool has_failed =
        result != NULL && picket_take_unreported_failure(picket_get_handle(connection));
    return picket_check_commit(result, has_failed ? ABI_IOERR : ABI_OK, UNREPORTED_FAILURE_MESSAGE);
}

static const char cleared_error_message[] =
    "the statement has failed, and another thread has cleared its error";

// Returns result. If another thread has cleared their error, commit and executescript return NULL
// without an exception, and this raises one.
static void *check_cleared_error(void *result, void *connection) {
    if (result == NULL && !has_exception() &&
        picket_watch_connection(connection) != CONNECTION_UNWATCHED) {
        picket_raise_sqlite_error(ABI_IOERR, cleared_error_message);
    }
    return result;
}

// Calls Connection.commit if values is NULL, and otherwise Connection.__exit__. Before Python 3.11,
// which added Py_Version, they succeed after a cleared error. A rollback or the open transaction
// then shows the failure, and the lock keeps other threads from beginning a new one.
static void *commit_and_verify(abi_function original, void *connection, void **values,
                               ptrdiff_t count) {
    if (picket_take_hidden_rollback(connection)) { // Connection.__call__ prepares a statement too.
        picket_raise_sqlite_error(ABI_IOERR, NULL);
        return NULL;
    }
    bool needs_lock = picket_is_shareable(connection) && FIND_HOST_SYMBOL("Py_Version") == NULL &&
                      picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION;
    python_call outer_call;
    void *result = NULL;
    if (!needs_lock || picket_begin_write(connection, true, &outer_call)) {
        result = values == NULL ? ((void *(*)NOARGS_PARAMETERS)original)(connection, NULL)
                                : ((void *(*)FAST_PARAMETERS)original)(connection, values, count);
    }
    if (needs_lock && picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION) {
        result = picket_check_commit(result, ABI_IOERR, cleared_error_message);
    }
    result = check_cleared_error(result, connection);
    if (needs_lock) {
        result = picket_end_write(connection, result, NULL, outer_call);
    }
    result =
        check_earlier_commits(picket_release_lock_after_failure(result, connection), connection);
    return result != NULL && picket_has_uncommitted_blob(connection)
               ? picket_check_commit(result, ABI_BUSY,
                                     "cannot commit: a writable blob of this connection is open")
               : result;
}

DEFINE_WRAPPER(commit_connection, NOARGS) {
    return commit_and_verify(original_commit_connection, self, NULL, 0);
}

DEFINE_WRAPPER(exit_connection, FAST) {
    bool is_commit = count > 0 && values[0] == FIND_HOST_SYMBOL("_Py_NoneStruct");
    return is_commit ? commit_and_verify(original_exit_connection, self, values, count)
                     : CALL_ORIGINAL(exit_connection, FAST);
}

// It closes the open blobs. Afterwards, another connection can have the address of the handle.
DEFINE_WRAPPER(close_connection, NOARGS) {
    bool is_complete = complete_earlier_commit(self);
    saved_exception exception = save_exception();
    sqlite3 *handle = picket_begin_close(self);
    bool has_failed = picket_take_unreported_failure(handle);
    python_call outer_call = picket_begin_call(NULL);
    void *result = CALL_ORIGINAL(close_connection, NOARGS);
    has_failed |= picket_end_call(outer_call) != ABI_OK;
    picket_end_close(self, handle);
    if (!is_complete) {
        release_object(result);
        restore_exception(exception);
        return NULL;
    }
    return picket_check_commit(result, has_failed ? ABI_IOERR : ABI_OK, UNREPORTED_FAILURE_MESSAGE);
}

DEFINE_WRAPPER(set_trace_callback, CLASS) {
    void *result = CALL_ORIGINAL(set_trace_callback, CLASS);
    if (result != NULL) {
        picket_restore_python_watch(self);
    }
    return result;
}

// Python changes the mode before the commit of a setter. If that leaves its transaction open, later
// writes would join it, and with autocommit=True neither commit() nor rollback() would end it.
static int set_mode(attribute_setter *original, const char *name, void *connection, void *value,
                    void *closure) {
    void *previous_value = get_attribute(connection, name);
    clear_exception(); // The setter raises it again.
    int status = original(connection, value, closure);
    if (status != 0 && previous_value != NULL) {
        saved_exception exception = save_exception();
        void *current_value = get_attribute(connection, name);
        // Setting an unchanged None or True would commit.
        if (current_value != NULL && current_value != previous_value &&
            picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION) {
            (void)original(connection, previous_value, closure);
        }
        release_object(current_value);
        restore_exception(exception);
    }
    release_object(previous_value);
    void *result = picket_check_hidden_rollback(status == 0 ? get_none() : NULL, connection);
    release_object(picket_release_lock_after_failure(result, connection));
    return result == NULL ? -1 : 0;
}

// The setters of these attributes can commit, and succeed without a transaction.
#define DEFINE_SETTER_WRAPPER(attribute)                                                           \
    static attribute_setter *_Atomic original_set_##attribute;                                     \
    static int set_##attribute(void *self, void *value, void *closure) {                           \
        return set_mode(original_set_##attribute, #attribute, self, value, closure);               \
    }

DEFINE_SETTER_WRAPPER(isolation_level)
DEFINE_SETTER_WRAPPER(autocommit)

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

// This reports the commit of unread rows that have not been buffered.
DEFINE_WRAPPER(close_cursor, NOARGS) {
    sqlite3 *handle = picket_get_handle(picket_get_cursor_connection(self));
    if (handle == NULL) {
        return CALL_ORIGINAL(close_cursor, NOARGS);
    }
    python_call outer_call = picket_begin_call(handle);
    void *result = CALL_ORIGINAL(close_cursor, NOARGS);
    return picket_check_commit(result, picket_end_call(outer_call), NULL);
}

// Statements

// Defines the wrappers of a method for each class and calling convention. In some versions, the
// methods of Connection do not call those of the cursor.
#define DEFINE_STATEMENT_WRAPPERS(name, function)                                                  \
    DEFINE_WRAPPER(name##_on_connection, FAST) {                                                   \
        return function((fast_method *)original_##name##_on_connection, self, self, values,        \
                        count);                                                                    \
    }                                                                                              \
    DEFINE_WRAPPER(name##_on_cursor, FAST) {                                                       \
        picket_discard_buffered_rows(self);                                                        \
        return function((fast_method *)original_##name##_on_cursor,                                \
                        picket_get_cursor_connection(self), self, values, count);                  \
    }                                                                                              \
    static void *call_##name##_with_tuple FAST_PARAMETERS;                                         \
    DEFINE_WRAPPER(name##_with_tuple, TUPLE) {                                                     \
        void *items[MAX_ARGUMENT_COUNT];                                                           \
        ptrdiff_t count = unpack_tuple(values, items);                                             \
        picket_discard_buffered_rows(self);                                                        \
        return count == 0 ? CALL_ORIGINAL(name##_with_tuple, TUPLE)                                \
                          : function(call_##name##_with_tuple, picket_get_cursor_connection(self), \
                                     self, items, count);                                          \
    }                                                                                              \
    static void *call_##name##_with_tuple FAST_PARAMETERS {                                        \
        return call_with_tuple(original_##name##_with_tuple, self, values, count);                 \
    }

enum { MAX_ARGUMENT_COUNT = 2 };

// Returns the size of tuple, or 0 if that exceeds MAX_ARGUMENT_COUNT.
static ptrdiff_t unpack_tuple(void *tuple, void *items[MAX_ARGUMENT_COUNT]) {
    ptrdiff_t count = CALL_HOST(ptrdiff_t, "PyTuple_Size", (void *))(tuple);
    count = count > MAX_ARGUMENT_COUNT ? 0 : count;
    for (ptrdiff_t index = 0; index < count; index++) {
        items[index] = CALL_HOST(void *, "PyTuple_GetItem", (void *, ptrdiff_t))(tuple, index);
    }
    return count;
}

// count is 1 or 2.
static void *call_with_tuple(abi_function original, void *self, void **values, ptrdiff_t count) {
    void *tuple =
        CALL_HOST(void *, "PyTuple_Pack", (ptrdiff_t, ...))(count, values[0], values[count - 1]);
    void *result = tuple == NULL ? NULL : ((void *(*)TUPLE_PARAMETERS)original)(self, tuple);
    release_object(tuple);
    return result;
}

DEFINE_STATEMENT_WRAPPERS(execute, picket_execute_statement)
DEFINE_STATEMENT_WRAPPERS(execute_many, picket_execute_many)

static void *execute_original(void *cursor, void *sql) {
    return original_execute_on_cursor != NULL
               ? ((fast_method *)original_execute_on_cursor)(cursor, &sql, 1)
               : call_execute_with_tuple(cursor, &sql, 1);
}

static void *fetch_all_original NOARGS_PARAMETERS { return CALL_ORIGINAL(fetch_all, NOARGS); }

// Returns the text of script, or NULL if the original executescript detects each of its failures,
// or may refuse it.
static const char *get_unverified_script(void *connection, void *script) {
    if (script == NULL || connection == NULL || !picket_is_shareable(connection) ||
        FIND_HOST_SYMBOL("Py_Version") != NULL ||
        picket_watch_connection(connection) == CONNECTION_UNWATCHED) {
        return NULL;
    }
    ptrdiff_t size;
    const char *sql =
        CALL_HOST(const char *, "PyUnicode_AsUTF8AndSize", (void *, ptrdiff_t *))(script, &size);
    clear_exception();
    return sql != NULL && strlen(sql) == (size_t)size ? sql : NULL;
}

// The original executescript checks its cursor before it refuses None with ValueError. Returns
// false with any other exception.
static bool check_script_cursor(abi_function original, void *cursor, bool has_tuple) {
    void *none = FIND_HOST_SYMBOL("_Py_NoneStruct");
    release_object(has_tuple ? call_with_tuple(original, cursor, &none, 1)
                             : ((void *(*)TUPLE_PARAMETERS)original)(cursor, none));
    if (CALL_HOST(int, "PyErr_ExceptionMatches",
                  (void *))(*(void **)FIND_HOST_SYMBOL("PyExc_ValueError"))) {
        clear_exception();
    }
    return !has_exception();
}

// values is a tuple with the script if has_tuple is true, as before Python 3.10, and otherwise the
// script.
static void *execute_script_and_verify(abi_function original, void *cursor, void *values,
                                       bool has_tuple) {
    void *connection = picket_get_cursor_connection(cursor), *items[MAX_ARGUMENT_COUNT];
    void *script = !has_tuple ? values : unpack_tuple(values, items) == 1 ? items[0] : NULL;
    const char *sql = get_unverified_script(connection, script);
    if (sql == NULL) {
        return check_cleared_error(((void *(*)TUPLE_PARAMETERS)original)(cursor, values),
                                   connection);
    }
    if (!check_script_cursor(original, cursor, has_tuple)) {
        return NULL;
    }
    // A script begins with a commit. Only Python 3.10 calls the method of a subclass for that.
    void *commit_result =
        has_tuple ? commit_connection(connection, NULL) : call_method(connection, "commit");
    release_object(commit_result);
    return commit_result != NULL && picket_run_script(connection, sql)
               ? CALL_HOST(void *, "Py_BuildValue", (const char *, ...))("O", cursor)
               : NULL;
}

static void *lock_and_execute_script(abi_function original, void *cursor, void *values,
                                     bool has_tuple) {
    void *connection = picket_get_cursor_connection(cursor);
    python_call outer_call;
    void *result = picket_begin_statement(connection, NULL, &outer_call)
                       ? execute_script_and_verify(original, cursor, values, has_tuple)
                       : NULL;
    return picket_check_hidden_rollback(picket_end_write(connection, result, NULL, outer_call),
                                        connection);
}

DEFINE_WRAPPER(execute_script, TUPLE) {
    return lock_and_execute_script(original_execute_script, self, values, false);
}

DEFINE_WRAPPER(execute_script_with_tuple, TUPLE) {
    return lock_and_execute_script(original_execute_script_with_tuple, self, values, true);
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

static void wrap_setter(const char *name, attribute_setter *wrapper,
                        attribute_setter *_Atomic *original) {
    attribute_definition *attribute = picket_find_connection_attribute(name);
    attribute_setter *expected = NULL;
    if (attribute != NULL && attribute->set != NULL &&
        atomic_compare_exchange_strong(original, &expected, attribute->set)) {
        attribute->set = wrapper;
    }
}

static _Atomic bool is_wrapping_pending, is_wrapped;

static int wrap_methods(void *unused) {
    if (picket_find_cursor_layout() &&
        WRAP_METHOD("Connection", "close", METH_NOARGS, close_connection)) {
        picket_find_last_row_id_field();
        wrap_setter("isolation_level", set_isolation_level, &original_set_isolation_level);
        wrap_setter("autocommit", set_autocommit, &original_set_autocommit);
        WRAP_METHOD("Connection", "commit", METH_NOARGS, commit_connection);
        WRAP_METHOD("Connection", "set_trace_callback", METH_METHOD | METH_FASTCALL | METH_KEYWORDS,
                    set_trace_callback);
        WRAP_METHOD("Connection", "__exit__", METH_FASTCALL, exit_connection);
        WRAP_METHOD("Connection", "blobopen", METH_FASTCALL | METH_KEYWORDS, open_blob);
        WRAP_METHOD("Connection", "execute", METH_FASTCALL, execute_on_connection);
        WRAP_METHOD("Connection", "executemany", METH_FASTCALL, execute_many_on_connection);
        WRAP_METHOD("Blob", "close", METH_NOARGS, close_blob);
        WRAP_METHOD("Blob", "__exit__", METH_FASTCALL, exit_blob);
        WRAP_METHOD("Cursor", "close", METH_NOARGS, close_cursor);
        if (!WRAP_METHOD("Cursor", "executescript", METH_O, execute_script)) {
            WRAP_METHOD("Cursor", "executescript", METH_VARARGS, execute_script_with_tuple);
        }
        bool can_buffer_rows = // Every method that reads or replaces rows is wrapped.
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
        static const cursor_methods original_methods = {fetch_all_original, execute_original};
        picket_set_cursor_methods(can_buffer_rows ? &original_methods : NULL);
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
