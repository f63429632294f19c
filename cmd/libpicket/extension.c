// The extension's entry point.
#include <stdlib.h>
#include <string.h>

#include "register.h"
#include "runtime.h"

enum { MIN_SQLITE_VERSION = 3039000 }; // For sqlite3_db_name.

typedef void sql_function(void *context, int argument_count, void **arguments);
typedef int create_function_routine(sqlite3 *, const char *name, int argument_count, int encoding,
                                    void *user_data, sql_function *, void *step, void *final);
typedef void result_text_routine(void *context, const char *text, int size, void (*free)(void *));
typedef int row_callback(void *user_data, int column_count, char **values, char **names);
typedef int exec_routine(sqlite3 *, const char *sql, row_callback *, void *user_data, char **error);
typedef const char *db_filename_routine(sqlite3 *, const char *schema);

static result_text_routine *result_text;

// The SQL function picket_last_error() explains a failed open, which leaves no connection to ask.
static void get_last_error(void *context, int argument_count, void **arguments) {
    result_text(context, picket_copy_last_error(), -1, free);
}

#define LOAD_FIELD(result, name, parameters) .name = (result(*) parameters)slots[SLOT_##name],

static int abort_unless_in_memory(void *user_data, int column_count, char **values, char **names) {
    return strcmp(values[0], "memory");
}

// For an empty name SQLite calls no method of the VFS. It creates a temporary database, whose
// commits would vanish with the connection. This runs for each new connection, and fails that open.
static int reject_empty_name(sqlite3 *connection, char **message, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    abi_vfs *vfs = NULL;
    sqlite.file_control(connection, "main", ABI_FCNTL_VFS_POINTER, &vfs);
    const char *name = ((db_filename_routine *)slots[SLOT_db_filename])(connection, "main");
    if (vfs != sqlite.vfs_find("picket") || (name != NULL && name[0] != '\0')) {
        return ABI_OK;
    }
    exec_routine *exec = (exec_routine *)slots[SLOT_exec];
    if (exec(connection, "PRAGMA journal_mode", abort_unless_in_memory, NULL, NULL) != ABI_ABORT) {
        // This clears the error of a shared in-memory database whose schema is locked.
        return exec(connection, "", NULL, NULL, NULL);
    }
    *message = sqlite.mprintf("picket: invalid database name: it is empty");
    return ABI_CANTOPEN;
}

int sqlite3_picket_init(sqlite3 *connection, char **message, const abi_function *slots) {
    int version = ((int (*)(void))slots[SLOT_libversion_number])();
    if (version < MIN_SQLITE_VERSION) {
        *message = ((char *(*)(const char *, ...))slots[SLOT_mprintf])(
            "the SQLite version number is %d, expected at least %d", version, MIN_SQLITE_VERSION);
        return ABI_ERROR;
    }
    abi_routines routines = {ABI_ROUTINES(LOAD_FIELD)};
    const char *failure = picket_start_runtime();
    if (failure != NULL) {
        *message = routines.mprintf("picket: %s", failure);
        return ABI_ERROR;
    }
    int code = picket_register_vfs(&routines);
    if (code == ABI_OK) {
        code = ((int (*)(abi_function))slots[SLOT_auto_extension])((abi_function)reject_empty_name);
    }
    if (code != ABI_OK) {
        return code;
    }
    result_text = (result_text_routine *)slots[SLOT_result_text];
    // This fails only for a second load from SQL, when the function exists already.
    ((create_function_routine *)slots[SLOT_create_function])(
        connection, "picket_last_error", 0, ABI_UTF8, NULL, get_last_error, NULL, NULL);
    return ABI_OK_LOAD_PERMANENTLY;
}
