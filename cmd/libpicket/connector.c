// Raises an exception in the host's language for a failed commit whose result a connector drops.
//
// Outside an explicit transaction, SQLite commits a blob in sqlite3_blob_close, and a statement
// with unread RETURNING rows in sqlite3_reset. Python's sqlite3 and better-sqlite3 ignore those
// results. The extension links neither runtime, so their functions come from dlsym.
#define _GNU_SOURCE
#include "connector.h"

#include <string.h>

#include "caller.h"
#include "connection.h"
#include "failure.h"
#include "host.h"
#include "node.h"
#include "python.h"
#include "python_connection.h"
#include "register.h"
#include "shell.h"

typedef bool database_filter(sqlite3 *connection, const abi_function *slots, const char *schema);

static bool is_writable(sqlite3 *connection, const abi_function *slots, const char *schema) {
    return !((int (*)(sqlite3 *, const char *))slots[SLOT_db_readonly])(connection, schema);
}

static bool has_write_transaction(sqlite3 *connection, const abi_function *slots,
                                  const char *schema) {
    return ((int (*)(sqlite3 *, const char *))slots[SLOT_txn_state])(connection, schema) ==
           ABI_TXN_WRITE;
}

static abi_file *get_database_file(sqlite3 *connection, const abi_function *slots,
                                   const char *schema) {
    abi_file *database = NULL;
    ((int (*)(sqlite3 *, const char *, int, void *))slots[SLOT_file_control])(
        connection, schema, ABI_FCNTL_FILE_POINTER, &database);
    return database;
}

static bool take_restart(sqlite3 *connection, const abi_function *slots, const char *schema) {
    return picket_take_restart(get_database_file(connection, slots, schema));
}

// matches may be NULL.
static bool has_database(sqlite3 *connection, const abi_function *slots, database_filter *matches) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    const char *schema;
    for (int index = 0; (schema = sqlite.db_name(connection, index)) != NULL; index++) {
        abi_vfs *vfs = NULL;
        sqlite.file_control(connection, schema, ABI_FCNTL_VFS_POINTER, &vfs);
        if (vfs != NULL && strcmp(vfs->zName, "picket") == 0 &&
            (matches == NULL || matches(connection, slots, schema))) {
            return true;
        }
    }
    return false;
}

bool picket_has_database(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, NULL);
}

bool picket_has_writable_database(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, is_writable);
}

bool picket_has_uncommitted_write(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, has_write_transaction);
}

bool picket_take_connection_restart(sqlite3 *connection, const abi_function *slots) {
    return has_database(connection, slots, take_restart);
}

bool picket_has_unread_row(const abi_function *slots, void *statement) {
    return ((int (*)(void *))slots[SLOT_data_count])(statement) > 0;
}

bool picket_has_pending_write(sqlite3 *connection, const abi_function *slots,
                              statement_filter *matches) {
    void *statement = NULL;
    while ((statement =
                ((void *(*)(sqlite3 *, void *))slots[SLOT_next_stmt])(connection, statement))) {
        if (((int (*)(void *))slots[SLOT_stmt_busy])(statement) &&
            !((int (*)(void *))slots[SLOT_stmt_readonly])(statement) && matches(slots, statement)) {
            return true;
        }
    }
    return false;
}

static bool is_in_object(const void *address, const char *name) {
    Dl_info location;
    return dladdr(address, &location) != 0 && strstr(location.dli_fname, name) != NULL;
}

static bool is_node_host;

// better-sqlite3 contains its copy of SQLite, unless it was built to link one.
static bool is_node_connector(const abi_function *slots) {
    return is_node_host && (is_in_object(slots, "better_sqlite3") ||
                            is_in_object(picket_find_external_caller(slots), "better_sqlite3"));
}

// Python's wrappers set the hook when they see a connection.
static void set_rollback_hook(sqlite3 *connection, const abi_function *slots) {
    if (is_node_connector(slots)) {
        picket_watch_node_connection(connection, slots);
    } else if (is_node_host) {
        picket_watch_builtin_connection(connection, slots);
    } else if (picket_is_shell()) {
        picket_watch_shell_commits(connection, slots);
    }
}

// A connection that is older than the load gets a Picket database only through ATTACH.
static void watch_attachment(sqlite3 *connection, const abi_routines *routines) {
    const abi_function *slots = picket_find_copy(routines->exec);
    if (picket_find_caller(slots[SLOT_step]) != NULL) {
        set_rollback_hook(connection, slots);
    }
}

__attribute__((constructor)) static void detect_host(void) {
    is_node_host = dlsym(RTLD_DEFAULT, "node_module_register") != NULL;
}

void picket_watch_rollbacks(sqlite3 *connection, const abi_function *slots) {
    set_rollback_hook(connection, slots);
    picket_record_new_handle(connection, slots);
    // Within sqlite3.connect the GIL is safe to take: no other thread has the connection yet.
    if (picket_is_wrapping_pending() &&
        is_in_object(picket_find_external_caller(slots), "/_sqlite3.")) {
        picket_finish_wrapping();
    }
}

void picket_watch_loader(sqlite3 *connection, const abi_function *slots) {
    if (is_node_host || picket_detect_shell(connection, slots)) {
        picket_notify_connection = watch_attachment;
    }
    set_rollback_hook(connection, slots);
    if (dlsym(RTLD_DEFAULT, "Py_IsInitialized") != NULL) {
        picket_wrap_python_methods(picket_find_caller(slots[SLOT_step]) != NULL);
    }
}
