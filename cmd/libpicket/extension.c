// The extension's entry point, and its behaviour at load and at exit.
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

#include "register.h"

enum { MIN_SQLITE_VERSION = 3039000 }; // For sqlite3_db_name.

typedef void sql_function(void *context, int argument_count, void **arguments);
typedef int create_function_routine(sqlite3 *, const char *name, int argument_count, int encoding,
                                    void *user_data, sql_function *, void *step, void *final);
typedef void result_text_routine(void *context, const char *text, int size, void (*free)(void *));

static sigset_t host_signal_mask;

// The Go runtime starts between these two constructors, and its threads inherit the signal mask.
// They therefore never receive a signal that is meant for the host.
__attribute__((constructor(101))) static void block_signals(void) {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &host_signal_mask);
}

__attribute__((constructor)) static void restore_signals(void) {
    pthread_sigmask(SIG_SETMASK, &host_signal_mask, NULL);
}

// A destructor runs after the host's atexit handlers, which may still use a database.
__attribute__((destructor)) static void close_databases(void) { picket_close_databases(); }

static result_text_routine *result_text;

// The SQL function picket_last_error() explains a failed open, which leaves no connection to ask.
static void get_last_error(void *context, int argument_count, void **arguments) {
    result_text(context, picket_copy_last_error(), -1, free);
}

#define LOAD_FIELD(result, name, parameters) .name = (result(*) parameters)slots[SLOT_##name],

int sqlite3_picket_init(sqlite3 *connection, char **message, const abi_function *slots) {
    int version = ((int (*)(void))slots[SLOT_libversion_number])();
    if (version < MIN_SQLITE_VERSION) {
        *message = ((char *(*)(const char *, ...))slots[SLOT_mprintf])(
            "the SQLite version number is %d, expected at least %d", version, MIN_SQLITE_VERSION);
        return ABI_ERROR;
    }
    abi_routines routines = {ABI_ROUTINES(LOAD_FIELD)};
    int code = picket_register_vfs(&routines);
    if (code != ABI_OK) {
        return code;
    }
    result_text = (result_text_routine *)slots[SLOT_result_text];
    // This fails only for a second load from SQL, when the function exists already.
    ((create_function_routine *)slots[SLOT_create_function])(
        connection, "picket_last_error", 0, ABI_UTF8, NULL, get_last_error, NULL, NULL);
    return ABI_OK_LOAD_PERMANENTLY;
}
