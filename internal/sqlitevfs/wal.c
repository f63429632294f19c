// The sqlite3_io_methods of a WAL file. wal.go describes what it stores.
#include <string.h>

#include "_cgo_export.h"

static int close_wal(abi_file *base) {
    picket_file *file = ((picket_wal *)base)->database;
    file->has_wal = false;
    return CALL_GO(file->vfs, picketCloseWAL(file->handle));
}

static int read_wal(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_file *file = ((picket_wal *)base)->database;
    return CALL_GO(file->vfs, picketReadWAL(file->handle, data, size, offset));
}

// A frame header is delivered together with the page that follows it. One that no page follows is
// a checksum rewrite, which only recovery would read.
static int write_wal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_wal *wal = (picket_wal *)base;
    if (size == WAL_FRAME_HEADER_SIZE) {
        memcpy(wal->header, data, size);
        wal->header_end = offset + size;
        return ABI_OK;
    }
    void *header = offset > 0 && wal->header_end == offset ? wal->header : NULL;
    wal->header_end = 0;
    picket_file *file = wal->database;
    return CALL_GO(file->vfs, picketWriteWAL(file->handle, header, (void *)data, size, offset,
                                             picket_has_other_writer(file)));
}

static int truncate_wal(abi_file *base, abi_int64 size) { return ABI_OK; }

// SQLite needs the size only to recover a WAL, and a WAL is empty when its first user opens it.
static int get_wal_size(abi_file *base, abi_int64 *size) {
    *size = 0;
    return ABI_OK;
}

static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_wal,
    .xRead = read_wal,
    .xWrite = write_wal,
    .xTruncate = truncate_wal,
    .xSync = picket_sync_nothing,
    .xFileSize = get_wal_size,
    .xFileControl = picket_ignore_control,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

int picket_open_wal(picket_file *database, picket_wal *wal) {
    int code = CALL_GO(database->vfs, picketOpenWAL(database->handle));
    if (code == ABI_OK) {
        *wal = (picket_wal){.base.pMethods = &methods, .database = database};
        database->has_wal = true;
    }
    return code;
}
