// No transaction of a connection with a Picket database outlasts its request. PDO rolls back only
// that of beginTransaction(), and the next request's writes on a persistent connection would join
// any other.
#define _GNU_SOURCE
#include "php_request.h"

#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/queue.h>

#include "connection.h"
#include "connector.h"
#include "host.h"
#include "trace_hook.h"

typedef struct {
    void *unused[5];
    int (*deactivate)(void); // PHP calls it after the destructors of a request. It may be NULL.
} php_server_module;         // The start of sapi_module_struct.

typedef struct php_connection {
    sqlite3 *handle;
    const abi_function *slots;
    pthread_t thread;
    LIST_ENTRY(php_connection) link;
} php_connection;

static LIST_HEAD(, php_connection) connections;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int (*next_deactivate)(void);

// Returns this thread's next connection after previous, which may be NULL. Only this thread closes
// those.
static php_connection *find_next_connection(php_connection *previous) {
    pthread_mutex_lock(&mutex);
    php_connection *next = previous != NULL ? LIST_NEXT(previous, link) : LIST_FIRST(&connections);
    while (next != NULL && !pthread_equal(next->thread, pthread_self())) {
        next = LIST_NEXT(next, link);
    }
    pthread_mutex_unlock(&mutex);
    return next;
}

// A fatal error in an SQL function leaves its statement running forever, so no later write would
// commit. A reset would commit a part of that statement. The interrupt fails all later ones.
static void fail_stuck_connection(sqlite3 *handle, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    if (picket_find_running_kinds(&sqlite, handle) != 0 && picket_has_database(handle, slots)) {
        (void)sqlite.exec(handle, "BEGIN; ROLLBACK", NULL, NULL, NULL); // It ends the write lock.
        sqlite.interrupt(handle);
    }
}

static int end_request(void) {
    for (php_connection *connection = NULL; (connection = find_next_connection(connection));) {
        (void)picket_end_abandoned_transaction(connection->handle, connection->slots);
        fail_stuck_connection(connection->handle, connection->slots);
    }
    return next_deactivate != NULL ? next_deactivate() : 0;
}

static void install_request_hook(void) {
    php_server_module *server = FIND_HOST_SYMBOL("sapi_module");
    if (server != NULL) {
        next_deactivate = server->deactivate;
        server->deactivate = end_request;
    }
}

static void remove_connection(void *argument) {
    php_connection *connection = argument;
    pthread_mutex_lock(&mutex);
    LIST_REMOVE(connection, link);
    pthread_mutex_unlock(&mutex);
    free(connection);
}

static void return_null(void *context, int argument_count, void **arguments) {}

void picket_watch_php_requests(sqlite3 *handle, const abi_function *slots) {
    // That class has no persistent connections. After a failed close, the callbacks of its
    // connection refer to a freed object.
    const char *class_name =
        CALL_HOST(const char *, "get_active_class_name", (const char **))(NULL);
    if (strncmp(class_name, "SQLite3", strlen("SQLite3")) == 0) {
        return;
    }
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, install_request_hook);
    php_connection *connection = NULL;
    while ((connection = find_next_connection(connection)) != NULL) {
        if (connection->handle == handle) {
            return;
        }
    }
    if ((connection = malloc(sizeof *connection)) == NULL) {
        return;
    }
    *connection = (php_connection){.handle = handle, .slots = slots, .thread = pthread_self()};
    pthread_mutex_lock(&mutex);
    LIST_INSERT_HEAD(&connections, connection, link);
    pthread_mutex_unlock(&mutex);
    // SQLite calls the destructor of a function at the close, and if it cannot add that function.
    ((create_function_routine *)slots[SLOT_create_function_v2])(
        handle, "picket_connection_marker", 0, ABI_UTF8, connection, return_null, NULL, NULL,
        remove_connection);
}
