// Injects failures in locking_mode=EXCLUSIVE. Usage: failure EXTENSION_PATH SCENARIO
#include <sqlite3-binding.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static sqlite3 *connection;
static sqlite3_io_methods original_methods, failing_methods;
static sqlite3_mem_methods allocator;
static bool fails_journal, fails_allocations;

static void expect_result(const char *statements, int expected) {
    int code = sqlite3_exec(connection, statements, NULL, NULL, NULL);
    if (code != expected) {
        fprintf(stderr, "%s: result code %d, expected %d\n", statements, code, expected);
        exit(1);
    }
}

// Makes the open journal or WAL use failing_methods, initially a copy of its own.
static void intercept_journal(void) {
    sqlite3_file *journal;
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_JOURNAL_POINTER, &journal);
    original_methods = failing_methods = *journal->pMethods;
    journal->pMethods = &failing_methods;
}

static int read_journal(sqlite3_file *file, void *data, int size, sqlite3_int64 offset) {
    return fails_journal ? SQLITE_IOERR_READ : original_methods.xRead(file, data, size, offset);
}

static int write_journal(sqlite3_file *file, const void *data, int size, sqlite3_int64 offset) {
    return fails_journal ? SQLITE_IOERR_WRITE : original_methods.xWrite(file, data, size, offset);
}

// The journal fails after pages have spilled, and is closed before SQLite can replay it.
static void fail_journal(bool fails_reads) {
    expect_result("PRAGMA locking_mode=EXCLUSIVE; PRAGMA cache_size=5; BEGIN;"
                  "UPDATE item SET value = zeroblob(400) WHERE id <= 50",
                  SQLITE_OK);
    intercept_journal();
    failing_methods.xWrite = write_journal;
    if (fails_reads) {
        failing_methods.xRead = read_journal;
    }
    fails_journal = true;
    expect_result("UPDATE item SET value = zeroblob(400)", SQLITE_IOERR);
    fails_journal = false;
    expect_result("PRAGMA journal_mode=MEMORY", SQLITE_OK);
    expect_result("INSERT INTO marker VALUES (1)", SQLITE_OK);
}

static void *allocate(int size) { return fails_allocations ? NULL : allocator.xMalloc(size); }

static void *reallocate(void *memory, int size) {
    return fails_allocations ? NULL : allocator.xRealloc(memory, size);
}

static int write_wal(sqlite3_file *file, const void *data, int size, sqlite3_int64 offset) {
    bool is_commit_header = size == 24 && memcmp((const char *)data + 4, "\0\0\0", 4) != 0;
    fails_allocations |= is_commit_header;
    return original_methods.xWrite(file, data, size, offset);
}

// The commit has more frames than one region of the WAL index, so SQLite allocates after it.
static void fail_allocation(const char *settings, const char *next_statement) {
    expect_result(settings, SQLITE_OK);
    expect_result("PRAGMA cache_size=10000; SELECT * FROM marker; BEGIN;"
                  "INSERT INTO item(value) SELECT a.value FROM item a, item b WHERE b.id <= 50",
                  SQLITE_OK);
    intercept_journal();
    failing_methods.xWrite = write_wal;
    expect_result("COMMIT", SQLITE_NOMEM);
    fails_allocations = false;
    failing_methods = original_methods;
    expect_result(next_statement, SQLITE_OK);
}

int main(int argument_count, char **arguments) {
    sqlite3_config(SQLITE_CONFIG_GETMALLOC, &allocator);
    sqlite3_mem_methods failing_allocator = allocator;
    failing_allocator.xMalloc = allocate;
    failing_allocator.xRealloc = reallocate;
    sqlite3_config(SQLITE_CONFIG_MALLOC, &failing_allocator);
    sqlite3_open(":memory:", &connection);
    sqlite3_enable_load_extension(connection, 1);
    sqlite3_load_extension(connection, arguments[1], NULL, NULL);

    const char *scenario = arguments[2];
    sqlite3_close(connection);
    sqlite3_open_v2(scenario, &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "picket");
    expect_result(
        "PRAGMA page_size=512; CREATE TABLE marker(value);"
        "CREATE TABLE item(id INTEGER PRIMARY KEY, value);"
        "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 100)"
        "INSERT INTO item SELECT i, printf('%400d', i) FROM series",
        SQLITE_OK);
    if (strncmp(scenario, "journal", strlen("journal")) == 0) {
        fail_journal(strstr(scenario, "read") != NULL);
    } else {
        // The order of the PRAGMAs decides when the exclusive lock is taken.
        fail_allocation(
            strstr(scenario, "private") ? "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL"
                                        : "PRAGMA journal_mode=WAL; SELECT * FROM marker;"
                                          "PRAGMA locking_mode=EXCLUSIVE",
            strstr(scenario, "read") ? "SELECT * FROM item" : "INSERT INTO marker VALUES (1)");
    }
    return sqlite3_close(connection);
}
