// Loads the extension into the linked SQLite and then into the system's, and asks the first for the
// last error. Usage: copies EXTENSION_PATH
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>

#include "connection.h"

#define FIND_FUNCTION(library, name) ((__typeof__(name) *)dlsym(library, #name))

static int check_cause(void *unused, int column_count, char **values, char **names) {
    return values[0] == NULL || strstr(values[0], "/missing/client.json") == NULL;
}

int main(int argument_count, char **arguments) {
    sqlite3 *first = open_database(":memory:", NULL), *second;
    sqlite3_enable_load_extension(first, 1);
    expect_equal("first load", sqlite3_load_extension(first, arguments[1], NULL, NULL), SQLITE_OK);

    void *library = dlopen("libsqlite3.so.0", RTLD_NOW | RTLD_DEEPBIND);
    expect_equal("dlopen", library != NULL, 1);
    FIND_FUNCTION(library, sqlite3_open)(":memory:", &second);
    FIND_FUNCTION(library, sqlite3_enable_load_extension)(second, 1);
    int code = FIND_FUNCTION(library, sqlite3_load_extension)(second, arguments[1], NULL, NULL);
    expect_equal("second load", code, SQLITE_OK);

    open_database("file:orders?vfs=picket&config=/missing/client.json", NULL);
    const char *query = "SELECT picket_last_error()";
    expect_equal("first copy", sqlite3_exec(first, query, check_cause, NULL, NULL), SQLITE_OK);
    code = FIND_FUNCTION(library, sqlite3_exec)(second, query, check_cause, NULL, NULL);
    expect_equal("second copy", code, SQLITE_OK);
    return 0;
}
