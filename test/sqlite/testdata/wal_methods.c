// Makes two calls of SQLite's WAL code directly, and checks their results.
// Usage: wal_methods EXTENSION_PATH
#include "connection.h"

enum { PAGE_SIZE = 4096, WAL_HEADER_SIZE = 32, FRAME_HEADER_SIZE = 24, CHECKPOINT_SLOT = 1 };

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *connection = open_database("orders", "picket");
    expect_result(connection, "PRAGMA journal_mode=WAL; CREATE TABLE item(id)", SQLITE_OK);
    sqlite3_file *database, *wal;
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &database);
    sqlite3_file_control(connection, "main", SQLITE_FCNTL_JOURNAL_POINTER, &wal);

    // Neither the driver's SQLite nor Debian's is built with SQLITE_ENABLE_SNAPSHOT.
    int flags = SQLITE_SHM_LOCK | SQLITE_SHM_SHARED;
    expect_equal("the lock of sqlite3_snapshot_open",
                 database->pMethods->xShmLock(database, CHECKPOINT_SLOT, 1, flags),
                 SQLITE_IOERR_SHMLOCK);
    expect_equal("a later checkpoint", sqlite3_wal_checkpoint(connection, NULL), SQLITE_OK);

    // SQLite can recompute checksums after the commit frame, so no failure may affect those reads.
    static char frame[FRAME_HEADER_SIZE + PAGE_SIZE];
    expect_equal("a write that fails the database",
                 database->pMethods->xWrite(database, frame, PAGE_SIZE, 0), SQLITE_IOERR_WRITE);
    expect_equal("the read of a whole frame",
                 wal->pMethods->xRead(wal, frame, sizeof frame, WAL_HEADER_SIZE), SQLITE_OK);
    expect_equal("the read of a page",
                 wal->pMethods->xRead(wal, frame, PAGE_SIZE, WAL_HEADER_SIZE + FRAME_HEADER_SIZE),
                 SQLITE_IOERR_READ);
    return 0;
}
