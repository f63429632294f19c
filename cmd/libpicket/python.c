// Wraps the methods of Python's sqlite3 that ignore the result of a commit.
//
// Python calls SQLite with the GIL held, so taking the GIL under a connection's mutex deadlocks.
// The rollback hook therefore only records the failure, and the wrapper raises it after the
// original method has returned. All functions and constants here are in Python's stable ABI.
#define _GNU_SOURCE
#include "python.h"

#include <string.h>

#include "host.h"

enum { METH_KEYWORDS = 0x2, METH_NOARGS = 0x4, METH_FASTCALL = 0x80, PY_TP_METHODS = 64 };
enum { CODE_CONSTRAINT = 19 };

typedef struct { // PyMethodDef
    const char *name;
    abi_function function;
    int flags;
    const char *documentation;
} method_definition;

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

static __thread sqlite3 *failed_connection;
static __thread const abi_function *failed_slots;

void picket_record_python_failure(sqlite3 *connection, const abi_function *slots) {
    failed_connection = connection;
    failed_slots = slots;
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
static void *check_commit(void *result) {
    sqlite3 *connection = failed_connection;
    failed_connection = NULL;
    if (connection == NULL || result == NULL) {
        return result;
    }
    int has_rows = CALL_HOST(int, "PyObject_IsTrue", (void *))(result);
    if (has_rows != 0) {
        CALL_HOST(void, "PyErr_Clear", (void))();
        return result;
    }
    // As in the module's own errors, another thread may have replaced the connection's result code.
    int code = ((int (*)(sqlite3 *))failed_slots[SLOT_errcode])(connection);
    release_object(result);
    raise_error(code & 0xff);
    return NULL;
}

#define DEFINE_WRAPPER(name, parameters, arguments)                                                \
    static abi_function original_##name;                                                           \
    static void *name parameters {                                                                 \
        failed_connection = NULL;                                                                  \
        return check_commit(((void *(*)parameters)original_##name)arguments);                      \
    }

DEFINE_WRAPPER(close_blob, (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(exit_blob, (void *self, void *values, ptrdiff_t count), (self, values, count))
DEFINE_WRAPPER(close_cursor, (void *self, void *unused), (self, unused))
// Some versions reset a statement whose rows have no columns, such as PRAGMA incremental_vacuum.
DEFINE_WRAPPER(fetch_one, (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(fetch_all, (void *self, void *unused), (self, unused))
DEFINE_WRAPPER(fetch_many, (void *self, void *values, ptrdiff_t count, void *names),
               (self, values, count, names))

// Skips a method that is missing, or whose calling convention differs from flags.
static void wrap_method(const char *class_name, const char *name, int flags, abi_function wrapper,
                        abi_function *original) {
    void *class = get_sqlite_class(class_name);
    method_definition *method =
        class == NULL ? NULL
                      : CALL_HOST(void *, "PyType_GetSlot", (void *, int))(class, PY_TP_METHODS);
    for (; method != NULL && method->name != NULL; method++) {
        if (*original == NULL && strcmp(method->name, name) == 0 && method->flags == flags) {
            *original = method->function;
            method->function = wrapper;
        }
    }
    release_object(class);
    CALL_HOST(void, "PyErr_Clear", (void))();
}

static int wrap_methods(void *unused) {
    wrap_method("Blob", "close", METH_NOARGS, (abi_function)close_blob, &original_close_blob);
    wrap_method("Blob", "__exit__", METH_FASTCALL, (abi_function)exit_blob, &original_exit_blob);
    wrap_method("Cursor", "close", METH_NOARGS, (abi_function)close_cursor, &original_close_cursor);
    wrap_method("Cursor", "fetchone", METH_NOARGS, (abi_function)fetch_one, &original_fetch_one);
    wrap_method("Cursor", "fetchall", METH_NOARGS, (abi_function)fetch_all, &original_fetch_all);
    wrap_method("Cursor", "fetchmany", METH_FASTCALL | METH_KEYWORDS, (abi_function)fetch_many,
                &original_fetch_many);
    return 0;
}

void picket_wrap_python_methods(bool holds_gil) {
    if (holds_gil) {
        wrap_methods(NULL);
    } else if (CALL_HOST(int, "Py_IsInitialized", (void))()) {
        CALL_HOST(int, "Py_AddPendingCall", (int (*)(void *), void *))(wrap_methods, NULL);
    }
}
