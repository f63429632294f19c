// The checks and the SQL function for each new connection of the host, whatever its VFS.
#define _GNU_SOURCE
#include "connection.h"

#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>

#include "caller.h"
#include "connector.h"
#include "host_detection.h"
#include "register.h"
#include "shell.h"

typedef void result_text_routine(void *context, const char *text, int size, void (*free)(void *));
typedef int compileoption_used_routine(const char *option);

// The SQL function picket_last_error() explains a failed open, which leaves no connection to ask.
static void get_last_error(void *context, int argument_count, void **arguments) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    ((result_text_routine *)slots[SLOT_result_text])(context, picket_copy_last_error(), -1, free);
}

// In the shell, this lasts from the start of an open of a Picket database until its success.
static _Atomic bool has_attempted_open;

static void record_shell_open(void) {
    // A failed ATTACH keeps its connection.
    if (picket_is_shell() && picket_find_caller(picket_find_copy(NULL)[SLOT_step]) == NULL) {
        has_attempted_open = true;
        picket_find_shell_functions();
    }
}

// SQLite calls this destructor of the function when its connection closes, as at each .open.
static void remove_connection(void *user_data) { has_attempted_open = false; }

void picket_add_functions(sqlite3 *connection, const abi_function *slots) {
    // This fails for a second load from SQL, when the function exists already.
    ((create_function_routine *)slots[SLOT_create_function_v2])(connection, "picket_last_error", 0,
                                                                ABI_UTF8, NULL, get_last_error,
                                                                NULL, NULL, remove_connection);
}

__attribute__((constructor)) static void watch_shell_opens(void) {
    picket_notify_open = record_shell_open;
}

// After a failed .open, the sqlite3 shell continues with a temporary database and exits with 0,
// even under -bail. If that second open fails too, it exits with 1 or fails every statement.
static int refuse_shell_fallback(const abi_routines *sqlite, char **message) {
    char *cause = picket_copy_last_error();
    *message = sqlite->mprintf(
        "picket: a temporary database cannot replace one that has failed to open: %s", cause);
    free(cause);
    return ABI_CANTOPEN;
}

static int abort_unless_in_memory(void *user_data, int column_count, char **values, char **names) {
    return strcmp(values[0], "memory");
}

// For an empty name SQLite calls no method of the VFS. It creates a temporary database, whose
// commits would vanish with the connection.
static int refuse_empty_name(const abi_routines *sqlite, sqlite3 *connection, char **message,
                             const abi_function *slots) {
    compileoption_used_routine *has_option =
        (compileoption_used_routine *)slots[SLOT_compileoption_used];
    if (has_option != NULL && (has_option("TEMP_STORE=2") || has_option("TEMP_STORE=3"))) {
        // Such a SQLite treats an empty name exactly as ":memory:".
        *message = sqlite->mprintf("picket: invalid database name: it is empty or in memory");
        return ABI_CANTOPEN;
    }
    if (sqlite->exec(connection, "PRAGMA journal_mode", abort_unless_in_memory, NULL, NULL) !=
        ABI_ABORT) {
        // This clears the error of a shared in-memory database whose schema is locked.
        return sqlite->exec(connection, "", NULL, NULL, NULL);
    }
    *message = sqlite->mprintf("picket: invalid database name: it is empty");
    return ABI_CANTOPEN;
}

// SQLite ignores a misspelled vfs parameter, and opens a local file.
static int refuse_misspelled_vfs(const abi_routines *sqlite, const char *name, char **message) {
    if (sqlite->uri_parameter(name, "vfs") != NULL) {
        return ABI_OK;
    }
    const char *key;
    for (int index = 0; (key = sqlite->uri_key(name, index)) != NULL; index++) {
        if (strcmp(sqlite->uri_parameter(name, key), "picket") == 0) {
            *message = sqlite->mprintf("picket: the URI has %s=picket, expected vfs=picket", key);
            return ABI_CANTOPEN;
        }
    }
    return ABI_OK;
}

int picket_prepare_connection(sqlite3 *connection, char **message, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    abi_vfs *vfs = NULL;
    sqlite.file_control(connection, "main", ABI_FCNTL_VFS_POINTER, &vfs);
    const char *name = sqlite.db_filename(connection, "main");
    bool has_name = name != NULL && name[0] != '\0';
    if (picket_is_shell()) {
        bool has_failed_open = picket_take_failed_open();
        if (atomic_exchange(&has_attempted_open, false) && !has_name) {
            return refuse_shell_fallback(&sqlite, message);
        }
        if (has_failed_open && !has_name) {
            *message = sqlite.mprintf(
                "picket: a temporary database cannot replace one whose URI is invalid");
            return ABI_CANTOPEN;
        }
        picket_add_functions(connection, slots);
    }
    picket_watch_new_connection(connection, slots);
    if (vfs == sqlite.vfs_find("picket")) {
        if (picket_take_pending_name() && !has_name) {
            *message = sqlite.mprintf("picket: the name is that of a shared in-memory database");
            return ABI_CANTOPEN;
        }
        return has_name ? ABI_OK : refuse_empty_name(&sqlite, connection, message, slots);
    }
    return has_name ? refuse_misspelled_vfs(&sqlite, name, message) : ABI_OK;
}
