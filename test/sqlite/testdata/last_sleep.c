// Runs STATEMENT with a busy_timeout, and lets a second connection, the writer, run BEFORE_SLEEP
// and AFTER_SLEEP within the last call of the busy handler. That call sleeps for SLEEP_MS. Prints
// the result code of STATEMENT, and the microseconds from the start of that sleep to the result.
// Aborts if the busy handler never makes that call.
//
// Usage: last_sleep EXTENSION SLEEP_MS WAITER_SETUP READER_SETUP WRITER_SETUP STATEMENT
//                   BEFORE_SLEEP AFTER_SLEEP
#include <assert.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

// The last sleep of SQLite's busy handler is then one of its longest, which have 100 ms.
enum { BUSY_TIMEOUT_MILLISECONDS = 328 };

static sqlite3 *writer;
static char *before_sleep_script, *after_sleep_script;
static int (*original_sleep)(sqlite3_vfs *, int);
static int counted_microseconds, last_sleep_microseconds;
static long long last_sleep_start_time;

static long long get_microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static void *execute_writer_script(void *script) {
    int code;
    while ((code = sqlite3_exec(writer, script, NULL, NULL, NULL)) == SQLITE_BUSY) {
    }
    assert(code == SQLITE_OK);
    return NULL;
}

// The VFS remembers the last refused lock of each thread, so the writer needs another one.
static void execute_in_thread(char *script) {
    pthread_t thread;
    assert(pthread_create(&thread, NULL, execute_writer_script, script) == 0);
    assert(pthread_join(thread, NULL) == 0);
}

static int intercept_sleep(sqlite3_vfs *vfs, int microseconds) {
    counted_microseconds += microseconds;
    if (counted_microseconds < BUSY_TIMEOUT_MILLISECONDS * 1000) {
        return original_sleep(vfs, microseconds);
    }
    execute_in_thread(before_sleep_script);
    last_sleep_start_time = get_microseconds();
    original_sleep(vfs, last_sleep_microseconds);
    execute_in_thread(after_sleep_script);
    return microseconds;
}

static sqlite3 *open_connection(const char *script) {
    sqlite3 *connection;
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
    assert(sqlite3_open_v2("orders", &connection, flags, "picket") == SQLITE_OK);
    assert(sqlite3_exec(connection, script, NULL, NULL, NULL) == SQLITE_OK);
    return connection;
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 9);
    sqlite3 *loader;
    sqlite3_open(":memory:", &loader);
    sqlite3_enable_load_extension(loader, 1);
    assert(sqlite3_load_extension(loader, arguments[1], NULL, NULL) == SQLITE_OK);
    last_sleep_microseconds = atoi(arguments[2]) * 1000;
    sqlite3 *waiter = open_connection(arguments[3]);
    open_connection(arguments[4]);
    writer = open_connection(arguments[5]);
    before_sleep_script = arguments[7];
    after_sleep_script = arguments[8];

    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    original_sleep = vfs->xSleep;
    vfs->xSleep = intercept_sleep;
    sqlite3_busy_timeout(waiter, BUSY_TIMEOUT_MILLISECONDS);
    int code = sqlite3_exec(waiter, arguments[6], NULL, NULL, NULL);
    assert(counted_microseconds == BUSY_TIMEOUT_MILLISECONDS * 1000);
    printf("%d %lld\n", code, get_microseconds() - last_sleep_start_time);
    return 0;
}
