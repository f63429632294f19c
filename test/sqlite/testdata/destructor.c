// A host that commits, and with -DLIBRARY a library whose destructor runs after the extension's.
// Usage: destructor EXTENSION_PATH LIBRARY_PATH
#include <dlfcn.h>
#include <unistd.h>

#include "connection.h"

static const char insert[] = "CREATE TABLE IF NOT EXISTS item(value); INSERT INTO item VALUES (1)";

#ifdef LIBRARY
__attribute__((destructor)) static void commit_at_exit(void) {
    sqlite3 *connection = open_database("destructor", "picket");
    if (sqlite3_exec(connection, insert, NULL, NULL, NULL) != SQLITE_OK) {
        fprintf(stderr, "commit in the destructor: %s\n", sqlite3_errmsg(connection));
        _exit(1);
    }
    sqlite3_close(connection);
}
#else
int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    expect_equal("load the library", dlopen(arguments[2], RTLD_NOW) != NULL, 1);
    expect_result(open_database("destructor", "picket"), insert, SQLITE_OK);
    return 0;
}
#endif
