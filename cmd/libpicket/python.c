// Wraps the methods of Python's sqlite3 that ignore the result of a commit.
//
// Python calls SQLite with the GIL held, so taking the GIL under a connection's mutex deadlocks.
// The rollback hook therefore only records the failure, and the wrapper raises it after the
// original method has returned. Beyond Python's stable ABI, this file needs the getter of the
// current thread state, the first field of a Connection, and before 3.10 the layout of a type.
#define _GNU_SOURCE
#include "python.h"

#include <stdatomic.h>
#include <stdint.h>
#include <string.h>

#include "host.h"

enum { METH_VARARGS = 0x1, METH_KEYWORDS = 0x2, METH_NOARGS = 0x4, METH_O = 0x8 };
enum { METH_FASTCALL = 0x80, PY_TP_METHODS = 64, PY_TP_MEMBERS = 72 };
// The indexes of tp_methods and tp_members among the pointers that follow a type's object header.
enum { METHODS_FIELD_INDEX = 27, MEMBERS_FIELD_INDEX = 28 };
enum { CODE_CONSTRAINT = 19 };

typedef struct { // PyMethodDef
    const char *name;
    abi_function function;
    int flags;
    const char *documentation;
} method_definition;

typedef struct { // PyMemberDef
    const char *name;
    int type;
    ptrdiff_t offset;
    int flags;
    const char *documentation;
} member_definition;

typedef struct {
    int code;
    const char *name, *class_name, *message;
} error_description;

// The last entry is the default, because it leaves the outcome open.
static const error_description errors[] = {
    {ABI_BUSY, "SQLITE_BUSY", "OperationalError", "database is locked"},
    {ABI_FULL, "SQLITE_FULL", "OperationalError", "database or disk is full"},
    {CODE_CONSTRAINT, "SQLITE_CONSTRAINT", "IntegrityError", "constraint failed"},
    {ABI_IOERR, "SQLITE_IOERR", "OperationalError", "disk I/O error"},
};

// They are set before any method is wrapped.
static _Atomic ptrdiff_t header_size, cursor_connection_offset;

static void *read_pointer(const void *object, ptrdiff_t offset) {
    return object == NULL ? NULL : *(void *const *)((const char *)object + offset);
}

static sqlite3 *get_cursor_connection(void *cursor) {
    return read_pointer(read_pointer(cursor, cursor_connection_offset), header_size);
}

// Connection.close frees a connection without the GIL. These counters, in a hash table by address,
// show whether it may have done so. A collision only changes a result code to SQLITE_IOERR.
typedef struct {
    _Atomic unsigned started_count, finished_count;
} close_counters;

static close_counters *get_close_counters(const sqlite3 *connection) {
    static close_counters table[4093];
    return &table[(uintptr_t)connection % COUNT(table)];
}

// The state of a thread's innermost wrapped call. It is copied, because greenlets move stacks.
// Keep it small: each generation of forked processes needs static thread-local storage for it.
typedef struct {
    sqlite3 *connection;           // NULL matches every connection.
    unsigned finished_close_count; // At the time of the failure.
    bool is_active, has_failed;
} call_state;

static __thread call_state current_call;
static const abi_function *_Atomic module_slots; // Of the SQLite that the wrapped module uses.

void picket_record_python_failure(sqlite3 *connection, const abi_function *slots) {
    if (current_call.is_active &&
        (current_call.connection == NULL || current_call.connection == connection)) {
        module_slots = slots;
        current_call.connection = connection;
        current_call.finished_close_count = get_close_counters(connection)->finished_count;
        current_call.has_failed = true;
    }
}

// Returns the state of the enclosing call, for end_call.
static call_state begin_call(sqlite3 *connection) {
    call_state outer_call = current_call;
    current_call = (call_state){.connection = connection, .is_active = true};
    return outer_call;
}

// Returns the primary result code of the current call's failed commit, or ABI_OK.
static int get_failure_code(void) {
    sqlite3 *connection = current_call.connection;
    if (!current_call.has_failed) {
        return ABI_OK;
    }
    if (get_close_counters(connection)->started_count != current_call.finished_close_count) {
        return ABI_IOERR;
    }
    // As in the module's own errors, another thread may have replaced the connection's result code.
    int code = ((int (*)(sqlite3 *))module_slots[SLOT_errcode])(connection)&0xff;
    return code == ABI_OK ? ABI_IOERR : code;
}

// Returns the result of get_failure_code for the call that ends.
static int end_call(call_state outer_call) {
    int code = get_failure_code();
    current_call = outer_call;
    return code;
}

static void release_object(void *object) { CALL_HOST(void, "Py_DecRef", (void *))(object); }

// Returns a new reference, or NULL with an exception.
static void *get_sqlite_class(const char *name) {
    void *module = CALL_HOST(void *, "PyImport_ImportModule", (const char *))("_sqlite3");
    void *class = module == NULL ? NULL
                                 : CALL_HOST(void *, "PyObject_GetAttrString",
                                             (void *, const char *))(module, name);
    release_object(module);
    return class;
}

