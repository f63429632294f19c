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
#include <string.h>

#include "caller.h"
#include "connection.h"
#include "host.h"
#include "python.h"

static const char python_symbol[] = "Py_IsInitialized";
// v8::Isolate::GetCurrent, v8::Isolate::ThrowException and node::ErrnoException.
static const char node_get_isolate[] = "_ZN2v87Isolate10GetCurrentEv";
static const char node_throw[] = "_ZN2v87Isolate14ThrowExceptionENS_5LocalINS_5ValueEEE";
static const char node_create_error[] = "_ZN4node14ErrnoExceptionEPN2v87IsolateEiPKcS4_S4_";

static bool has_node(void) {
    return dlsym(RTLD_DEFAULT, node_get_isolate) && dlsym(RTLD_DEFAULT, node_throw) &&
           dlsym(RTLD_DEFAULT, node_create_error);
}

static bool is_python_module(const Dl_info *caller) {
    return strstr(caller->dli_fname, "/_sqlite3.") != NULL;
}

static bool has_builtin_module(void) {
    const struct {
        const char *name;
        abi_function initialize;
    } *const *table = dlsym(RTLD_DEFAULT, "PyImport_Inittab");
    for (size_t index = 0; table != NULL && (*table)[index].name != NULL; index++) {
        if (strcmp((*table)[index].name, "_sqlite3") == 0) {
            return true;
        }
    }
    return false;
}

// It is also true for the code of a program that links Python statically.
static bool is_python_connector(const Dl_info *caller) {
    Dl_info interpreter; // Some builds contain the module.
    return dladdr(dlsym(RTLD_DEFAULT, python_symbol), &interpreter) != 0 &&
           (is_python_module(caller) || caller->dli_fbase == interpreter.dli_fbase);
}

static bool is_node_connector(const Dl_info *caller) {
    return strstr(caller->dli_fname, "better_sqlite3") && has_node();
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
    // A deferred close rolls back an explicit transaction in sqlite3_finalize.
    if (!((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection)) {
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
        picket_record_python_failure(connection, slots);
        return;
    }
    // The reset after a step with SQLITE_BUSY rolls back too, and the connector reports that.
    if (is_node_connector(&caller) && drops_result(&caller) &&
        ((int (*)(sqlite3 *))slots[SLOT_errcode])(connection) != ABI_BUSY) {
        throw_in_node();
    }
}

static bool has_known_host;

__attribute__((constructor)) static void detect_host(void) {
    has_known_host = dlsym(RTLD_DEFAULT, python_symbol) != NULL || has_node();
}

static void set_rollback_hook(sqlite3 *connection, const abi_function *slots) {
    ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(
        connection, handle_rollback, connection);
}

void picket_watch_rollbacks(sqlite3 *connection, const abi_function *slots) {
    if (has_known_host) {
        set_rollback_hook(connection, slots);
    }
    // Within sqlite3.connect the GIL is safe to take: no other thread has the connection yet.
    Dl_info caller;
    if (picket_is_wrapping_pending() && dladdr(picket_find_external_caller(slots), &caller) &&
        is_python_module(&caller)) {
        picket_finish_wrapping();
    }
}

void picket_watch_loader(sqlite3 *connection, const abi_function *slots) {
    Dl_info caller;
    bool has_caller = dladdr(picket_find_caller(slots[SLOT_load_extension]), &caller) != 0;
    // Connection.load_extension keeps the GIL. A statement or a C program that loads may not.
    bool is_python = has_caller && is_python_connector(&caller);
    bool holds_gil = is_python && picket_holds_gil();
    if ((holds_gil && has_builtin_module()) ||
        (has_caller && (is_python_module(&caller) || is_node_connector(&caller)))) {
        set_rollback_hook(connection, slots);
    }
    if (dlsym(RTLD_DEFAULT, python_symbol) != NULL) {
        picket_wrap_python_methods(holds_gil);
    }
}
