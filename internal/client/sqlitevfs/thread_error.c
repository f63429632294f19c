// The most recent error of each thread of the host. The engine has that of the process.
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

#include "glue.h"
#include "register.h"

// A thread-local array would exceed the static TLS that dlopen has to spare.
static pthread_key_t error_key;
static bool has_error_key;

__attribute__((constructor)) static void create_error_key(void) {
    has_error_key = pthread_key_create(&error_key, free) == 0;
}

void picket_set_thread_error(const char *parts, int size) {
    if (!has_error_key) {
        return;
    }
    char *text = size > 0 ? malloc(size) : NULL, *end = text;
    for (const char *part = parts; text != NULL && part < parts + size; part += strlen(part) + 1) {
        end = stpcpy(end, part);
    }
    free(pthread_getspecific(error_key));
    if (pthread_setspecific(error_key, text) != 0) {
        free(text);
    }
}

const char *picket_get_thread_error(void) {
    return has_error_key ? pthread_getspecific(error_key) : NULL;
}

void picket_log(picket_vfs *vfs, int code, const char *message) {
    vfs->sqlite.log(code, "picket: %s", message);
}
