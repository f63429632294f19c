// Fails one read of a transaction beside an open cursor, and prints the result code of the next
// query. Checks that the query succeeds once the cursor has ended.
// Usage: failed_read EXTENSION_PATH URI JOURNAL_MODE BEGIN_STATEMENT
//
// The extension has the PRAGMA picket_fail_N of nested_failure.c.
#include "connection.h"

int main(int argument_count, char **arguments) {
    static const char query[] = "SELECT * FROM entry";
    load_extension(arguments[1]);
    sqlite3 *connection = open_database(arguments[2], NULL);
    expect_result(connection, sqlite3_mprintf("PRAGMA journal_mode=%s", arguments[3]), SQLITE_OK);
    expect_result(connection,
                  "CREATE TABLE item(value); INSERT INTO item VALUES (1), (2);"
                  "CREATE TABLE entry(value); INSERT INTO entry VALUES (3)",
                  SQLITE_OK);
    expect_result(connection, arguments[4], SQLITE_OK);
    sqlite3_stmt *cursor;
    expect_equal("prepare", sqlite3_prepare_v2(connection, "SELECT * FROM item", -1, &cursor, NULL),
                 SQLITE_OK);
    expect_equal("step", sqlite3_step(cursor), SQLITE_ROW);
    sqlite3_db_release_memory(connection);
    expect_result(connection, "PRAGMA picket_fail_1", SQLITE_OK);
    expect_result(connection, query, SQLITE_IOERR);
    expect_equal("autocommit", sqlite3_get_autocommit(connection), 1);
    printf("%d\n", sqlite3_exec(connection, query, NULL, NULL, NULL));
    sqlite3_finalize(cursor);
    expect_result(connection, query, SQLITE_OK);
    expect_equal("close", sqlite3_close(connection), SQLITE_OK);
    return 0;
}
