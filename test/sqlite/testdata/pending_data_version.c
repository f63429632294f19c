// Prints how much SQLITE_FCNTL_DATA_VERSION grows beside a commit of 100 KB, which the test holds.
// Usage: pending_data_version EXTENSION_PATH
#include <pthread.h>
#include <sqlite3.h>
#include <stdio.h>
#include <unistd.h>

static void require_success(sqlite3 *connection, int code) {
    if (code != SQLITE_OK) {
        fprintf(stderr, "result code %d: %s\n", code, sqlite3_errmsg(connection));
        _exit(1);
    }
}

static void execute_sql(sqlite3 *connection, const char *sql) {
    require_success(connection, sqlite3_exec(connection, sql, NULL, NULL, NULL));
}

static sqlite3 *open_connection(void) {
    sqlite3 *connection = NULL;
    int code = sqlite3_open_v2("file:orders?vfs=picket&group_commit=1", &connection,
                               SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, NULL);
    require_success(connection, code);
    execute_sql(connection, "PRAGMA busy_timeout=60000; PRAGMA journal_mode=WAL");
    return connection;
}

static unsigned read_data_version(sqlite3 *reader) {
    unsigned version = 0;
    execute_sql(reader, "SELECT * FROM unchanged");
    require_success(reader,
                    sqlite3_file_control(reader, "main", SQLITE_FCNTL_DATA_VERSION, &version));
    return version;
}

static void *commit_transaction(void *writer) {
    sqlite3_exec(writer, "COMMIT", NULL, NULL, NULL);
    return NULL;
}

int main(int argument_count, char **arguments) {
    sqlite3 *loader = NULL;
    if (argument_count != 2 || sqlite3_open(":memory:", &loader) != SQLITE_OK) {
        return 2;
    }
    sqlite3_enable_load_extension(loader, 1);
    require_success(loader, sqlite3_load_extension(loader, arguments[1], NULL, NULL));
    sqlite3 *writer = open_connection();
    execute_sql(writer, "CREATE TABLE item(value); CREATE TABLE unchanged(value)");
    sqlite3 *next_writer = open_connection(), *reader = open_connection();
    unsigned previous_version = read_data_version(reader);

    execute_sql(writer, "BEGIN IMMEDIATE; INSERT INTO item VALUES (randomblob(100000))");
    pthread_t thread;
    if (pthread_create(&thread, NULL, commit_transaction, writer) != 0) {
        return 2;
    }
    execute_sql(next_writer, "BEGIN IMMEDIATE"); // It returns once that commit is pending.
    printf("%u\n", read_data_version(reader) - previous_version);
    fflush(stdout);
    _exit(0);
}
