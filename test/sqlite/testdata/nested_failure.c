// Fails each request of a statement once, and checks that the transaction is whole or has an error.
// After an error, it repeats the transaction.
// Usage: nested_failure EXTENSION_PATH URI JOURNAL_MODE PREFIX STATEMENT
//
// A URI with "interrupted" or "ignored" enables interrupt_at_failure or ignore_reset.
// The extension has PRAGMA picket_fail_N, which fails the Nth request from then on, and otherwise
// answers whether one has failed. Prints each distinct result code of STATEMENT, "rows" if a
// failure has changed the rows of a success, "rollback" if a success has ended the
// transaction, and "reopen" if the connection stays failed.
#include <stdbool.h>
#include <string.h>

#include "connection.h"

static const char create_tables[] =
    "PRAGMA page_size=512; CREATE TABLE item(id INTEGER PRIMARY KEY, value);"
    "CREATE INDEX item_value ON item(value); CREATE VIRTUAL TABLE box USING rtree(id, low, high, "
    "+label);"
    "CREATE VIRTUAL TABLE note USING fts5(body); INSERT INTO note VALUES ('old text');"
    "CREATE VIRTUAL TABLE term USING fts5(body, content=''); INSERT INTO term VALUES ('old text');"
    "CREATE VIRTUAL TABLE page USING fts4(body); INSERT INTO page VALUES ('old text');"
    "WITH RECURSIVE series(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM series WHERE i < 600)"
    "INSERT INTO box SELECT i, i, i + 1, NULL FROM series; INSERT INTO item VALUES (1, 'old'); "
    ""
    "CREATE VIRTUAL TABLE area USING rtree(id, low, high); INSERT INTO area SELECT id, low, high "
    "FROM box; ANALYZE";
static const char select_content[] =
    "SELECT * FROM area; SELECT * FROM box WHERE id = 70; SELECT hex(block) FROM term_data WHERE "
    "id = 1; SELECT sql "
    "FROM sqlite_schema; SELECT * FROM item; SELECT value FROM item INDEXED BY item_value ORDER BY "
    "value; SELECT * "
    "FROM note('text'); SELECT * "
    "FROM box; SELECT rtreecheck('box')";

static int hash_row(void *hash, int column_count, char **values, char **names) {
    for (int index = 0; index < column_count; index++) {
        for (const char *text = values[index] ?: ""; *text != '\0'; text++) {
            *(unsigned *)hash = *(unsigned *)hash * 31 + *text;
        }
    }
    return 0;
}

static unsigned hash_rows(sqlite3 *connection, const char *query) {
    unsigned hash = 0;
    expect_equal(query, sqlite3_exec(connection, query, hash_row, &hash, NULL), SQLITE_OK);
    return hash;
}

// Returns whether the previous failure has occurred.
static bool schedule_failure(sqlite3 *connection, int request_number) {
    char pragma[64];
    sprintf(pragma, "PRAGMA picket_fail_%d", request_number);
    return hash_rows(connection, pragma) == '1';
}

static void copy_database(sqlite3 *destination, sqlite3 *source) {
    sqlite3_backup *backup = sqlite3_backup_init(destination, "main", source, "main");
    sqlite3_backup_step(backup, -1);
    expect_equal("backup", sqlite3_backup_finish(backup), SQLITE_OK);
}

static sqlite3 *interrupted_connection;

// Acts as a timeout that expires while a request waits.
static void interrupt_at_failure(void *unused, int code, const char *message) {
    if (interrupted_connection != NULL && strstr(message, "picket: ") != NULL) {
        sqlite3_interrupt(interrupted_connection);
    }
}

static int ignore_reset(void *unused, int action, const char *name, const char *value,
                        const char *schema, const char *trigger) {
    return action == SQLITE_PRAGMA && value != NULL && strcmp(value, "RESET") == 0 ? SQLITE_IGNORE
                                                                                   : SQLITE_OK;
}

int main(int argument_count, char **arguments) {
    const char *uri = arguments[2], *prefix = arguments[4], *statement = arguments[5];
    sqlite3_config(SQLITE_CONFIG_LOG, interrupt_at_failure, NULL);
    load_extension(arguments[1]);
    if (sqlite3_libversion_number() >= 3044000) {
        puts("checks-fts4"); // In PRAGMA integrity_check.
    }
    sqlite3 *original = open_database(":memory:", NULL), *checker = open_database(uri, NULL);
    expect_result(original, create_tables, SQLITE_OK);
    copy_database(checker, original);
    expect_result(checker, sqlite3_mprintf("PRAGMA journal_mode=%s", arguments[3]), SQLITE_OK);
    unsigned old_content = hash_rows(checker, select_content), new_content = 0, expected_rows = 0;
    bool is_printed[256] = {0}, has_failed = false;
    for (int request_number = 0; request_number <= 1 || has_failed; request_number++) {
        sqlite3 *connection = open_database(uri, NULL);
        if (strstr(uri, "ignored") != NULL) {
            sqlite3_set_authorizer(connection, ignore_reset, NULL);
        }
        expect_result(connection, prefix, SQLITE_OK);
        sqlite3_db_release_memory(connection);
        int is_autocommit = sqlite3_get_autocommit(connection);
        schedule_failure(connection, request_number);
        unsigned rows = 0;
        interrupted_connection = strstr(uri, "interrupted") != NULL ? connection : NULL;
        int code = sqlite3_exec(connection, statement, hash_row, &rows, NULL);
        interrupted_connection = NULL;
        has_failed = schedule_failure(connection, 0);
        expect_equal("the first request has failed", has_failed || request_number != 1, true);
        expected_rows = request_number == 0 ? rows : expected_rows;
        if (code == SQLITE_OK && rows != expected_rows) {
            puts("rows");
        }
        if (!is_printed[code]) {
            is_printed[code] = printf("%d\n", code);
        }
        if (code == SQLITE_OK && sqlite3_get_autocommit(connection) != is_autocommit) {
            puts("rollback");
        }
        if (code == SQLITE_OK && !is_autocommit) {
            code = sqlite3_exec(connection, "COMMIT", NULL, NULL, NULL);
        }
        sqlite3_exec(connection, "ROLLBACK", NULL, NULL, NULL); // There may be no transaction.
        if (sqlite3_exec(connection, "PRAGMA picket_check_connection", NULL, NULL, NULL) !=
            SQLITE_OK) {
            puts("reopen");
            sqlite3_close(connection);
            connection = open_database(uri, NULL);
        }
        unsigned content = hash_rows(connection, select_content);
        new_content = request_number == 0 ? content : new_content;
        expect_equal("content", content, code == SQLITE_OK ? new_content : old_content);
        expect_equal("stored content", hash_rows(checker, select_content), content);
        if (code != SQLITE_OK) {
            expect_result(connection, prefix, SQLITE_OK);
            expect_result(connection, statement, SQLITE_OK);
            expect_result(connection, is_autocommit ? "" : "COMMIT", SQLITE_OK);
            expect_equal("content after a repetition", hash_rows(checker, select_content),
                         new_content);
        }
        sqlite3_close(connection);
        copy_database(checker, original);
    }
    return 0;
}
