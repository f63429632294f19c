// Counts its own runs. Build: cc -o visits visits.c -lsqlite3
// Usage: PICKET_CONFIG=DIR/client.json ./visits bin/libpicket.so
#include <sqlite3.h>
#include <stdio.h>

static void print_log(void *context, int code, const char *message) {
    fprintf(stderr, "SQLite error %d: %s\n", code, message);
}

static int print_row(void *context, int column_count, char **values, char **names) {
    return puts(values[0]) < 0;
}

int main(int argument_count, char **arguments) {
    sqlite3_config(SQLITE_CONFIG_LOG, print_log, NULL);

    // Loading the extension once registers the VFS for the whole process.
    sqlite3 *connection;
    char *message = NULL;
    if (argument_count != 2 || sqlite3_open(":memory:", &connection) ||
        sqlite3_enable_load_extension(connection, 1) ||
        sqlite3_load_extension(connection, arguments[1], NULL, &message)) {
        fprintf(stderr, "%s\n", message ? message : "usage: visits EXTENSION_PATH");
        return 1;
    }
    sqlite3_close(connection);

    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
    return sqlite3_open_v2("file:visits?vfs=picket", &connection, flags, NULL) ||
           sqlite3_exec(connection,
                        "CREATE TABLE IF NOT EXISTS visit(language TEXT);"
                        "INSERT INTO visit VALUES ('C');"
                        "SELECT count(*) FROM visit",
                        print_row, NULL, NULL) ||
           sqlite3_close(connection);
}
