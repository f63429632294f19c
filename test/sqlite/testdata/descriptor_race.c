// Opens a database, and ignores the result. All but FREE_COUNT descriptors are taken when the open
// creates its first thread, which follows its count of them.
// Usage: descriptor_race EXTENSION_PATH FREE_COUNT
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/resource.h>
#include <unistd.h>

#include "connection.h"

enum { DESCRIPTOR_LIMIT = 64 };

static atomic_bool takes_descriptors;
static int free_count;

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *),
                   void *argument) {
    if (atomic_exchange(&takes_descriptors, false)) {
        while (dup(STDERR_FILENO) >= 0) {
        }
        for (int index = 1; index <= free_count; index++) {
            close(DESCRIPTOR_LIMIT - index);
        }
    }
    return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes,
                                                                         routine, argument);
}

int main(int argument_count, char **arguments) {
    struct rlimit limit = {DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT};
    expect_equal("setrlimit", setrlimit(RLIMIT_NOFILE, &limit), 0);
    load_extension(arguments[1]);
    free_count = atoi(arguments[2]);
    takes_descriptors = true;
    return sqlite3_close(open_database("orders", "picket"));
}
