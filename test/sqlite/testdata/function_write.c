// Between two rows of a cursor, a write gets SQLITE_BUSY and is not reset. The cursor's function
// writes for each row. Prints the number of acknowledged writes, and that of the stored ones.
//
// Usage: function_write EXTENSION JOURNAL_MODE
#include <assert.h>
#include <sqlite3.h>
#include <stdio.h>

static int acknowledged_count;

static void write_row(sqlite3_context *context, int argument_count, sqlite3_value **arguments) {
    sqlite3 *connection = sqlite3_context_db_handle(context);
    acknowledged_count +=
        sqlite3_exec(connection, "INSERT INTO log VALUES (1)", NULL, NULL, NULL) == SQLITE_OK;
}

static void execute_script(sqlite3 *connection, const char *script) {
    assert(sqlite3_exec(connection, script, NULL, NULL, NULL) == SQLITE_OK);
}

static sqlite3_stmt *prepare_statement(sqlite3 *connection, const char *text) {
    sqlite3_stmt *statement;
    assert(sqlite3_prepare_v2(connection, text, -1, &statement, NULL) == SQLITE_OK);
    return statement;
}

int main(int argument_count, char **arguments) {
    sqlite3 *loader, *writer, *other;
    sqlite3_open(":memory:", &loader);
    sqlite3_enable_load_extension(loader, 1);
    assert(sqlite3_load_extension(loader, arguments[1], NULL, NULL) == SQLITE_OK);
    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
    assert(sqlite3_open_v2(arguments[2], &writer, flags, "picket") == SQLITE_OK);
    assert(sqlite3_open_v2(arguments[2], &other, flags, "picket") == SQLITE_OK);
    char script[64];
    snprintf(script, sizeof script, "PRAGMA journal_mode=%s; CREATE TABLE log(id)", arguments[2]);
    execute_script(writer, script);
    sqlite3_create_function(writer, "write_row", 0, SQLITE_UTF8, NULL, write_row, NULL, NULL);

    sqlite3_stmt *write = prepare_statement(writer, "INSERT INTO log VALUES (0)");
    sqlite3_stmt *cursor =
        prepare_statement(writer, "SELECT write_row() FROM json_each('[1,2,3]')");
    assert(sqlite3_step(cursor) == SQLITE_ROW);
    execute_script(other, "BEGIN IMMEDIATE");
    assert(sqlite3_step(write) == SQLITE_BUSY);
    execute_script(other, "ROLLBACK");
    while (sqlite3_step(cursor) == SQLITE_ROW) {
    }
    sqlite3_finalize(cursor);
    sqlite3_finalize(write);

    sqlite3_stmt *count = prepare_statement(other, "SELECT count(*) FROM log");
    assert(sqlite3_step(count) == SQLITE_ROW);
    printf("%d %d\n", acknowledged_count, sqlite3_column_int(count, 0));
    sqlite3_finalize(count);
    return 0;
}
