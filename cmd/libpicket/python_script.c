// Before Python 3.11, executescript reads the code of a failure from the connection, and succeeds
// if another thread's query has cleared it. This uses the results of the calls. Like the original,
// it releases the GIL for each call and holds no mutex between them.
#define _GNU_SOURCE
#include "python_script.h"

#include "python_connection.h"
#include "python_object.h"

// Returns the name of the class that the module raises for a primary result code.
static const char *get_class_name(int code) {
    switch (code) {
    case ABI_INTERNAL:
    case ABI_NOTFOUND:
        return "InternalError";
    case ABI_TOOBIG:
        return "DataError";
    case ABI_CONSTRAINT:
    case ABI_MISMATCH:
        return "IntegrityError";
    case ABI_MISUSE:
        return "ProgrammingError";
    default:
        return code <= ABI_SCHEMA && code != ABI_CORRUPT ? "OperationalError" : "DatabaseError";
    }
}

static void raise_error(void *connection, int code) {
    if (code == ABI_NOMEM) {
        CALL_HOST(void *, "PyErr_NoMemory", (void))();
        return;
    }
    // The import of the class can run another thread, so the message is copied first.
    const abi_function *slots = picket_get_module_slots();
    sqlite3 *handle = picket_get_handle(connection);
    bool has_message =
        handle != NULL && (((int (*)(sqlite3 *))slots[SLOT_errcode])(handle)&0xff) == code;
    // This format replaces invalid UTF-8, which would otherwise change the class of the exception.
    void *message = CALL_HOST(void *, "PyUnicode_FromFormat", (const char *, ...))(
        "%s", has_message ? ((const char *(*)(sqlite3 *))slots[SLOT_errmsg])(handle)
                          : ((const char *(*)(int))slots[SLOT_errstr])(code));
    void *class = message == NULL ? NULL : picket_get_sqlite_class(get_class_name(code));
    if (class != NULL) {
        CALL_HOST(void, "PyErr_SetObject", (void *, void *))(class, message);
    }
    release_object(class);
    release_object(message);
}

// Runs the first statement of *sql, and advances *sql. Returns its result code.
static int run_statement(sqlite3 *handle, const char **sql) {
    const abi_function *slots = picket_get_module_slots();
    void *statement = NULL, *thread_state = release_gil();
    int code = ((int (*)(sqlite3 *, const char *, int, void **,
                         const char **))slots[SLOT_prepare_v2])(handle, *sql, -1, &statement, sql);
    restore_gil(thread_state);
    if (statement == NULL) { // A comment has none either.
        return code;
    }
    do {
        thread_state = release_gil();
        code = ((int (*)(void *))slots[SLOT_step])(statement);
        restore_gil(thread_state);
    } while (code == ABI_ROW && !has_exception());
    int final_code = ((int (*)(void *))slots[SLOT_finalize])(statement);
    return code == ABI_ROW || code == ABI_DONE ? final_code : code;
}

bool picket_run_script(void *connection, const char *sql) {
    int code = ABI_OK;
    while (code == ABI_OK && *sql != '\0' && !has_exception()) {
        sqlite3 *handle = picket_get_handle(connection); // A callback can close the connection.
        code = handle == NULL ? ABI_MISUSE : run_statement(handle, &sql);
    }
    if (code != ABI_OK && !has_exception()) {
        raise_error(connection, code & 0xff);
    }
    return !has_exception();
}
