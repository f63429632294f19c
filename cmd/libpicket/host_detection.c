// Selects the hooks of the host's connector.
#define _GNU_SOURCE
#include "host_detection.h"

#include <dlfcn.h>
#include <string.h>

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "java.h"
#include "java_step.h"
#include "node.h"
#include "php.h"
#include "python.h"
#include "python_connection.h"
#include "register.h"
#include "ruby.h"
#include "shell.h"

static bool is_in_object(const void *address, const char *name) {
    Dl_info location;
    return dladdr(address, &location) != 0 && strstr(location.dli_fname, name) != NULL;
}

static bool is_node_host;

// Python's wrappers set their hook when they see a connection.
static void set_hooks(sqlite3 *connection, const abi_function *slots, bool is_attachment) {
    if (is_node_host) {
        picket_watch_node_connection(connection, slots);
    } else if (picket_is_shell()) {
        picket_watch_shell_commits(connection, slots);
    } else if (picket_is_php_host()) {
        if (is_attachment || picket_has_database(connection, slots)) {
            picket_watch_php_connection(connection, slots);
        }
    } else if (picket_is_java_host()) {
        picket_watch_java_connection(connection, slots);
        picket_wrap_java_step(slots);
    } else if (picket_is_ruby_host()) {
        picket_set_rollback_hook(connection, slots, picket_handle_ruby_rollback);
    }
}

// A connection that is older than the load, or has a local main database, gets a Picket database
// only through ATTACH.
static void watch_attachment(sqlite3 *connection, const abi_routines *routines) {
    const abi_function *slots = picket_find_copy(routines->exec);
    if (picket_find_caller(slots[SLOT_step]) != NULL) {
        set_hooks(connection, slots, true);
    }
}

__attribute__((constructor)) static void detect_host(void) {
    is_node_host = dlsym(RTLD_DEFAULT, "node_module_register") != NULL;
    // sqlite-jdbc records the transaction itself, and never calls sqlite3_get_autocommit.
    picket_host_assumes_transaction = picket_is_java_host() ? picket_has_java_transaction : NULL;
}

void picket_watch_new_connection(sqlite3 *connection, const abi_function *slots) {
    set_hooks(connection, slots, false);
    picket_record_new_handle(connection, slots);
    // Within sqlite3.connect the GIL is safe to take: no other thread has the connection yet.
    if (picket_is_wrapping_pending() &&
        is_in_object(picket_find_external_caller(slots), "/_sqlite3.")) {
        picket_finish_wrapping();
    }
}

void picket_watch_loader(sqlite3 *connection, const abi_function *slots) {
    if (is_node_host || picket_is_php_host() || picket_detect_shell(connection, slots)) {
        picket_notify_connection = watch_attachment;
    }
    set_hooks(connection, slots, false);
    picket_wrap_ruby_methods();
    if (dlsym(RTLD_DEFAULT, "Py_IsInitialized") != NULL) {
        picket_wrap_python_methods(picket_find_caller(slots[SLOT_step]) != NULL);
    }
}
