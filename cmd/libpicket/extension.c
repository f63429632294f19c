// The extension's entry point.
#include <pthread.h>
#include <stddef.h>

#include "caller.h"
#include "connection.h"
#include "connector.h"
#include "host_detection.h"
#include "register.h"
#include "runtime.h"

enum { MIN_SQLITE_VERSION = 3039000 }; // For sqlite3_db_name.

int sqlite3_picket_init(sqlite3 *connection, char **message, const abi_function *slots) {
    int version = ((int (*)(void))slots[SLOT_libversion_number])();
    if (version < MIN_SQLITE_VERSION) {
        *message = ((char *(*)(const char *, ...))slots[SLOT_mprintf])(
            "the SQLite version number is %d, expected at least %d", version, MIN_SQLITE_VERSION);
        return ABI_ERROR;
    }
    abi_routines routines = {ABI_ROUTINES(LOAD_FIELD)};
    routines.serialize = slots[SLOT_serialize];
    routines.find_caller = picket_find_caller;
    const char *failure = picket_add_copy(slots) ? picket_check_address_space() : "out of memory";
    if (failure != NULL) {
        *message = routines.mprintf("picket: %s", failure);
        return ABI_ERROR;
    }
    picket_reserve_standard_descriptors();
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, picket_prepare_for_fork);
    int code = picket_register_vfs(&routines);
    if (code == ABI_OK) {
        code = ((int (*)(abi_function))slots[SLOT_auto_extension])(
            (abi_function)picket_prepare_connection);
    }
    if (code != ABI_OK) {
        return code;
    }
    picket_refuse_literal_uris(&routines);
    picket_add_functions(connection, slots);
    picket_watch_loader(connection, slots);
    return ABI_OK_LOAD_PERMANENTLY;
}
