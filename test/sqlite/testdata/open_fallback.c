// Opens an in-memory database after a failed open, which the extension refuses only to the shell.
// Usage: open_fallback EXTENSION_PATH
#include "connection.h"

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *missing = open_database("file:missing?mode=rw", "picket");
    expect_equal("the open of a missing database", sqlite3_errcode(missing), SQLITE_CANTOPEN);
    expect_equal("the next open", sqlite3_errcode(open_database(":memory:", NULL)), SQLITE_OK);
    return 0;
}