// Takes the reference to value. Returns false with an exception.
static bool set_attribute(void *object, const char *name, void *value) {
    bool is_set =
        value != NULL && CALL_HOST(int, "PyObject_SetAttrString",
                                   (void *, const char *, void *))(object, name, value) == 0;
    release_object(value);
    return is_set;
}

static void raise_error(int code) {
    const error_description *error = errors;
    while (error->code != code && error < errors + COUNT(errors) - 1) {
        error++;
    }
    void *(*build_value)(const char *, ...) =
        CALL_HOST(void *, "Py_BuildValue", (const char *, ...));
    void *class = get_sqlite_class(error->class_name);
    void *exception = class == NULL
                          ? NULL
                          : CALL_HOST(void *, "PyObject_CallFunction",
                                      (void *, const char *, ...))(class, "s", error->message);
    if (exception != NULL &&
        set_attribute(exception, "sqlite_errorcode", build_value("i", error->code)) &&
        set_attribute(exception, "sqlite_errorname", build_value("s", error->name))) {
        CALL_HOST(void, "PyErr_SetObject", (void *, void *))(class, exception);
    }
    release_object(exception);
    release_object(class);
}

// A result with rows is kept: the failure is then that of a cursor which was collected meanwhile.
static void *check_commit(void *result, int code) {
    if (code == ABI_OK || result == NULL) {
        return result;
    }
    int has_rows = CALL_HOST(int, "PyObject_IsTrue", (void *))(result);
    if (has_rows != 0) {
        CALL_HOST(void, "PyErr_Clear", (void))();
        return result;
    }
    release_object(result);
    raise_error(code);
    return NULL;
}

