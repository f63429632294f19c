// Scenarios for sqlite3_open_v2. Usage: open EXTENSION_PATH SCENARIO
#include <assert.h>
#include <sqlite3.h>
#include <stddef.h>
#include <string.h>

static sqlite3 *expect_open(const char *name, int flags, const char *vfs_name, int expected) {
    sqlite3 *connection;
    assert(sqlite3_open_v2(name, &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | flags,
                           vfs_name) == expected);
    return connection;
}

static int execute_statements(sqlite3 *connection, const char *statements) {
    return sqlite3_exec(connection, statements, NULL, NULL, NULL);
}

static void check_vfs_argument(void) {
    sqlite3_close(expect_open("created", 0, "picket", SQLITE_OK));
    sqlite3_close(expect_open("file:created?mode=rw", SQLITE_OPEN_URI, "picket", SQLITE_OK));
    sqlite3 *connection = expect_open("created", 0, "picket", SQLITE_OK);
    assert(execute_statements(connection, "PRAGMA journal_mode=WAL; CREATE TABLE item AS SELECT 1; "
                                          "PRAGMA picket_check_connection") == SQLITE_OK);
    assert(execute_statements(connection, "VACUUM INTO 'backup.db'") == SQLITE_CANTOPEN);
    assert(execute_statements(connection, "VACUUM INTO 'file:backup.db?vfs=unix'") ==
           SQLITE_CANTOPEN);
}

static void check_literal_uri(void) {
    expect_open("file:orders?vfs=picket", 0, NULL, SQLITE_CANTOPEN);
    expect_open("file:orders?vfs=picket", 0, "unix-excl", SQLITE_CANTOPEN);
    expect_open("file:orders?config=/etc/other.json", 0, "picket", SQLITE_CANTOPEN);
}

static void check_misspelled_vfs(void) {
    sqlite3 *connection =
        expect_open("file:../orders?VFS=picket", SQLITE_OPEN_URI, NULL, SQLITE_CANTOPEN);
    assert(strstr(sqlite3_errmsg(connection), "expected vfs=picket"));
    expect_open("file:../orders?vfs=unix&origin=picket", SQLITE_OPEN_URI, NULL, SQLITE_OK);
}

static void check_empty_name(void) {
    expect_open("file:?vfs=picket", SQLITE_OPEN_URI, NULL, SQLITE_CANTOPEN);
    expect_open("", 0, NULL, SQLITE_OK);
}

static void expect_no_null_method(const void *table, size_t first_offset, size_t size) {
    const void *null_method = NULL;
    for (size_t offset = first_offset; offset < size; offset += sizeof null_method) {
        assert(memcmp((const char *)table + offset, &null_method, sizeof null_method) != 0);
    }
}

static void check_file_methods(sqlite3 *connection, int opcode) {
    sqlite3_file *file;
    assert(sqlite3_file_control(connection, "main", opcode, &file) == SQLITE_OK);
    expect_no_null_method(file->pMethods, offsetof(sqlite3_io_methods, xClose),
                          sizeof *file->pMethods);
    void *address = file;
    assert(file->pMethods->xFetch(file, 0, 512, &address) == SQLITE_OK && address == NULL);
}

static int forward_last_error(sqlite3_vfs *wrapper, int capacity, char *message) {
    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    return vfs->xGetLastError(vfs, capacity, message);
}

static int forward_open(sqlite3_vfs *wrapper, const char *name, sqlite3_file *file, int flags,
                        int *out_flags) {
    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    return vfs->xOpen(vfs, name, file, flags, out_flags);
}

static void check_forwarded_methods(void) {
    static sqlite3_vfs wrapper;
    sqlite3_vfs *vfs = sqlite3_vfs_find("picket");
    wrapper = *vfs;
    wrapper.zName = "wrapper";
    wrapper.xOpen = forward_open;
    wrapper.xGetLastError = forward_last_error;
    sqlite3_vfs_register(&wrapper, 0);
    expect_open("file:missing?mode=rw", SQLITE_OPEN_URI, "wrapper", SQLITE_CANTOPEN);
    char message[24];
    vfs->xGetLastError(vfs, sizeof message, message);
    assert(strcmp(message, "open database \"missing\"") == 0);
    expect_no_null_method(vfs, offsetof(sqlite3_vfs, xOpen), sizeof *vfs);
    assert(vfs->xNextSystemCall(vfs, NULL) == NULL);

    sqlite3 *connection = expect_open("methods", 0, "picket", SQLITE_OK);
    assert(execute_statements(connection, "BEGIN; CREATE TABLE item(value)") == SQLITE_OK);
    check_file_methods(connection, SQLITE_FCNTL_FILE_POINTER);
    check_file_methods(connection, SQLITE_FCNTL_JOURNAL_POINTER);
    assert(execute_statements(connection, "COMMIT; PRAGMA journal_mode=WAL; SELECT * FROM item") ==
           SQLITE_OK);
    check_file_methods(connection, SQLITE_FCNTL_JOURNAL_POINTER);
}

int main(int argument_count, char **arguments) {
    sqlite3 *loader = expect_open(":memory:", 0, NULL, SQLITE_OK);
    sqlite3_enable_load_extension(loader, 1);
    assert(sqlite3_load_extension(loader, arguments[1], NULL, NULL) == SQLITE_OK);
    const struct {
        const char *name;
        void (*run)(void);
    } scenarios[] = {
        {"vfs_argument", check_vfs_argument},           {"literal_uri", check_literal_uri},
        {"misspelled_vfs", check_misspelled_vfs},       {"empty_name", check_empty_name},
        {"forwarded_methods", check_forwarded_methods},
    };
    for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; index++) {
        if (strcmp(scenarios[index].name, arguments[2]) == 0) {
            scenarios[index].run();
            return 0;
        }
    }
    return 1;
}
