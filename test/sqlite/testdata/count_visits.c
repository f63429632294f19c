// A preloaded library that counts the calls of sqlite3_next_stmt, and prints that count at the
// exit.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>

static long visit_count;

void *sqlite3_next_stmt(void *connection, void *statement) {
    static void *(*original)(void *, void *);
    if (original == NULL) {
        original = dlsym(dlopen("libsqlite3.so.0", RTLD_LAZY | RTLD_NOLOAD), "sqlite3_next_stmt");
    }
    visit_count++;
    return original(connection, statement);
}

__attribute__((destructor)) static void print_count(void) { printf("%ld\n", visit_count); }
