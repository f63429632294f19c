// The sqlite3_io_methods of a WAL file. wal.go describes what it stores.
#include <stdlib.h>
#include <string.h>

#include "glue.h"
#include "serialize.h"

// https://www.sqlite.org/walformat.html#the_wal_index_file_format
enum { REGION_FRAME_COUNT = 4096, INDEX_HEADER_WORD_COUNT = 34 };

static int close_wal(abi_file *base) {
    picket_file *file = ((picket_wal *)base)->database;
    free(file->wal->page);
    file->wal = NULL;
    file->is_deferred = false;
    int code = CALL_FILE(file, OP_CLOSE_WAL);
    file->wal_close_count = picket_remove_wal_user(file);
    return code;
}

static int read_wal(abi_file *base, void *data, int size, abi_int64 offset) {
    picket_file *file = ((picket_wal *)base)->database;
    int code = file->serialization == NULL ? ABI_NOTFOUND
                                           : picket_read_serialized(file, true, data, size, offset);
    if (code != ABI_NOTFOUND) {
        return code;
    }
    return picket_try_read_frame(file, data, size, offset)
               ? ABI_OK
               : CALL_FILE(file, OP_READ_WAL, .output = data, .size = size, .offset = offset);
}

static int refuse_write(picket_wal *wal, int size, abi_int64 offset) {
    return CALL_FILE(wal->database, OP_REFUSE_WAL_WRITE, .size = size, .offset = offset);
}

// Delivers the WAL header, or a new page for an uncommitted frame.
static int overwrite_bytes(picket_wal *wal, const void *data, int size, abi_int64 offset) {
    picket_file *file = wal->database;
    wal->has_rewrite |= offset > 0;
    return CALL_FILE(file, OP_WRITE_WAL, .data = data, .size = size, .offset = offset,
                     .argument = COMMIT_NOW);
}

// After the commit frame, SQLite allocates to recompute checksums, and for a new region of the
// index.
static bool may_allocate(const picket_wal *wal, int page_size, abi_int64 offset) {
    abi_int64 frame_index = offset / (WAL_FRAME_HEADER_SIZE + page_size);
    return wal->has_rewrite ||
           (frame_index + INDEX_HEADER_WORD_COUNT) / REGION_FRAME_COUNT >= wal->region_count;
}

static int append_frame(picket_wal *wal, const void *header, const void *page, int size) {
    picket_file *file = wal->database;
    abi_int64 offset = wal->held_offset;
    wal->held_offset = 0;
    wal->needs_second_half = false;
    picket_drop_replaced_frames(file, offset);
    picket_commit_mode mode =
        picket_is_commit_header(header)
            ? picket_choose_wal_commit_mode(file, may_allocate(wal, size, offset))
            : COMMIT_NOW;
    bool is_queued = !picket_is_commit_header(header) &&
                     picket_try_queue_write(file, header, page, size, offset);
    int code = is_queued ? ABI_OK
                         : CALL_FILE(file, OP_WRITE_WAL, .frame_header = header, .data = page,
                                     .size = size, .offset = offset, .argument = mode,
                                     .has_successor = !picket_is_commit_header(header));
    if (picket_is_commit_header(header)) {
        picket_trim_queue(file);
    }
    if (code == ABI_OK) {
        wal->uncommitted_end = picket_is_commit_header(header) ? 0 : offset + size;
    }
    if (code == ABI_OK && mode == COMMIT_DEFERRED) {
        picket_defer_commit(file);
    }
    return code;
}

static int write_frame_header(picket_wal *wal, const void *header, abi_int64 offset) {
    // A header reads as zeros, so this is a rewrite of its checksum, which only recovery would use.
    if (!picket_is_nonzero(header) && !picket_is_commit_header(header)) {
        return ABI_OK;
    }
    abi_int64 page_offset = offset + WAL_FRAME_HEADER_SIZE;
    if (wal->order == ORDER_PAGE_FIRST && wal->held_offset == page_offset) {
        return append_frame(wal, header, wal->page, wal->page_size);
    }
    if (wal->order == ORDER_PAGE_FIRST || wal->needs_second_half) {
        return refuse_write(wal, WAL_FRAME_HEADER_SIZE, offset);
    }
    memcpy(wal->header, header, WAL_FRAME_HEADER_SIZE);
    wal->order = ORDER_HEADER_FIRST;
    wal->held_offset = page_offset;
    wal->needs_second_half = true;
    return ABI_OK;
}

