// Opens a database in a process that can create only three threads, as under RLIMIT_NPROC.
// Usage: thread_limit EXTENSION_PATH
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>

enum { MAX_THREAD_COUNT = 3 };

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *),
                   void *argument) {
    static _Atomic int count;
    if (count++ >= MAX_THREAD_COUNT) {
        return EAGAIN;
    }
    return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes,
                                                                         routine, argument);
}

int main(int argument_count, char **arguments) {
    sqlite3 *connection;
    if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
        sqlite3_load_extension(connection, arguments[1], NULL, NULL)) {
        return 1;
    }
    fputs("loaded\n", stderr);
    (void)sqlite3_open_v2("threads", &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                          "picket");
    return 0;
}
