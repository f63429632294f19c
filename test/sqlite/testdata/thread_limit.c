// Opens a database in a process that can create only THREAD_COUNT threads in all, and prints the
// primary result code. Usage: thread_limit EXTENSION_PATH THREAD_COUNT
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>

static int max_thread_count;

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *),
                   void *argument) {
    static _Atomic int count;
    if (count++ >= max_thread_count) {
        return EAGAIN;
    }
    return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes,
                                                                         routine, argument);
}

int main(int argument_count, char **arguments) {
    max_thread_count = atoi(arguments[2]);
    sqlite3 *connection;
    if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
        sqlite3_load_extension(connection, arguments[1], NULL, NULL)) {
        return 1;
    }
    fputs("loaded\n", stderr);
    int code = sqlite3_open_v2("threads", &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                               "picket");
    printf("%d", code & 0xff);
    return 0;
}
