// Scenarios that intercept the VFS. Usage: wrapper EXTENSION_PATH wrap|attach|restart|shrink
#include <string.h>

#include "connection.h"

static sqlite3_vfs *picket_vfs, wrapper_vfs;
static sqlite3_io_methods intercepted_methods;
static sqlite3 *writer;

// As in SQLite's own shims, a wrapper's file is followed by the file that it wraps.
#define FORWARD(method, parameters, ...)                                                           \
    static int forward_##method parameters { return file[1].pMethods->method(__VA_ARGS__); }

FORWARD(xClose, (sqlite3_file * file), file + 1)
FORWARD(xRead, (sqlite3_file * file, void *data, int size, sqlite3_int64 offset), file + 1, data,
        size, offset)
FORWARD(xFileSize, (sqlite3_file * file, sqlite3_int64 *size), file + 1, size)
FORWARD(xLock, (sqlite3_file * file, int level), file + 1, level)
FORWARD(xUnlock, (sqlite3_file * file, int level), file + 1, level)
FORWARD(xFileControl, (sqlite3_file * file, int opcode, void *argument), file + 1, opcode, argument)

static int open_wrapper(sqlite3_vfs *vfs, const char *name, sqlite3_file *file, int flags,
                        int *out_flags) {
    if (!(flags & SQLITE_OPEN_MAIN_DB)) {
        return picket_vfs->xOpen(picket_vfs, name, file, flags, out_flags);
    }
    int code = picket_vfs->xOpen(picket_vfs, name, file + 1, flags, out_flags);
    intercepted_methods = *file[1].pMethods;
    intercepted_methods.xClose = forward_xClose;
    intercepted_methods.xRead = forward_xRead;
    intercepted_methods.xFileSize = forward_xFileSize;
    intercepted_methods.xLock = forward_xLock;
    intercepted_methods.xUnlock = forward_xUnlock;
    intercepted_methods.xFileControl = forward_xFileControl;
    file->pMethods = &intercepted_methods;
    return code;
}

// sqlite3_database_file_object returns the wrapper's file to Picket.
static void wrap_vfs(void) {
    picket_vfs = sqlite3_vfs_find("picket");
    wrapper_vfs = *picket_vfs;
    wrapper_vfs.zName = "wrapper";
    wrapper_vfs.szOsFile += sizeof(sqlite3_file);
    wrapper_vfs.xOpen = open_wrapper;
    sqlite3_vfs_register(&wrapper_vfs, 0);
    expect_result(open_database("wrap", "wrapper"), "SELECT * FROM item", SQLITE_CANTOPEN);
}

// Unlike a tail call, this hides SQLite's return address from Picket.
static int resolve_wrapped_name(sqlite3_vfs *vfs, const char *name, int capacity, char *output) {
    return picket_vfs->xFullPathname(picket_vfs, name, capacity, output) == SQLITE_OK
               ? SQLITE_OK
               : SQLITE_CANTOPEN;
}

static int open_unchanged(sqlite3_vfs *vfs, const char *name, sqlite3_file *file, int flags,
                          int *out_flags) {
    return picket_vfs->xOpen(picket_vfs, name, file, flags, out_flags);
}

static void attach_beside_memory_database(void) {
    picket_vfs = sqlite3_vfs_find("picket");
    wrapper_vfs = *picket_vfs;
    wrapper_vfs.zName = "wrapper";
    wrapper_vfs.xFullPathname = resolve_wrapped_name;
    wrapper_vfs.xOpen = open_unchanged;
    sqlite3_vfs_register(&wrapper_vfs, 0);
    expect_result(open_database("file:attached?mode=memory&cache=shared", "wrapper"),
                  "CREATE TABLE unstored(value)", SQLITE_OK);
    expect_result(open_database(":memory:", NULL),
                  "ATTACH 'file:attached?vfs=wrapper&cache=shared' AS other;"
                  "CREATE TABLE other.stored(value)",
                  SQLITE_OK);
    expect_result(open_database("attached", "picket"), "SELECT * FROM stored", SQLITE_OK);
}

static void increment_value(void) {
    expect_result(writer, "UPDATE item SET value = value + 1", SQLITE_OK);
}

// A checkpoint calls xUnfetch after it has read the index header, and before it reads the backfill
// count.
static int commit_in_checkpoint(sqlite3_file *file, sqlite3_int64 offset, void *address) {
    intercepted_methods.iVersion = 2;
    increment_value();
    return SQLITE_OK;
}

// If a commit restarts the WAL at that moment, SQLite 3.40 records the old WAL's frames as
// backfilled.
static void restart_in_checkpoint(void) {
    sqlite3 *checkpointer = open_database("restart", "picket"),
            *reader = open_database("restart", "picket");
    expect_result(checkpointer, "SELECT * FROM item", SQLITE_OK);
    for (int index = 0; index < 5; index++) {
        increment_value();
    }
    expect_result(writer, "PRAGMA wal_checkpoint", SQLITE_OK);
    sqlite3_file *file;
    sqlite3_file_control(checkpointer, "main", SQLITE_FCNTL_FILE_POINTER, &file);
    intercepted_methods = *file->pMethods;
    intercepted_methods.iVersion = 3;
    intercepted_methods.xUnfetch = commit_in_checkpoint;
    file->pMethods = &intercepted_methods;
    sqlite3_wal_checkpoint(checkpointer, "main");

    expect_result(reader, "BEGIN; SELECT * FROM item", SQLITE_OK);
    increment_value();
    expect_result(checkpointer, "UPDATE item SET value = value + 1", SQLITE_OK);
}

static const sqlite3_io_methods *original_methods;

static int shrink_before_size(sqlite3_file *file, sqlite3_int64 *size) {
    file->pMethods = original_methods;
    expect_result(writer, "DELETE FROM item; VACUUM", SQLITE_OK);
    return file->pMethods->xFileSize(file, size);
}

static void shrink_in_read(void) {
    expect_result(writer, "INSERT INTO item VALUES (zeroblob(100000))", SQLITE_OK);
    sqlite3_close(writer);
    writer = open_database("shrink", "picket");
    sqlite3 *reader = open_database("shrink", "picket");
    expect_result(reader, "SELECT * FROM item; PRAGMA shrink_memory", SQLITE_OK);
    sqlite3_file *file;
    sqlite3_file_control(reader, "main", SQLITE_FCNTL_FILE_POINTER, &file);
    original_methods = file->pMethods;
    intercepted_methods = *original_methods;
    intercepted_methods.xFileSize = shrink_before_size;
    file->pMethods = &intercepted_methods;
    expect_result(reader, "SELECT hex(value) FROM item", SQLITE_OK);
    expect_equal("the commit has run", file->pMethods == original_methods, 1);
}

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    writer = open_database(arguments[2], "picket");
    expect_result(writer,
                  "PRAGMA journal_mode=WAL; CREATE TABLE item(value); INSERT INTO item VALUES (0)",
                  SQLITE_OK);
    (strcmp(arguments[2], "wrap") == 0     ? wrap_vfs
     : strcmp(arguments[2], "attach") == 0 ? attach_beside_memory_database
     : strcmp(arguments[2], "shrink") == 0 ? shrink_in_read
                                           : restart_in_checkpoint)();
    return 0;
}
