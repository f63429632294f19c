// Checks readers in a SQLite with SQLITE_DEFAULT_LOCKING_MODE=1.
// Usage: default_locking_mode EXTENSION_PATH LOCAL_PATH
#include "connection.h"

static int count_rows(sqlite3 *connection) {
    sqlite3_stmt *query;
    sqlite3_prepare_v2(connection, "SELECT count(*) FROM item", -1, &query, NULL);
    int count = sqlite3_step(query) == SQLITE_ROW ? sqlite3_column_int(query, 0) : -1;
    sqlite3_finalize(query);
    return count;
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *owner = open_database("orders", "picket");
    expect_result(owner, "PRAGMA journal_mode=WAL; CREATE TABLE item(value)", SQLITE_OK);
    expect_result(open_database("orders", "picket"), "SELECT * FROM item", SQLITE_BUSY);
    sqlite3 *reader = open_database("file:orders?mode=ro", "picket");
    sqlite3 *local = open_database(arguments[2], NULL);
    expect_result(local, "ATTACH 'file:orders?vfs=picket&mode=ro' AS other", SQLITE_OK);
    for (int row_count = 0; row_count < 3; row_count++) {
        expect_equal("the reader's row count", count_rows(reader), row_count);
        expect_equal("the attached reader's row count", count_rows(local), row_count);
        expect_result(owner, "INSERT INTO item VALUES (1)", SQLITE_OK);
    }
    return 0;
}
