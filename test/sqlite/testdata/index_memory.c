// Fills several regions of the WAL index, and expects that the earlier ones are not resident.
// Usage: index_memory EXTENSION_PATH
#include <sys/mman.h>

#include "connection.h"

enum { REGION_SIZE = 32768, REGION_COUNT = 9, MIN_MEMORY_PAGE_SIZE = 4096 };

int main(int argument_count, char **arguments) {
    load_extension(arguments[1]);
    sqlite3 *writer = open_database("orders", "picket");
    expect_result(writer,
                  "PRAGMA page_size=512; PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=0; "
                  "CREATE TABLE item(value)",
                  SQLITE_OK);
    for (int index = 0; index < 2 * REGION_COUNT; index++) {
        expect_result(writer,
                      "INSERT INTO item VALUES (zeroblob(2048 * 512)); SELECT count(*) FROM item",
                      SQLITE_OK);
    }
    sqlite3_file *file;
    sqlite3_file_control(writer, "main", SQLITE_FCNTL_FILE_POINTER, &file);
    for (int region = 1; region < REGION_COUNT - 1; region++) {
        volatile void *address;
        unsigned char residency[REGION_SIZE / MIN_MEMORY_PAGE_SIZE];
        file->pMethods->xShmMap(file, region, REGION_SIZE, 0, &address);
        expect_equal("mincore", mincore((void *)address, REGION_SIZE, residency), 0);
        expect_equal("the region is resident", residency[0] & 1, 0);
    }
    return 0;
}