#define DEFINE_WRAPPER(name, connection, parameters, arguments)                                    \
    static _Atomic abi_function original_##name;                                                   \
    static void *name parameters {                                                                 \
        call_state outer_call = begin_call(connection);                                            \
        void *result = ((void *(*)parameters)original_##name)arguments;                            \
        return check_commit(result, end_call(outer_call));                                         \
    }

// A blob's methods run no Python code, so no other connection can fail within them.
DEFINE_WRAPPER(close_blob, NULL, (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(exit_blob, NULL, (void *self, void *values, ptrdiff_t count), (self, values, count))
DEFINE_WRAPPER(close_cursor, get_cursor_connection(self), (void *self, void *unused),
               (self, unused))
// Some versions reset a statement whose rows have no columns, such as PRAGMA incremental_vacuum.
DEFINE_WRAPPER(fetch_one, get_cursor_connection(self), (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(fetch_all, get_cursor_connection(self), (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(fetch_many, get_cursor_connection(self),
               (void *self, void *values, ptrdiff_t count, void *names),
               (self, values, count, names))

static _Atomic abi_function original_close_connection;

static void *close_connection(void *self, void *unused) {
    close_counters *counters = get_close_counters(read_pointer(self, header_size));
    counters->started_count++;
    void *result = ((void *(*)(void *, void *))original_close_connection)(self, unused);
    counters->finished_count++;
    return result;
}

// Returns the next item of iterator, unless the commit of the previous item has failed.
static void *get_next_parameters(void *iterator, void *unused) {
    int code = get_failure_code();
    if (code != ABI_OK) {
        raise_error(code);
        return NULL;
    }
    call_state call = current_call; // A failure within the iterator is that of another statement.
    void *parameters = CALL_HOST(void *, "PyIter_Next", (void *))(iterator);
    current_call = call;
    if (parameters == NULL && CALL_HOST(void *, "PyErr_Occurred", (void))() == NULL) {
        CALL_HOST(void, "PyErr_SetNone", (void *))
        (*(void **)dlsym(RTLD_DEFAULT, "PyExc_StopIteration"));
    }
    return parameters;
}

static bool has_returning_keyword(void *sql) {
    const char *text = CALL_HOST(const char *, "PyUnicode_AsUTF8", (void *))(sql);
    if (text == NULL) {
        CALL_HOST(void, "PyErr_Clear", (void))(); // The original method reports it.
    }
    return text != NULL && strcasestr(text, "returning") != NULL;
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
    void *integer_class = dlsym(RTLD_DEFAULT, "PyLong_Type");
    void *zeros = function == NULL ? NULL
                                   : CALL_HOST(void *, "PyCallIter_New",
                                               (void *, void *))(integer_class, integer_class);
    void *result = zeros == NULL
                       ? NULL
                       : CALL_HOST(void *, "PyObject_CallFunction", (void *, const char *, ...))(
                             dlsym(RTLD_DEFAULT, "PyMap_Type"), "OO", function, zeros);
    release_object(zeros);
    release_object(function);
    release_object(iterator);
    return result;
}

// Some versions reset the statement after the first RETURNING row, and ignore the result.
static void *execute_many(abi_function function, sqlite3 *connection, void *self, void **values,
                          ptrdiff_t count) {
    void *(*original)(void *, void **, ptrdiff_t) = (void *(*)(void *, void **, ptrdiff_t))function;
    if (count != 2 || !has_returning_keyword(values[0])) {
        return original(self, values, count);
    }
    void *parameters = wrap_parameters(values[1]);
    if (parameters == NULL) {
        return NULL;
    }
    call_state outer_call = begin_call(connection);
    void *result = original(self, (void *[]){values[0], parameters}, count);
    current_call = outer_call;
    release_object(parameters);
    return result;
}

static _Atomic abi_function original_cursor_executemany, original_connection_executemany;

static void *execute_many_on_cursor(void *self, void **values, ptrdiff_t count) {
    return execute_many(original_cursor_executemany, get_cursor_connection(self), self, values,
                        count);
}

// In Python 3.11, Connection.executemany does not call the cursor's method.
static void *execute_many_on_connection(void *self, void **values, ptrdiff_t count) {
    return execute_many(original_connection_executemany, read_pointer(self, header_size), self,
                        values, count);
}

// Returns a table of a class of the module, or NULL. The tables outlive their classes.
static void *get_class_table(const char *class_name, int slot, int field_index) {
    void *class = get_sqlite_class(class_name);
    void *table =
        class == NULL ? NULL : CALL_HOST(void *, "PyType_GetSlot", (void *, int))(class, slot);
    if (table == NULL && CALL_HOST(void *, "PyErr_Occurred", (void))() != NULL) {
        // Before Python 3.10, PyType_GetSlot refuses a static type.
        table = read_pointer(class, header_size + field_index * sizeof(void *));
    }
    CALL_HOST(void, "PyErr_Clear", (void))();
    release_object(class);
    return table;
}

// Skips a method that is missing, or whose calling convention differs from flags.
static void wrap_method(const char *class_name, const char *name, int flags, abi_function wrapper,
                        _Atomic abi_function *original) {
    method_definition *method = get_class_table(class_name, PY_TP_METHODS, METHODS_FIELD_INDEX);
    for (; method != NULL && method->name != NULL; method++) {
        abi_function expected = NULL; // Subinterpreters share the table, but not always the GIL.
        if (strcmp(method->name, name) == 0 && method->flags == flags &&
            atomic_compare_exchange_strong(original, &expected, method->function)) {
            method->function = wrapper;
        }
    }
}

// Sets header_size and cursor_connection_offset. Returns false if the module lacks either.
static bool find_offsets(void) {
    void *size = CALL_HOST(void *, "PyObject_GetAttrString", (void *, const char *))(
        dlsym(RTLD_DEFAULT, "PyBaseObject_Type"), "__basicsize__");
    if (size == NULL) {
        CALL_HOST(void, "PyErr_Clear", (void))();
        return false;
    }
    header_size = CALL_HOST(long, "PyLong_AsLong", (void *))(size);
    release_object(size);
    const member_definition *member = get_class_table("Cursor", PY_TP_MEMBERS, MEMBERS_FIELD_INDEX);
    for (; member != NULL && member->name != NULL; member++) {
        if (strcmp(member->name, "connection") == 0) {
            cursor_connection_offset = member->offset;
            return true;
        }
    }
    return false;
}

static _Atomic bool is_wrapping_pending;

static int wrap_methods(void *unused) {
    if (find_offsets()) {
        wrap_method("Connection", "close", METH_NOARGS, (abi_function)close_connection,
                    &original_close_connection);
        wrap_method("Blob", "close", METH_NOARGS, (abi_function)close_blob, &original_close_blob);
        wrap_method("Blob", "__exit__", METH_FASTCALL, (abi_function)exit_blob,
                    &original_exit_blob);
        wrap_method("Cursor", "close", METH_NOARGS, (abi_function)close_cursor,
                    &original_close_cursor);
        wrap_method("Cursor", "fetchone", METH_NOARGS, (abi_function)fetch_one,
                    &original_fetch_one);
        wrap_method("Cursor", "fetchall", METH_NOARGS, (abi_function)fetch_all,
                    &original_fetch_all);
        wrap_method("Cursor", "fetchmany", METH_FASTCALL | METH_KEYWORDS, (abi_function)fetch_many,
                    &original_fetch_many);
        wrap_method("Cursor", "executemany", METH_FASTCALL, (abi_function)execute_many_on_cursor,
                    &original_cursor_executemany);
        wrap_method("Connection", "executemany", METH_FASTCALL,
                    (abi_function)execute_many_on_connection, &original_connection_executemany);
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
bool picket_holds_gil(void) {
    void *state = get_own_thread_state();
    return state != NULL && state == ((void *(*)(void))find_thread_state_getter())();
}

void picket_wrap_python_methods(bool holds_gil) {
    if (holds_gil) {
        wrap_methods(NULL);
        return;
    }
    is_wrapping_pending = true;
    if (is_python_running()) {
        CALL_HOST(int, "Py_AddPendingCall", (int (*)(void *), void *))(wrap_methods, NULL);
    }
}

bool picket_is_wrapping_pending(void) { return is_wrapping_pending; }

void picket_finish_wrapping(void) {
    if (get_own_thread_state() != NULL) {
        int state = CALL_HOST(int, "PyGILState_Ensure", (void))();
        wrap_methods(NULL);
        CALL_HOST(void, "PyGILState_Release", (int))(state);
    }
}
