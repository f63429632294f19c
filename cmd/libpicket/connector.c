// Raises an exception in the host's language for a failed commit whose result a connector drops.
//
// Outside an explicit transaction, SQLite commits a blob in sqlite3_blob_close, and a statement
// with unread RETURNING rows in sqlite3_reset. Python's sqlite3 and better-sqlite3 ignore those
// results. A rollback within such a call is a failed commit. Neither connector uses the rollback
// hook, and the extension links neither runtime, so their functions come from dlsym.
#define _GNU_SOURCE
#include "connector.h"

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <string.h>

#include "caller.h"
#include "connection.h"

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define CALL_HOST(result, name, parameters) ((result(*) parameters)dlsym(RTLD_DEFAULT, name))

static const char python_raise[] = "PyThreadState_SetAsyncExc";
// v8::Isolate::GetCurrent, v8::Isolate::ThrowException and node::ErrnoException.
static const char node_get_isolate[] = "_ZN2v87Isolate10GetCurrentEv";
static const char node_throw[] = "_ZN2v87Isolate14ThrowExceptionENS_5LocalINS_5ValueEEE";
static const char node_create_error[] = "_ZN4node14ErrnoExceptionEPN2v87IsolateEiPKcS4_S4_";

static bool has_node(void) {
    return dlsym(RTLD_DEFAULT, node_get_isolate) && dlsym(RTLD_DEFAULT, node_throw) &&
           dlsym(RTLD_DEFAULT, node_create_error);
}

static bool is_python_connector(const Dl_info *caller) {
    Dl_info interpreter; // Some builds contain the module.
    return dladdr(dlsym(RTLD_DEFAULT, python_raise), &interpreter) != 0 &&
           (strstr(caller->dli_fname, "/_sqlite3.") || caller->dli_fbase == interpreter.dli_fbase);
}

static bool is_node_connector(const Dl_info *caller) {
    return strstr(caller->dli_fname, "better_sqlite3") && has_node();
}

// Python raises it before the first call that follows in this thread. The functions are all in its
// stable ABI, which can raise only a class without arguments.
static void raise_in_python(void) {
    int lock_state = CALL_HOST(int, "PyGILState_Ensure", (void))();
    void *pending[3];
    CALL_HOST(void, "PyErr_Fetch", (void **, void **, void **))(pending, pending + 1, pending + 2);
    void *module = CALL_HOST(void *, "PyImport_ImportModule", (const char *))("_sqlite3");
    void *base = module == NULL ? NULL
                                : CALL_HOST(void *, "PyObject_GetAttrString",
                                            (void *, const char *))(module, "OperationalError");
    void *attributes = CALL_HOST(void *, "Py_BuildValue", (const char *, ...))(
        "{siss}", "sqlite_errorcode", ABI_IOERR, "sqlite_errorname", "SQLITE_IOERR");
    void *class = CALL_HOST(void *, "PyErr_NewException", (const char *, void *, void *))(
        "picket.CommitFailedError", base, attributes);
    CALL_HOST(int, python_raise, (unsigned long, void *))(pthread_self(), class);
    void *references[] = {module, base, attributes, class};
    for (size_t index = 0; index < COUNT(references); index++) {
        CALL_HOST(void, "Py_DecRef", (void *))(references[index]);
    }
    CALL_HOST(void, "PyErr_Restore", (void *, void *, void *))(pending[0], pending[1], pending[2]);
    CALL_HOST(void, "PyGILState_Release", (int))(lock_state);
}

// V8 throws it when the connector's method returns, instead of passing on that method's result.
static void throw_in_node(void) {
    void *isolate = CALL_HOST(void *, node_get_isolate, (void))();
    void *error = CALL_HOST(void *, node_create_error,
                            (void *, int, const char *, const char *, const char *))(
        isolate, EIO, NULL, "the commit of the statement has failed", NULL);
    CALL_HOST(void *, node_throw, (void *, void *))(isolate, error);
}

// These are Statement.get and an iterator's early end. The other methods report the error.
static bool drops_result(const Dl_info *caller) {
    return caller->dli_sname != NULL && (strstr(caller->dli_sname, "9Statement6JS_get") ||
                                         strstr(caller->dli_sname, "17StatementIterator"));
}

static bool has_picket_database(sqlite3 *connection, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    const char *schema;
    for (int index = 0; (schema = sqlite.db_name(connection, index)) != NULL; index++) {
        abi_vfs *vfs = NULL;
        sqlite.file_control(connection, schema, ABI_FCNTL_VFS_POINTER, &vfs);
        if (vfs != NULL && strcmp(vfs->zName, "picket") == 0) {
            return true;
        }
    }
    return false;
}

static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    // A deferred close rolls back an explicit transaction in sqlite3_finalize. The reset after a
    // step with SQLITE_BUSY rolls back too, and the connector reports that.
    if (!((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection) ||
        ((int (*)(sqlite3 *))slots[SLOT_errcode])(connection) == ABI_BUSY) {
        return;
    }
    // sqlite3_blob_close ends with a call of sqlite3_finalize, which may replace its frame.
    static const int committing_slots[] = {SLOT_blob_close, SLOT_reset, SLOT_finalize};
    const void *address = NULL;
    for (size_t index = 0; address == NULL && index < COUNT(committing_slots); index++) {
        address = picket_find_caller(slots[committing_slots[index]]);
    }
    Dl_info caller;
    if (address == NULL || !has_picket_database(connection, slots) || !dladdr(address, &caller)) {
        return;
    }
    if (is_python_connector(&caller)) {
        raise_in_python();
    } else if (is_node_connector(&caller) && drops_result(&caller)) {
        throw_in_node();
    }
}

static bool has_known_host;

__attribute__((constructor)) static void detect_host(void) {
    has_known_host = dlsym(RTLD_DEFAULT, python_raise) != NULL || has_node();
}

void picket_watch_rollbacks(sqlite3 *connection, const abi_function *slots) {
    if (has_known_host) {
        ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(
            connection, handle_rollback, connection);
    }
}

void picket_watch_loader(sqlite3 *connection, const abi_function *slots) {
    Dl_info caller;
    if (dladdr(picket_find_caller(slots[SLOT_load_extension]), &caller) != 0 &&
        (is_python_connector(&caller) || is_node_connector(&caller))) {
        picket_watch_rollbacks(connection, slots);
    }
}
