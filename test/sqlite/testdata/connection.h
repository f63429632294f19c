// Helpers of the C scenarios.
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>

static inline void expect_equal(const char *description, int actual, int expected) {
    if (actual != expected) {
        fprintf(stderr, "%s: got %d, expected %d\n", description, actual, expected);
        exit(1);
    }
}

static inline void expect_result(sqlite3 *connection, const char *statements, int expected) {
    expect_equal(statements, sqlite3_exec(connection, statements, NULL, NULL, NULL), expected);
}

static inline sqlite3 *open_database(const char *name, const char *vfs_name) {
    sqlite3 *connection;
    sqlite3_open_v2(name, &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI,
                    vfs_name);
    return connection;
}

static inline void load_extension(const char *path) {
    sqlite3 *loader = open_database(":memory:", NULL);
    sqlite3_enable_load_extension(loader, 1);
    expect_equal(path, sqlite3_load_extension(loader, path, NULL, NULL), SQLITE_OK);
}
