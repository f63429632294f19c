// Makes calls around an outage, checks the result of each, and prints the stored values.
// Usage: failed_transaction EXTENSION_PATH URI JOURNAL_MODE SETUP CALLS
//
// SETUP is plain, traced (sqlite3_trace_v2), legacy (sqlite3_trace) or attached. CALLS are
// separated by semicolons. Each is a statement, a number to insert, READ, BLOB or UNTRACE. A prefix
// says that it fails in an outage (!), fails (-), prints its result code (=), or runs only in a
// transaction (?).
#include <ctype.h>
#include <string.h>
#include <unistd.h>

#include "connection.h"

static const char *expected_text;
static int traced_count;

static void count_text(void *count, const char *text) {
    *(int *)count += expected_text != NULL && strcmp(text, expected_text) == 0;
}

static int count_statement(unsigned event, void *count, void *statement, void *text) {
    count_text(count, text);
    return 0;
}

static int print_row(void *unused, int column_count, char **values, char **names) {
    return printf("%s\n", values[0]) < 0;
}

static int run_call(sqlite3 *connection, const char *call, int *is_traced) {
    if (strcmp(call, "UNTRACE") == 0) {
        *is_traced = 0;
        return sqlite3_trace_v2(connection, 0, NULL, NULL);
    }
    if (strcmp(call, "BLOB") == 0) {
        sqlite3_blob *blob = NULL;
        const char *schema = sqlite3_db_readonly(connection, "other") < 0 ? "main" : "other";
        int code = sqlite3_blob_open(connection, schema, "large", "value", 1, 1, &blob);
        sqlite3_blob_close(blob);
        return code;
    }
    char *sql = isdigit(*call)              ? sqlite3_mprintf("INSERT INTO item VALUES (%s)", call)
                : strcmp(call, "READ") == 0 ? sqlite3_mprintf("SELECT max(value) FROM large")
                                            : sqlite3_mprintf("%s", call);
    expected_text = sql;
    traced_count = 0;
    sqlite3_db_release_memory(connection);
    int code = sqlite3_exec(connection, sql, NULL, NULL, NULL);
    expect_equal("calls of the trace callback", traced_count, *is_traced);
    expected_text = NULL;
    sqlite3_free(sql);
    return code;
}

int main(int argument_count, char **arguments) {
    const char *uri = arguments[2], *setup = arguments[4], *outage_path = getenv("OUTAGE_PATH");
    load_extension(arguments[1]);
    sqlite3 *checker = open_database(uri, NULL);
    expect_result(checker,
                  sqlite3_mprintf("PRAGMA journal_mode=%s; CREATE TABLE item(value);"
                                  "CREATE TABLE large AS SELECT zeroblob(20000) AS value",
                                  arguments[3]),
                  SQLITE_OK);
    int is_attached = strcmp(setup, "attached") == 0, is_traced = 0;
    sqlite3 *connection = open_database(is_attached ? ":memory:" : uri, NULL);
    if (is_attached) {
        expect_result(connection, sqlite3_mprintf("ATTACH %Q AS other", uri), SQLITE_OK);
    } else if ((is_traced = strcmp(setup, "traced") == 0)) {
        sqlite3_trace_v2(connection, SQLITE_TRACE_STMT, count_statement, &traced_count);
    } else if ((is_traced = strcmp(setup, "legacy") == 0)) {
        sqlite3_trace(connection, count_text, &traced_count);
    }
    // After its first call of the patched engine, a file reads no block from the cache directly.
    expect_result(connection, is_attached ? "PRAGMA other.picket_status" : "PRAGMA picket_status",
                  SQLITE_OK);
    for (char *call = strtok(arguments[5], ";"); call != NULL; call = strtok(NULL, ";")) {
        char prefix = strchr("!-?=", *call) != NULL ? *call++ : '\0';
        if (prefix == '?' && sqlite3_get_autocommit(connection)) {
            continue;
        }
        if (prefix == '!') {
            FILE *outage = fopen(outage_path, "w");
            fputs(strcmp(call, "READ") == 0 ? "reads" : "", outage);
            fclose(outage);
        }
        int code = run_call(connection, call, &is_traced);
        unlink(outage_path);
        if (prefix == '=') {
            printf("%d", code & 0xff);
        } else if (prefix == '-') {
            expect_equal(call, code == SQLITE_ERROR || code == SQLITE_ABORT, 1);
        } else {
            expect_equal(call, code, prefix == '!' ? SQLITE_IOERR : SQLITE_OK);
        }
    }
    expect_equal("close", sqlite3_close(connection), SQLITE_OK);
    expect_equal("query", sqlite3_exec(checker, "SELECT * FROM item", print_row, NULL, NULL),
                 SQLITE_OK);
    return sqlite3_close(checker);
}