static int hold_page(picket_wal *wal, const void *page, int size, abi_int64 offset) {
    if (wal->page_size != size) {
        void *buffer = realloc(wal->page, size);
        if (buffer == NULL) {
            return ABI_IOERR_NOMEM;
        }
        wal->page = buffer;
        wal->page_size = size;
    }
    memcpy(wal->page, page, size);
    wal->order = ORDER_PAGE_FIRST;
    wal->held_offset = offset;
    // Only a header that follows tells an append after a rollback from a rewrite.
    wal->needs_second_half = offset >= wal->uncommitted_end;
    return wal->needs_second_half ? ABI_OK : overwrite_bytes(wal, page, size, offset);
}

static int write_frame_page(picket_wal *wal, const void *page, int size, abi_int64 offset) {
    if (wal->order == ORDER_HEADER_FIRST && wal->held_offset == offset) {
        return append_frame(wal, wal->header, page, size);
    }
    bool ends_frame = (offset + size - WAL_HEADER_SIZE) % (WAL_FRAME_HEADER_SIZE + size) == 0;
    if (wal->needs_second_half || !ends_frame) {
        return refuse_write(wal, size, offset);
    }
    if (wal->order != ORDER_HEADER_FIRST) {
        return hold_page(wal, page, size, offset);
    }
    return offset < wal->uncommitted_end ? overwrite_bytes(wal, page, size, offset)
                                         : refuse_write(wal, size, offset);
}

// SQLite appends a frame in two writes, which Go receives as one: the header and then the page, or
// from 3.55 on the reverse. The first frame sets the order. A write that fits neither that order
// nor a rewrite makes the database fail.
static int dispatch_write(picket_wal *wal, const void *data, int size, abi_int64 offset) {
    picket_drop_page_copy(wal->database);
    if (offset == 0) {
        wal->uncommitted_end = 0;
        picket_drop_replaced_frames(wal->database, offset);
        return overwrite_bytes(wal, data, size, offset);
    }
    return size == WAL_FRAME_HEADER_SIZE ? write_frame_header(wal, data, offset)
                                         : write_frame_page(wal, data, size, offset);
}

static int write_wal(abi_file *base, const void *data, int size, abi_int64 offset) {
    picket_wal *wal = (picket_wal *)base;
    int code = dispatch_write(wal, data, size, offset);
    if (code != ABI_OK) {
        picket_void_temporary_records(wal->database);
    }
    return code;
}

// SQLite needs the size only to recover a WAL, and a WAL is empty when its first user opens it.
static const abi_io_methods methods = {
    .iVersion = 1,
    .xClose = close_wal,
    .xRead = read_wal,
    .xWrite = write_wal,
    .xTruncate = picket_truncate_nothing,
    .xSync = picket_sync_nothing,
    .xFileSize = picket_get_zero_size,
    .xFileControl = picket_ignore_control,
    .xSectorSize = picket_get_sector_size,
    .xDeviceCharacteristics = picket_get_characteristics,
    PICKET_PRIVATE_FILE_METHODS,
};

int picket_open_wal(picket_file *database, picket_wal *wal) {
    int code = picket_add_wal_user(database);
    if (code != ABI_OK) {
        return code;
    }
    picket_wal_handle_state *state;
    code = CALL_FILE(database, OP_OPEN_WAL, .output = &state);
    if (code != ABI_OK) {
        picket_remove_wal_user(database);
        return code;
    }
    *wal = (picket_wal){.base.pMethods = &methods,
                        .database = database,
                        .state = state,
                        .is_exclusive = database->is_exclusive};
    database->wal = wal;
    return ABI_OK;
}
