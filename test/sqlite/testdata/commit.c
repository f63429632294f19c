// Changes the calls of a commit, as another SQLite or a VFS that wraps Picket's might.
// Usage: commit EXTENSION_PATH DATABASE SETTINGS SCENARIO
// It prints the result code of a commit, and that of PRAGMA picket_check_connection.
#include <stdbool.h>
#include <string.h>
#include <unistd.h>

#include "connection.h"

enum { FRAME_HEADER_SIZE = 24, PAGE_SIZE = 512 };

static const char *scenario;
static sqlite3 *connection;
static sqlite3_io_methods original_methods, methods;
static sqlite3_mem_methods allocator;
static bool fails_allocations;

static bool is_scenario(const char *name) { return strcmp(scenario, name) == 0; }

static void intercept_file(const char *schema, int opcode) {
    sqlite3_file *file;
    sqlite3_file_control(connection, schema, opcode, &file);
    original_methods = methods = *file->pMethods;
    file->pMethods = &methods;
}

static int drop_control(sqlite3_file *file, int opcode, void *argument) {
    bool is_dropped = opcode == SQLITE_FCNTL_SYNC ||
                      (opcode == SQLITE_FCNTL_COMMIT_PHASETWO && is_scenario("no-commit-controls"));
    return is_dropped ? SQLITE_NOTFOUND : original_methods.xFileControl(file, opcode, argument);
}

// Writes the range from split to the end of frame before or after the range up to split.
static int write_parts(sqlite3_file *file, const char *frame, sqlite3_int64 offset, int split,
                       bool is_reversed) {
    int starts[] = {0, split}, sizes[] = {split, FRAME_HEADER_SIZE + PAGE_SIZE - split};
    int code = SQLITE_OK;
    for (int step = 0; step < 2 && code == SQLITE_OK; step++) {
        int part = step ^ is_reversed;
        code =
            original_methods.xWrite(file, frame + starts[part], sizes[part], offset + starts[part]);
    }
    return code;
}

static int write_frame(sqlite3_file *file, const char *frame, sqlite3_int64 offset) {
    bool is_commit = memcmp(frame + 4, "\0\0\0", 4) != 0;
    fails_allocations = is_commit && is_scenario("out-of-memory");
    if (is_scenario("no-frames")) {
        return SQLITE_OK;
    }
    if (is_scenario("whole-frames")) {
        return original_methods.xWrite(file, frame, FRAME_HEADER_SIZE + PAGE_SIZE, offset);
    }
    if (is_scenario("no-last-page") && is_commit) {
        return original_methods.xWrite(file, frame, FRAME_HEADER_SIZE, offset);
    }
    if (is_scenario("no-last-header") && is_commit) {
        return original_methods.xWrite(file, frame + FRAME_HEADER_SIZE, PAGE_SIZE,
                                       offset + FRAME_HEADER_SIZE);
    }
    bool is_reversed = is_scenario("page-first") || is_scenario("no-last-header");
    return write_parts(file, frame, offset,
                       FRAME_HEADER_SIZE + (is_scenario("split-pages") ? PAGE_SIZE / 2 : 0),
                       is_reversed);
}

// Assembles each frame from SQLite's two writes, in either order.
static int collect_frame(sqlite3_file *file, const void *data, int size, sqlite3_int64 offset) {
    static char frame[FRAME_HEADER_SIZE + PAGE_SIZE];
    static int write_count;
    if (offset == 0) {
        return original_methods.xWrite(file, data, size, offset);
    }
    int start = size == PAGE_SIZE ? FRAME_HEADER_SIZE : 0;
    memcpy(frame + start, data, size);
    return ++write_count % 2 == 0 ? write_frame(file, frame, offset - start) : SQLITE_OK;
}

static void *reallocate_memory(void *memory, int size) {
    return fails_allocations ? NULL : allocator.xRealloc(memory, size);
}

static int exit_at_sync(sqlite3_file *file, int flags) { _exit(0); }

static int call_control(int opcode, int argument) {
    expect_equal("file control", sqlite3_file_control(connection, "main", opcode, &argument),
                 SQLITE_OK);
    return argument;
}

static void check_controls(void) {
    call_control(SQLITE_FCNTL_CHUNK_SIZE, 1 << 20);
    for (int is_changed = 0; is_changed < 2; is_changed++) {
        expect_equal("PERSIST_WAL", call_control(SQLITE_FCNTL_PERSIST_WAL, -1), is_changed);
        expect_equal("POWERSAFE_OVERWRITE", call_control(SQLITE_FCNTL_POWERSAFE_OVERWRITE, -1),
                     !is_changed);
        call_control(SQLITE_FCNTL_PERSIST_WAL, 1);
        call_control(SQLITE_FCNTL_POWERSAFE_OVERWRITE, 0);
    }
    expect_equal("LOCKSTATE", call_control(SQLITE_FCNTL_LOCKSTATE, -1), SQLITE_LOCK_NONE);
    expect_result(connection, "BEGIN IMMEDIATE", SQLITE_OK);
    expect_equal("LOCKSTATE", call_control(SQLITE_FCNTL_LOCKSTATE, -1), SQLITE_LOCK_RESERVED);
    expect_result(connection, "COMMIT; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL",
                  SQLITE_OK);
    char *path = NULL;
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_TEMPFILENAME, &path);
    expect_equal("TEMPFILENAME is a path", path != NULL && strchr(path, '/') != NULL, true);
    sqlite3_free(path);
}

int main(int argument_count, char **arguments) {
    sqlite3_config(SQLITE_CONFIG_GETMALLOC, &allocator);
    sqlite3_mem_methods failing_allocator = allocator;
    failing_allocator.xRealloc = reallocate_memory;
    sqlite3_config(SQLITE_CONFIG_MALLOC, &failing_allocator);
    load_extension(arguments[1]);
    scenario = arguments[4];
    connection = open_database(arguments[2], "picket");
    expect_result(connection, "PRAGMA page_size=512; CREATE TABLE item(value)", SQLITE_OK);
    expect_result(connection, arguments[3], SQLITE_OK);
    expect_result(connection, "SELECT * FROM item", SQLITE_OK);

    const char *statement = "INSERT INTO item VALUES (1)";
    if (is_scenario("file-controls")) {
        check_controls();
    } else if (is_scenario("local-crash")) {
        intercept_file("other", SQLITE_FCNTL_FILE_POINTER);
        methods.xSync = exit_at_sync;
        statement = "BEGIN IMMEDIATE; DELETE FROM entry; COMMIT";
    } else if (is_scenario("wrapped-attachment")) {
        intercept_file("other", SQLITE_FCNTL_FILE_POINTER);
        statement = "BEGIN; INSERT INTO item VALUES (1); INSERT INTO entry VALUES (1); COMMIT";
    } else if (is_scenario("no-sync-control") || is_scenario("no-commit-controls")) {
        intercept_file("main", SQLITE_FCNTL_FILE_POINTER);
        methods.xFileControl = drop_control;
    } else {
        intercept_file("main", SQLITE_FCNTL_JOURNAL_POINTER);
        methods.xWrite = collect_frame;
    }
    if (is_scenario("out-of-memory")) {
        statement = "UPDATE item SET value = upper(value)";
    }
    int code = sqlite3_exec(connection, statement, NULL, NULL, NULL);
    fails_allocations = false;
    printf("%d %d", code,
           sqlite3_exec(connection, "PRAGMA picket_check_connection", NULL, NULL, NULL));
    return sqlite3_close(connection);
}
