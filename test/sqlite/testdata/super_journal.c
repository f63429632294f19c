// Fails the deletion of a local super-journal, after which SQLite rolls back a stored commit.
// Usage: super_journal EXTENSION_PATH LOCAL_PATH
#include <string.h>

#include "connection.h"

static int (*delete_local_file)(sqlite3_vfs *, const char *, int);

static int delete_file(sqlite3_vfs *vfs, const char *name, int syncs_directory) {
    return strstr(name, "-mj") != NULL ? SQLITE_IOERR_DELETE
                                       : delete_local_file(vfs, name, syncs_directory);
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3_vfs *local = sqlite3_vfs_find(NULL);
    delete_local_file = local->xDelete;
    local->xDelete = delete_file;
    sqlite3 *connection = open_database(arguments[2], NULL);
    expect_result(connection,
                  "PRAGMA user_version=1; ATTACH 'file:orders?vfs=picket' AS other;"
                  "CREATE TABLE other.item(value UNIQUE)",
                  SQLITE_OK);
    expect_result(connection, "BEGIN IMMEDIATE; INSERT INTO item VALUES (1); COMMIT", SQLITE_IOERR);
    expect_result(connection, "INSERT INTO item VALUES (1)", SQLITE_CONSTRAINT);
    return sqlite3_close(connection);
}
