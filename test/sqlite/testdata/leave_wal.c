// Commits in WAL mode at a fixed point of another connection's PRAGMA journal_mode=DELETE.
// Usage: leave_wal EXTENSION_PATH SCENARIO
// It prints the result code of that commit, and that of the PRAGMA.
#include <stdbool.h>
#include <string.h>

#include "connection.h"

static const char *scenario;
static sqlite3 *other;
static const sqlite3_io_methods *original_methods;
static sqlite3_io_methods methods;

static bool is_scenario(const char *name) { return strcmp(scenario, name) == 0; }

static void commit_and_close(const char *statement) {
    printf("%d ", sqlite3_exec(other, statement, NULL, NULL, NULL));
    expect_equal("close", sqlite3_close(other), SQLITE_OK);
    other = NULL;
}

// The commit changes the page count in page 1.
static void grow_database(void) { commit_and_close("INSERT INTO item VALUES (zeroblob(20000))"); }

static int lock_file(sqlite3_file *file, int level) {
    if (other != NULL && level == SQLITE_LOCK_RESERVED && is_scenario("before-reserved")) {
        grow_database();
    }
    int code = original_methods->xLock(file, level);
    if (other != NULL && level == SQLITE_LOCK_RESERVED && is_scenario("after-reserved")) {
        grow_database();
    }
    return code;
}

static int handle_busy(void *context, int call_count) {
    if (other != NULL) {
        grow_database();
    }
    return call_count == 0;
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    scenario = arguments[2];
    sqlite3 *connection = open_database(scenario, "picket");
    other = open_database(scenario, "picket");
    // SQLite opens the WAL only at the next read.
    expect_result(connection,
                  "CREATE TABLE item(value); INSERT INTO item VALUES (1); PRAGMA journal_mode=WAL",
                  SQLITE_OK);
    sqlite3_file *file;
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &file);
    original_methods = file->pMethods;
    if (is_scenario("in-busy-handler")) {
        expect_result(other, "SELECT * FROM item", SQLITE_OK);
        sqlite3_busy_handler(connection, handle_busy, NULL);
    } else if (is_scenario("before-pragma")) {
        commit_and_close("INSERT INTO item VALUES (2)"); // Page 1 is unchanged.
    } else {
        expect_result(connection, "SELECT * FROM item", SQLITE_OK);
        methods = *original_methods;
        methods.xLock = lock_file;
        file->pMethods = &methods;
    }
    int code = sqlite3_exec(connection, "PRAGMA journal_mode=DELETE", NULL, NULL, NULL);
    file->pMethods = original_methods;
    if (other != NULL) {
        grow_database();
    }
    printf("%d", code);
    expect_result(connection, "PRAGMA journal_mode=DELETE; INSERT INTO item VALUES (3)", SQLITE_OK);
    return sqlite3_close(connection);
}
